# What a late close waits for

## The problem

Behind [the ordinary relay](the-ordinary-relay.md), the storm `whole` should have 95.5% of its load back in 5 s, and a median of 2.7 s. The roofline is 97.7% and 2.08 s.
**Neither goal is met.** Three changes took 20 fresh storms from 91.2% to 93.3%, and each fault's time down by about 0.1 s. On the 24 storms that we steered by they gave only 0.4 ±0.5 points, so expect about one point.

All figures are simulated. Each storm keeps one ring of ties, and its independent groups run apart. ± is one standard error of a paired difference. Steering used seeds from 41000000, and the fresh storms are from 52000000.
The steering storms had a restarted driver's early pulse, which has since been taken out as unsafe. The fresh ones have it on neither side.

## Where the time goes

Each step of a controller has one trigger, and following those back from a close gives its critical path, as in [the earlier study](late-restorations.md). These are the fresh storms.

| ms from the first current | before: half | 90% | 99% | last | after: half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tripped | 80 | 80 | 80 | 80 | 80 | 80 | 80 | 80 |
| Located | 333 | 1,136 | 2,284 | 3,610 | 255 | 426 | 2,146 | 2,824 |
| Isolated | 740 | 1,217 | 2,839 | 3,966 | 663 | 821 | 2,627 | 3,401 |
| Last close commanded | 2,959 | 5,681 | 9,732 | 12,562 | 2,872 | 5,496 | 9,951 | 11,969 |
| Closed | 3,287 | 6,017 | 10,132 | 12,962 | 3,247 | 5,840 | 10,351 | 12,369 |

"Median" is the middle 30% of faults. "Late" is the closes after 5 s, by the kW that they missed.

| mean ms waiting for | by kW: before | after | median: before | after | late: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| An absent controller | 628 | 652 | 1,134 | **1,090** | 647 | 912 |
| Its driver's restart | 114 | 133 | 234 | **282** | 111 | 95 |
| Rejoining and the census | 51 | 55 | 84 | 88 | 32 | 35 |
| Trip, reports and travel | 510 | 498 | 571 | 549 | 960 | 932 |
| The driver's lag | 239 | 186 | 209 | 156 | 495 | 473 |
| Asks, grants and hails | 109 | 109 | 337 | 359 | 498 | 518 |
| An order, or a later trip | 138 | 111 | 246 | 283 | 1,690 | **1,784** |
| Notices | 239 | 217 | 110 | 84 | 802 | 154 |
| Silences and other timers | 152 | 110 | 214 | 107 | 334 | 643 |
| Tasks, keys, plans and the rest | 151 | 139 | 206 | 283 | 828 | 1,013 |
| Total | 2,331 | 2,210 | 3,345 | 3,281 | 6,397 | 6,559 |

## What the relay forces

A change at time t is stamped up to 35 ms late, and can be read up to 100 ms after t. The driver knows only the stamp. So it can be sure of all that came with an entry 101 ms after that stamp, which is 101 to 136 ms after t. Polls were already aimed at that moment.

| a change was told after | before | after |
| --- | --- | --- |
| An open or a close | 140 to 176 ms | 103 to 139 ms |
| A trip: half, and 80% | 177 and 221 ms | 137 and 139 ms |

So the driver now adds nothing to what the relay forces.

## What we changed

1. **An event is told once the log has no more of it.** The driver waited 35 ms more for entries that it had already read. This had been held back because it made [a break of Holds](bugs/permits-and-holds/a-handle-just-after-a-close-holds-nothing.md) commoner, which is now mended.
2. **A load ends with its voltage.** Loads are not logged, so they are held back as long as the log is. One that also lagged in the relay then outlasted its voltage by up to 100 ms, and a switch that shows load neither isolates nor begins its watch.
   When the last voltage goes, the newest poll is late enough to show whether the load went too. A load that goes on is shown as before, so dead sensors still give themselves away.
   A load that ends for another cause within 100 ms of that is shown early. Polled relays have always done so, and a watch that saw the voltage go is unproved for 250 ms for that reason.
3. **Two switches line their counts up in one wait.** After a restart, a probe waited for the member's reading to cover it, and then its echo waited for the prober's. The prober need only cover the moment when it first heard the member's count, so the two waits now overlap.

| on the 24 steering storms | on time, points | median, ms | each fault, ms | dark seconds |
| --- | --- | --- | --- | --- |
| 1 and 3, with the fix of Holds and the quicker fence below | −0.6 ±0.5 | −47 ±37 | −56 | −3.5% ±0.4 |
| 2, on top of those | +1.0 | −70 | −38 | −2.0% |
| Together | +0.4 ±0.5 | −117 ±36 | | −5.5% ±0.5 |

"Each fault" is the mean paired difference, without the tenth at each end. We did not run 1 and 3 apart. By the paths, 1 saves 35 ms at each move, and 3 took the waits for lining up from 33 to 15 ms by kW, or 120 ms where a restart is in the way.
An earlier study also had 1 alone losing 0.8 ±0.7 points. We think that it made loads outlast their voltage for longer, which 2 ends. Don't keep 1 without 2.

| all that landed | on time | median, ms | each fault, ms | dark seconds | datagrams |
| --- | --- | --- | --- | --- | --- |
| `whole`, 20 fresh storms | 91.2% to 93.3%, +2.1 ±0.5 | 3,290 to 3,251, ±44 | −107 | −1.9% ±0.7 | −0.4% |
| `faults`, 12 | 99.40% to 99.33%, ±0.03 | 1,398 to 1,310, ±9 | −119 | −3.4% ±0.3 | −4% |
| `mixed`, 8 | 90.9% to 92.3%, +1.4 ±0.6 | 3,017 to 2,900, ±180 | −115 | −2.7% ±0.7 | −1% |
| `gusts`, 4 | 97.0% to 96.1%, −0.9 ±0.4 | 1,683 to 1,526, ±22 | −127 | −1.2% ±0.8 | not compared |
| `solar`, 4 | 81.5% to 81.2%, ±2.3 | 4,682 to 4,409, ±112 | −485 | −3.5% ±0.2 | −2% |

The last four rows are from seed 41000000, and were not steered by. Four storms say little. In `gusts` the divisor grew, and the MW on time did not fall: +2.5 ±2.5. The goal for `solar`, 83%, is not met either.

**Costs.** Feeders that missed Restore went from 4 to 9 in the fresh storms, and from 8 to 12 in the others, while all misses fell from 144 to 136. We played five of the fresh ones again without the fix of Holds, and three had no miss, which may be its cost or chance.
One storm dropped 1,059 kW that it had restored, which we did not trace. Load that blinked rose from 683 to 865 kW a storm. Where `ride_through_ms` is 0, a lagging load no longer hides a dip of 90 ms, so its breaker opens more often.

The open bug `an-exit-with-no-sensors-passes-for-the-next-shots` stopped showing on ordinary links with 3, but is not cured. Its case now has slower links and a shorter dead time.

**Safety.** On 7,400 fresh seeds of twelve swarms behind the ordinary relay, the same two runs of `islands` broke an "always" promise before and after: 71001769 and 71001807. False answers were 11 on each side. That build also had the quicker fence.

## What failed

| try | result | commit |
| --- | --- | --- |
| An operator's close asks during its fence, and by the view before its key has come | −0.8 ±0.4 points, and 4.5% more dark seconds. Closes took 1,001 ms in place of 899, since more were turned back and rested for a second | 07aeb8b9 |
| Hails pass a restarted switch during its census | −0.1 ±0.2 points, −30 ±32 ms at the median, and −9 ms a fault. That is within the noise | b8395059 |
| An order's fence ends as soon as the log has been read, 45 ms sooner | It works. But it moved a regression's opening to within 35 ms of a person's trip, where no relay can order the two. The old code fails that story too if the trip comes 45 ms later. We kept the test as it is | f88bf163, out in 72a4fc53 |

These were only argued.

- **Telling a commanded open as soon as its contacts show** would save about 80 ms. But the voltage may lag by 100 ms, so the line could have been live, and a new fault have drawn current, just before they parted. The key would leave ahead of that news.
- **A tie that asks before its task comes** would gain up to 450 ms in one median fault in seven. It can't know its island behind a silent controller, so every tie would book a whole feeder, and hide that room from rival faults.
- **Answering a hail from an earlier answer** would save a restarted switch its trip to the source. The answer could predate another tie's close, and so hide load above the plan.

## What stands in the way

- **The median waits for a reboot:** 1,090 ms for the controller, 282 for its driver and 88 to rejoin. Most of the 282 is the wait for a relay's heartbeat, without which frozen points could pass an old store. By subtraction, the median would be about 2.7 s without that wait and with free asks. We found no safe way to either.
- **Late load waits for people and for later faults:** 1,784 ms of a late close is over before the order or the trip that it depends on. Of the 6.7 points still lost, 1.8 never come back, 2.8 come between 5 and 6 s, and 2.2 later.
  So 100 ms off every late close is worth about 0.3 points, and the goal needs 0.8 s. All of the driver's lag there is 0.47 s, and the relay forces it.
