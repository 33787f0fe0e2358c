# The swarm

## Aiming by rehearsal

The gap between a reading and its command is microseconds wide, in a run of many seconds, so a kill at a random time never
falls in it. A scenario's `on` can wait for a record, but keys and grants leave none. The simulator is deterministic, so the
swarm runs the scenario, picks a moment from what happened, and adds an event at that microsecond. Everything before that
moment is unchanged. It costs one short run for each aimed event, and a seed's scenario depends on the controller's code.
That is why a failure is kept as files and not as a seed.

## Shrinking with several seeds

Taking a switch away renumbers the random streams and moves time 0, so a failure that depends on timing vanishes for no
reason. Each cut is therefore tried with three seeds. Failures on small grids typically come down to 1 to 6 switches and 1
to 4 events. Of nine failing storms on 600 controllers, seven came down to 2 to 4 events. The other two kept 57 and 267: one
was a late view, which needs the traffic.

## Small grids are not enough

With the first whole protocol, striking the imported networks and 600-controller utilities showed failures that need depth:
an island in pieces came back one close at a time, at 1.2 to 1.8 s a stage on a backup of 15 hops or more. A return to
normal was refused for a low voltage that it had just cured. `--grid` exists for that reason.

## The combination that we first left out

A clock may step back at a restart that keeps the disk. If a later restart loses the disk, and the neighbours have restarted
too, the controller's last version existed nowhere and its clock was below it. The swarm found this in 13 of its first 5,000
seeds. We decided that no protocol could keep the promise there, and stopped the swarm from trying. That was wrong: the
switchgear already keeps latches through a restart, and it now keeps the last version too (`3c08ca2`). The swarm has
tried the combination since `76928d2`.

## What each million found

| protocol at | runs that failed | safety cases broken | what was mended next |
| --- | --- | --- | --- |
| `3217582` | 291 | Holds 27, No close onto a fault 4 | [Word of a hold](holds.md), and [partial grants](allowances.md). The four closes were onto repaired sections, and only the checker's reading changed |
| `c62b97b` | 102 | None | The five below |
| `c710a7e` | 99 | None | [The second pass](#the-second-pass) |
| `e927dcf` | 41 | Holds 1 | A switch that was opening under its own hold dropped every hold beyond it from its draw, and a 60 ms tie fed a held section through it (1586950). 0.2.0 had the same fault |

The checker also grew [kinder in seven ways](../docs/developers/checker.md#beyond-the-letter-of-the-promises) between the first two, so the
fall is not the protocol's alone. [The manual](../docs/developers/testing.md#results) has the latest million.

| seed | what went wrong | mend |
| --- | --- | --- |
| 7067760, 7664093 | A `close` that waited behind another order was answered as done, though its switch had opened since | It is judged in its turn. Our first mend closed the switch again ahead of a waiting `open`, and an older regression caught that |
| 7019340 | A frozen breaker's old record gave `held_open` as the reason | The silence is given, if nobody else tells of the hold |
| 7256515 | Each `normalize` that a tag barred kept the breaker from planning for 3 s | It gives up after 1 s |
| 7322296, 7197003 | A holder waited for a dead recloser to give up its allowance, and was not even watching it | It watches while it has claims, and stops waiting once the member is missing |
| 7173868 | A quick recloser restarted and opened before its census, so the key went to a member with no task | A cut that hands on a key gives the census 400 ms |

These left the storms as they were: on 27 storms from seed 424200 the whole storm went from 96.99% to 97.02% on time.

## The second pass

We shrank and read about 170 failures of 0.2.0, split by kind: [holds](holds.md#guesses-after-restarts), [the return to normal](return-to-normal.md),
[refusals](refusals.md), [views](view-freshness.md), and these.

| seed | what went wrong | mend |
| --- | --- | --- |
| 7676241, 8410837 | The worst case for a dead controller filled a source that its breaker never could. On lossy lines there was no worst case, and the source's census stalled | Each rating on the way caps it |
| 10081145 | A section with no load asked a backup that a worst case had filled, ten times a second for ever | Such a backup is out of reach |
| 8347113, 21151956 | A job outlived its use by 4.5 s, and kept a switch from breaking away or a grant from others | It ends when its cell is stranded or given up |
| 7202851 | Behind a 3 s link a member never fell silent | One whose word lags an outage by 1.2 s is missing |
| 8067299 | A tie that couldn't hear an untag was chosen again and again | It shows itself as out of reach |
| 8352222 | An operator's failed close was taken for the plan's, and lowered the tie's offer for 3 s | The two are kept apart |

We had written that capacity kept for a dead controller had no mend. Half of those cases were only a needlessly large guess.

| wrong guess | what showed it |
| --- | --- |
| A replay that passes is a mend. | Any change of timing made about 15 unrelated cases pass. Only fresh seeds count, and a regression is replayed with five seeds. |
| A member that woke late was not watching its dead neighbour, so we kept the links alert for longer (seed 8019861). | It was alert. It had taken its own freeze for a queue, and spaced its probes by seconds. |
| A view that shows an overload is stale. | The bound on losses can show one in a layout that fits. Four seeds in 100,000 then looped. Only the load counts now. |
| A million seeds with no safety failure means that there is none. | A denser profile broke Holds once in 15,000 seeds, and a review broke Voltage with [one capacitor](allowances.md#capacitors), which no swarm grid has. |

Two fresh millions then failed 41 and 53 times, where 0.2.0 had failed 99. The checker had one more excuse, which one seed had needed. Of the 41, shrunk:

| kind | runs |
| --- | --- |
| Restore, with a hold in the scenario: mostly a guess after restarts, or a release that can't get through | 19 |
| Other restorations that were late or never came: a 3 s link, a dead controller, a second plan, or a `normalize` in the way | 13 |
| A wrong reason | 3 |
| The checker matches answers to an order that a starting controller never got, when the order is repeated twice. We left it, so as to loosen it no further | 3 |
| A `normalize` late or refused | 2 |
| Holds | 1 |

Nine of those 41 pass on 0.2.0, by chance of timing or because of a new rule. We did not tell which.
