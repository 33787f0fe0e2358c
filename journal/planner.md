# The planner

## The search

Choosing ties and cuts is a knapsack on a tree with shared limits, and islands run to 300 sections.

| option | why not |
| --- | --- |
| Dynamic programming by messages, leaf to root | It can't see that two ties share one backup, and costs a trip before the plan starts. Not built. |
| Branch and bound | With a work limit it stays in one corner of a large island. Not built. |
| Local search: force a path in, drop a few cells, regrow | Chosen. Every result is maximal, which is what the deadline needs. |

On the public models it restores 98.97% to 100% of the best possible kW.

## Islands that are already in pieces

After a repair or a split, a chain of open switches came back one at a time, at 1.2 to 1.8 s each, and the third missed 5 s.
These are failures in the first 10,000 seeds of the swarm's `faults` profile, with other mends landing between them.

| design | failures | what went wrong |
| --- | --- | --- |
| Wait until the supply is live | 39 | Late chains. |
| Spread "being restored" by signals, and ask through a dark supply | 73 | Two islands each counted on the other, for ever. |
| The same, counting islands from a live supply (c9dd9d7) | 9 | On large grids a piece that had been cut off for lack of capacity asked again blindly, and took capacity from its own plan. |
| A tie publishes its ask, and planners trace through it (83dad1c) | 7 | Kept. It is grounded at a source by construction, and knows the capacity. |

A grant through a dark supply has come from a live source, so the switch may close at once and a chain closes together. We
first voided an ask whenever its supply's voltage changed, coming live included, which threw away the round trip just as it
was ending.

## Leaving room for the next fault

Most kW lost in a storm with reboots is put down to a controller nearby being down. The traces showed something else: the
delay let another fault take the backup first. So we tried charging a plan up to 600 ms for the share of a backup's room that
it uses (8f6a2ab). On-time share over 500 faults on 2,400 controllers:

| storm | without | with |
| --- | --- | --- |
| faults only | 99.59% | 99.58% |
| with reboots | 96.89% | 96.54% |
| whole storm | 95.54% | 95.63% |

It made no difference, and was taken out (435ff6d). The diagnosis was wrong too: see [waiting for reboots](waiting-for-reboots.md).

## A key at a controller that dies

The starting design leaves the key stranded, and offers as the alternative that the switch before it opens. Here a switch
below a silent holder opens only if its own plan finds a supply, since otherwise opening loses the chance of being fed through
the dead switch. At a fixed 1.5 s it often opened just as a reboot ended. We then had it wait up to 2.6 s if its plan would still be
on time (7097e5e). With reboots the share was 96.68% over 400 faults before, and 96.89% over 500 after, which is within the noise.
One [patience](waiting-for-reboots.md) for every silence has replaced that.

## Refusals

Telling a reason after 2.5 s missed outages whose cause kept changing, so it is told after 0.7 s, once steady for 0.3 s.
Telling each reason only once left a stale one as the last word, so every change is told.

A shortfall that counted a close still to come was told early, was not yet true, and was never told again. It is now told a second
time once it is a fact (e8d9750). With faults alone that took the broken cases of Refuse from 36 to 14 in 150 storms.
