# The roofline, and divisors that no controller can move

## The problem

Goals for the main job were round numbers. One of them, 98.5% in the whole storm, turned out to be all that an ideal controller gets. The on-time share also misled us in three ways.

- Its divisor grows with speed. On the same 64 storms it was 5,771 MW for 0.3.0, 5,873 for 0.4.0, 6,042 for the ideal controller and 6,602 for an instant one. That hid a gain of 1.9 points between those releases.
- Its divisor shrinks as controllers die, since it counts only what the running ones could restore. With 30 s reboots the share is ten points above the share of what was restorable with nobody dead.
- It rewards taking the room of a spur that an operator has open.

## The ladder

We built a central controller on the lab's own plant, and made it pay for more and more. The checker scored it. Cells have the on-time share, then p50 and p99 in seconds, over 64 storms from seed 3,000,000, or 32 in `gusts`.

| pays for | `whole` | `reboots` | `faults` | `gusts` |
| --- | --- | --- | --- | --- |
| Switch travel, and controllers that are down | 99.13; 0.88, 6.7 | 99.85; 0.88, 2.7 | 99.84; 0.88, 2.2 | 98.67; 0.88, 2.6 |
| And news, at the mean delay of a hop | 98.71; 1.37, 8.6 | 99.85; 1.06, 3.6 | 99.83; 0.91, 2.7 | 98.73; 0.96, 3.4 |
| **And one round trip to the binding limit, during the opens** | 98.62; 1.46, 8.6 | 99.86; 1.18, 3.8 | 99.83; 0.91, 2.9 | 98.70; 0.98, 3.2 |
| 0.4.0 | 97.00; 2.45, 10.7 | 98.99; 1.93, 6.4 | 99.59; 0.96, 4.6 | 97.11; 1.10, 6.0 |

The third row is the roofline, and `bench --roofline` runs it. We kept no switches for the other rungs, since each had answered its question.

It is an estimate. Its search is a heuristic, so better is possible, and on a few storms we beat it. But it plans with a free, true view. In 64 whole storms it broke neither One source nor Capacity, and it broke 19 other cases, 13 of Operator and 4 of Holds.
It models no reclosing, repairs, impedances or slow radios. Where controllers are dead, its news stays within the domain. With any route allowed it had 98.5% in `dead` in place of 96.5%, which no controller that knows only its domain could reach.

The whole storm's median of 2.45 s was 0.88 s of trip, open and close, 0.49 s of news, 0.09 s of asking, and 0.99 s of protocol. Its p99 says little, because the last close of a slow fault usually follows an operator's order.

## The curve

Take each healthy section's longest outage, less the time in which orders want it off. From the load that the faults expose in the normal layout, subtract all load whose outage passes a limit, exposed or not.
Divide by the figure at 5 s of an instant controller with nobody dead. That depends only on the scenario, and more time live never lowers the score. **Dark seconds** are the kW·s without supply beyond the instant controller's, over the same divisor.

A first curve sampled only the exposed sections, and so rewarded crowding out others. A first divisor kept the dead controllers dead, and so would have shown no gain from a bypass.

| comparison on the same seeds | error with 64 storms | storms to see 0.2 points at two errors |
| --- | --- | --- |
| On-time share, like builds | 0.20 | 260 |
| Curve at 5 s, like builds | 0.15 | 150 |
| Curve at 5 s, unlike designs | 0.29 | 540 |

Dark seconds have an error of 0.011 to 0.03 s in a gap of 0.8 s, so they are the figure to tune on.

## Rows with dead controllers

The ideal controller can't play `days`, which has reclosing, tags and repairs. So for every row with a controller down for over 5 s, `bench` runs the storm again with nobody dead, and divides by what the checker finds restorable there.
That costs a second run. It moves a little with the build, but not at all with the deaths, which is what matters here.

Controllers in `dead` used to die 1 s before the first fault, so their neighbours were still waiting for a reboot. They now die 16 s before.

## What taking a hardship away gave

These are for 0.4.0 and the roofline in the whole storm. They are upper estimates, and don't add up.

| change | curve at 5 s | at 2.5 s |
| --- | --- | --- |
| 0.4.0 | 96.49 | 77.2 |
| No loss or lateness | 96.43 | 78.5 |
| Pauses in place of reboots | 96.95 | 83.4 |
| Instant datagrams in dark sections; in live ones; everywhere | 97.42; 97.76; 98.86 | 85.5; 82.8; 90.4 |
| The roofline | 99.04 | 93.8 |
| With hops twice as long | 98.14 | 90.0 |
| With no move of interrupted load | 98.32 | 93.5 |
| Never going round a reboot | 98.71 | 92.1 |

So loss costs nothing, and trips cost most. Count a design's trips before building it. Asking the breaker in place of the binding limit cost the roofline 0.09 ±0.09, and priorities cost it nothing.
An early rung waited for every spur that an operator was opening, and lost 0.4. Other such slack may remain.

## Three corrections

A study of late restorations found the roofline of `whole` too kind, and one of dead controllers found that of `slow-boots` out of reach. Figures are of 4 storms from seed 2,470,000.

| change | row | before | after |
| --- | --- | --- | --- |
| News keeps to the shortest way and waits for a reboot, and a restart costs a handshake of 75 ms. It goes round only a controller that is down for over 2 s. | `whole`, p50 | 1.47 s | 1.85 s |
| An open is not made if its controller dies before it can tell of it. | `slow-boots`, curve at 5 s | 86.5% | 79.3% |
| It pays for the ordinary relay: the whole lag once for a fault, since only that shows that a switch saw no current, and half of `skew_ms` for each open that a close waits for. | `faults`; `whole`, p50 | 0.91 s; 1.85 s | 1.06 s; 2.03 s |

The first two were measured together, each on the row that it is meant for. `dead` did not move. The study had 1.41 and 1.68 s for the first, on more storms and without the second.

We first looked for a command to a dead switch, and there was none. The kills of `slow-boots` come just after the fault, so the ideal controller had started the open in time. It then took news that could never arrive as news that it need not wait for.
Such a switch now counts as stuck closed. The offline model's ceiling was 61 to 80%.

`days` still has no roofline. Each row with dead controllers now gives the kW·s dark of its healthy sections, beside the same storm with nobody dead. One storm of `days` on 3,000 controllers, behind the ordinary relay, had 1,234,000 against 441,000.

## Behind the ordinary relay

These are four storms a row behind the ordinary relay, from seed 2470000, with the controllers of commit 2b34d0ba. So few show only large differences.
The command was `larkspur bench quick --roofline --seed 2470000 --runs 4 --rows faults,whole,dead,slow-boots`.

| storm | curve at 5 s: ours; roofline | time to restore, p50: ours; roofline | the roofline with `--ideal`: curve; p50 |
| --- | --- | --- | --- |
| `faults` | 99.29%; 100.51% | 1.36 s; 1.06 s | 100.51%; 0.91 s |
| `whole` | 91.18%; 98.72% | 3.12 s; 2.03 s | 98.44%; 1.85 s |
| `dead` | 81.47%; 95.29% | 1.31 s; 1.03 s | 95.29%; 0.91 s |
| `slow-boots` | 36.22%; 72.11% | 2.01 s; 1.14 s | 79.28%; 0.95 s |
