# The signals that a close waits on

## The problem

Before 0.6.0, `whole` read worse than on 0.5.0: 96.73% on time against 97.13%, and 45 broken deadline cases against 3. `faults` had a p99 of 3.70 s against 3.04 s.
[Two](room.md) [entries](a-grant-for-each-ask.md) of changes to the ledger had gained little. They had also shown that quicker hops end most of the misses, and nobody had asked how quick a hop is.

**A key took 34 ms to cross a section, on a radio that takes 20. It now takes 21.**

## How we measured

All figures are from the simulator, and ± is one standard error of a paired difference. A miss is a feeder that breaks Restore or Operator, or is late for Refuse. Each promise counts apart.
The harness and every variant are in eb434cb0, where `TRY` in the environment picks them.

| set | what it is |
| --- | --- |
| Deep groups | A storm's independent groups of feeders that are at least 24 sections deep and have at most 330 switches, from seed 4400000. They were chosen by size, and not by failing. For `mixed` we ran the 352 largest of 607. |
| The quick set | 22 of those from `whole`, cut down to the first fault and 5 s of switching, with no reboots, on 3 network seeds. Its figure is how much sooner a section is back, with each difference capped at 0.5 s. It resolves 20 ms in a core-minute. |
| The hard set | The 57 deep groups that had missed, on two new network seeds. It is only for exploring. |

## How much was the checker

We split the 30 published storms of `whole` into groups, ran both versions, and judged both with the newer checker. Splitting changes the network's dice, so these are not the same 45 cases.

| | 0.5.0 | 4d988104 |
| --- | --- | --- |
| On time | 96.84% | 96.77%, or −5 ±8 MW |
| Cases of Restore | 11, on 3 feeders | 10, on 1 |
| `busy` for over 5 s | 0 | 9, on 2 feeders |
| A close with no answer in 5 s | 0 | 1 |
| Wrong reasons | 28, on 12 feeders. Those that we read fall back to `busy`. | 12, on 4 feeders. Those that we read name room that is only booked. |
| Holds | 1 | 0 |

0.5.0's own checker passed the runs that have 29 of its 40 cases. So the newer checker finds about as much in one version as in the other, and 30 storms can't rank them.
But the quick set can. There 0.5.0 was about 90 ms sooner than 4d988104 with [urgent asks and grants](a-grant-for-each-ask.md).

## The cause

We logged each datagram with the queue that it found on its radio. Since [bars](bars-and-leave.md), the key that a turn frees waits until the switch's marks are saved, so it leaves in a second step.
The first step had already told two or three neighbours of the turn. The key waited 10 ms behind those, and its second copy 20 ms. A grant likewise left behind the word to the switch above that its ask was over, because that signal was longer.

## What we tried

The protocol now says which signals are **awaited**: those that bring a task, a key, an ask to the holder, or its answer. These are the quick set. Each row adds to the one before it.

| `TRY` | what it does | sooner by, ms | datagrams, thousands |
| --- | --- | --- | --- |
| | Before | | 1,257 |
| `first` | Both copies of an awaited signal go ahead of all else. This ran on one network seed. | 34 ±19 | |
| `hold` | After asking for a save of its bars, a controller keeps its radio free for up to 2 ms. | 129 ±18, with `first` | 1,242 |
| `c3` | A third copy | 22 ±8 | 1,272 |
| | An ask is awaited only by the holder. | 8 ±11 | 1,261 |
| | **All four, which we kept** | **147 ±20** | 1,261 |

That is 60 ±12 ms sooner than 0.5.0, which sent 1,164 thousand. Each of these was tried on top, and none is kept.

| `TRY` | what it does | result |
| --- | --- | --- |
| `c4` | A fourth copy | 4 ±13 ms later |
| `lazy` | Other signals lose their second copy. | About 65 ms later, for 10% fewer datagrams |
| `idle` | A change of draw is routine, unless it goes to the holder. | 1 ±10 ms later, for 2% fewer datagrams |
| `draw`; `hint`; `offer`; `offer,sub` | A change of draw to the holder is awaited too; questions and their answers; offers; subscriptions as well | Each within 10 ms of no change |
| | All of those, to every member. This form was not committed. | About 230 ms later. Where everything is hurried, the key queues again. |
| `nopart` | A close doesn't wait for switches that are opening in the dark. | 59 ±14 ms sooner. It is unsafe, and was run only to price that wait. |
| `yield` | A piece that is cut off waits half as long to plan. | 49 ±6 misses in the hard set, against 49 |
| `rec` | Every record is urgent. | 52 ±6 against 49, for 7% more datagrams |

**The simulator's switchgear saves at once, and `hold` is most of the gain.** A driver whose save takes over 2 ms gets little from it, and pays its save at every turn. We did not measure real processes.
On radios of 25 kbit/s, 31 deep groups were back 67 ±40 ms sooner.

## A plan behind a close that keeps its place

One late run of `whole` showed a fault in the ledger. An operator's close waits at a limit for room that is only booked, unless a plan's ask is behind it there.
But the plan didn't fit beside that close at an escrow further down, so it waited there and was never relayed. Both stood for 2.5 s.
The holder where the plan waits now relays the close afresh, as an ask that takes a denial (8b289ccc). We did not measure that by itself.

| deep groups | version | storms that miss | misses | Restore, Operator, Refuse | MW on time | datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 117 storms | With urgent asks and grants | 42 | 62 | 48, 13, 1 | 1,556 | 21.8 M |
| | **And both changes** | 33 | 45 ±8 | 40, 4, 1 | +21 ±7 | 22.1 M |
| `whole`, 96 storms | With urgent asks and grants | 5 | 6 | 5, 0, 1 | 674 | 12.0 M |
| | **And both changes** | 2 | 3 ±3 | 1, 2, 0 | +12 ±6 | 12.0 M |
| | 0.5.0 | 4 | 4 ±3 | 1, 3, 0 | −2 ±8 | 11.3 M |

## Room for a dark section that could use it (e5e49aa4)

We tried [`wanted`](room.md#five-more-tries) again, since its cost had been late closes, and those had now become rare. An opened switch keeps no allowance while the view shows a dark section that would fit.

| deep groups | misses, before and after | Restore | Operator | MW on time | datagrams | MW dropped |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 117 storms | 45, 29 ±7 | 40, 28 | 4, 0 | +17 ±5 | +2% | 0.9, 1.2 |
| `whole`, 263 storms | 10, 15 ±5 | 4, 7 | 6, 2 | +8 ±15 | +4% | 1.6, 2.0 |
| The hard set | 49, 36 ±7 | 46, 32 | 1, 4 | +8 ±4 | +4% | 1.5, 1.5 |

It mends `room-kept-for-far-spurs`. The hard cases passed, and 2,000 swarm seeds had no new failure.
**It is the best lead that we have, and it is not in.** It was ready too late to be checked for the release. It may cost misses in `whole`. And a far spur that is closed again within a second can now find its room gone,
which `a_far_spur_keeps_its_room_from_a_restoration_for_a_second_after_it_opens` forbids. The storm round the hard cases, which sank an earlier form, was not run.

## Where each goal stands

These are whole runs of `larkspur bench quick` on ac6c530c, from seed 4401000, which was not tuned on. 0.5.0 ran the same storms through `--program`, so one checker judged both.
Shares are pooled, and a percentile is the median of batches of 10 or 12 storms. ac6c530c broke no "always" promise and blinked no untouched customer.

| figure, storms | 0.5.0 | now | goal | what stands in the way | what was tried |
| --- | --- | --- | --- | --- | --- |
| `mixed`: storms that miss a deadline, of 96 | 55, on other seeds | 40 | 10 | In 23 of the 53 misses of Restore, operators' closes had the room until too late for any grant. In 14 only an ask that already stood at the limit could have had it. The runs that we read were chains of pieces, each with its own round trip. | [A grant for each ask](a-grant-for-each-ask.md) (8dc162bd, 63a7c416, 5d8003b6); [one ask for an outage](room.md#five-more-tries) (fc8acf61); recalling room (56b7abef); keeping none (18d8a529); `wanted` (e5e49aa4) |
| `mixed`: on time, 96 | 94.2%, on other seeds | 94.76% | 96.5% | The ideal controller has 95.0 to 95.3% on other seeds, so the goal is above the roofline. | The same |
| `whole`: on time; p50, 60 | 96.62%; 2.47 s | 96.91%; 2.47 s | 97.6%; 2.1 s | In the deep groups, 53% of the late load was near a controller that was down, and 40% behind a hold. The load on time is 6 ±17 MW above 0.5.0's, which is no difference. | [Going round reboots](waiting-for-reboots.md); other ways to keep room (996f431e, 75645c3d); the rows above (eb434cb0) |
| `whole`: storms that miss a deadline, of 60 | 26 | 11 | 1 in 50 | 17 feeders miss, against 39: 6 for Restore against 8, 9 for Refuse against 29, and 2 for Operator in both. So nearly all the gain is in the reasons. | Shorter waits (7e3d9abc), and the same |
| `gusts`: on time, 30 | 97.41%, with 127 kW dropped a storm | 97.39%, with 140 kW | 98.1%, with none | [Half of the loss](contests.md#how-much-of-the-rest-needs-a-drop) needs live load to be dropped, and the rest needs several live islands moved at once. | [Contests](contests.md), and nothing since |
| `faults`: on time; p99, 60 | 99.65%; 3.94 s | 99.60%; 3.94 s | 99.7%; 3.4 s | [Load that is moved for a rival](contests.md#what-bounds-the-p99) raises both figures. A batch's p99 runs from 3.1 to 5.8 s, so the published gap was noise. | The same |

**No goal is met.** In `whole` the p99 is 9.6 s against 0.5.0's 10.3 s. Operations for each fault are 2% higher than 0.5.0's, and datagrams 8%.

## The known issues under "Lateness"

| case | now |
| --- | --- |
| `order-unanswered-in-5-s` | Urgent asks and grants mended it. It failed on 8 network seeds of 20, and now on none of 100. It is a regression test. |
| `restored-after-5-s` | It failed on 17 seeds of 40 before the two changes. Restore now holds on all 40. On 5 a section is still `busy` for over 5 s, so it stays as `busy-while-pieces-come-back`. |
| `cut-off-pieces-come-back-one-by-one` | It fails on 19 of 20. Each of three pieces makes its own trip to the source. |
| `late-on-oberrhein` | No change: 21 seeds of 300, against 22. |
| `busy-outlasts-5-s-on-case136ma`, `views-are-late-on-case533`, `a-view-is-late-after-a-restart` | Each still shows. We aimed nothing at them. |
| `a-restorable-section-is-still-dark` | The kept run is no lateness. Its section stays in doubt after the repair of the one above, since its switch was blind during the fault. |
| The rest in `core/` and `restoration/` | Each takes the safer of two actions, as its folder says. We tried nothing. |
