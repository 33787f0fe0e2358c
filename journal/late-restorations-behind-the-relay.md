# Late restorations behind the ordinary relay

Behind the ordinary relay, 0.8.0 restores 92.3% of `whole` on time and 76% of `solar`. An ideal controller has 97.7% of `whole`. We looked for where the rest goes, and built five patches. Three are in the product.

Figures are simulated, and ± is one standard error of a paired difference. The study had 24 storms of `whole` and 16 of `solar` from seed 31000000, and 16 more of each from 32000000. [An earlier one](late-restorations.md) was of 0.7.0.

## Where the time went

| seconds until | p50 | p90 | p99 | roofline: p50 | ideal switchgear: p50 |
| --- | --- | --- | --- | --- | --- |
| Located | 0.33 | 0.66 | 2.5 | | 0.11 |
| Isolated | 0.74 | 1.04 | 3.1 | 0.56 | 0.51 |
| The last close is commanded | 3.09 | 5.69 | 9.7 | 1.79 | 2.36 |
| Closed | 3.47 | 6.00 | 10.1 | 2.08 | 2.68 |

Each step has one trigger, and following those back gives a close's critical path. "Median" is the middle 30% of faults.

| mean ms waiting for | median | late kW |
| --- | --- | --- |
| An absent controller | **1,093** | 828 |
| Its driver's restart | **245** | 127 |
| The driver's lag | 219 | **684** |
| Trip, reports and travel | 570 | 974 |
| Asks, grants and hails | 318 | 524 |
| An order, or a later trip | 300 | **1,618** |
| Notices | 95 | 466 |
| Tasks, keys and plans | 185 | 609 |
| Rejoining, silences and the rest | 450 | 565 |

Each trip or landing is told 140 to 175 ms late. A plain fault pays that twice, far from the deadline, and a late close about four times.
So the relay costs 0.1 points with faults alone, 2.2 ±0.9 with restarts, 2.0 ±1.5 with orders, and 3.5 ±1.3 with both.

| points lost | `whole` | `solar` |
| --- | --- | --- |
| Never: a second fault is suspected | | **7.4** |
| Never: no room | 1.1 | 1.7 |
| Late: an island's 2 s | | 3.5 |
| Late: orders and their notices | 2.1 | 3.1 |
| Late: asks, plans and keys | 1.7 | 2.5 |
| Late: restarts | 1.4 | 2.0 |
| Late: a later trip | 0.7 | 1.4 |

Nearly every storm misses some deadline, most often for an order that is refused in doubt of what its hold darkened. Within 135 ms a log can't order an opening and a trip, so speed can't cure those.

## The patches

| patch | its own gain | verdict |
| --- | --- | --- |
| A trip begins the wait for an island afresh (25b8ccc8) | Mends [a break of One source](bugs/interlock/a-tie-closes-onto-an-island-that-a-reclose-renewed.md) | Kept, with a wider rule |
| A restarted driver pulses its counter at once (31455aab) | `whole`: +0.3 ±0.5 points, p50 −277 ±46 ms | **Taken out** |
| An event is told once the log has no more of it | `whole`: −0.8 ±0.7 points, p50 −90 ±47 ms | Held back. It made a break of Holds commoner, from 30 to 47 of 500 aimed runs |
| An island's 2 s run from its loss of supply (f2be5dbb) | `solar`: +2.5 ±0.8 points | Kept. It takes wire format 8 |
| An exit that looked just as long as the shot clears a section (caaa7193) | `solar`: +0.8 ±0.8 points, 16% fewer misses | Kept |

**Fresh storms did not bear the gain in `solar` out.** On 16 from seed 69100000, the two patches for islands took it from 79.6% on time to 80.5%: +0.9 ±1.2 points, and −0.8 ±1.3 MW back in 5 s. The median did not move.
That is within two standard errors of both the study's 3.3 points and none. These storms were cut down as `bench quick` does it, and the study's kept one ring of ties. We did not find out whether that matters.
A plain fault does gain: below an island of 1.5 s the tie closes 2.85 s after the fault, where it took 4.2 s. We keep the patch for that, and because it lets a watch count only once the outage stands. That rule cost nothing in two of those storms, or in 800 runs of `islands` and `solar`.

## The early pulse

A restarted driver waits for the relay's heartbeat, up to a second, before it believes the points. A step of the store's counter shows the same at once. That was all the gain in the median of `whole`.

It also [passes an old store](bugs/drivers/an-early-pulse-passes-an-old-store.md). In one world the points are alive, and the counter steps for the pulse. In the other they thaw and show a count that they had hidden, and the pulse was lost. The polls are the same, so no rule at the start can tell them apart.

| repair | why not |
| --- | --- |
| Save that a trial is under way, and call the store unproved after a kill | It leaves the lost pulse. A second kill would also hang tags on a sound feeder |
| Pulse first, and save afterwards | A kill between the two makes a current store look old, and it is discarded |
| Tell of a change only once its count shows | Every close and hold would wait the relay's lag |
| Count each change twice, so that no old copy is just one behind | Sound, by reading. But each close waits for another request, and a relay may count two quick pulses as one. We have no real relay to try. Not built |

A relay with a quick heartbeat loses little by the wait.

## What else failed

- **Passing on a watch's own time**, the first form of the island's patch, broke One source in 3 of 3,000 seeds.
- **Dropping the doubt of a second fault** gives `solar` 4.5 ±0.8 points, and breaks an "always" promise in 262 of 1,000 aimed runs. Both ends of a current have one stamp, which errs by 35 ms, and dying sensors can fake an age. Only finer stamps avoid the doubt.
- **Believing shots that look shorter than 65 ms** took closes onto faults from 26 to 299 in 1,000, with a briefly blind breaker.
- **Assuming that generation stays off for 30 s** gives 2.5 ±1.0 points. IEEE 1547 allows 0, so it would need a setting.
- **No notices for operators' opens** gives +0.3 ±0.4 points, and four tunings together +0.5 ±0.5.
- **Leave from a switch's own fault current** ends all 180 misses of Restore in `dead` and `slow-boots`. But take a far fault, a nearer one 50 ms later, and a handle pulled 10 ms after that behind slow links. Below the handle the logs are those of one fault and a dead controller. Holds forbids the close that Restore demands, and Holds wins.

Instant asks and grants would give `whole` 2.6 ±0.9 points, the largest lever that we found.
