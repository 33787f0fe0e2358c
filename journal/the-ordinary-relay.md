# The ordinary relay

**Problem.** Up to 0.7.0 a relay was fit for closing only if its stamps erred by 4 ms at most, and the example maps said 4. We then read excerpts of the manuals of
the SEL-351 and 751 and the ABB 615 and 620. Their voltage, overcurrent and direction elements take 11 to 46 ms, and none meets 4. We found no timings for the recloser controls.
With a map that says 4 and a voltage element that is 8 or 35 ms late, a pickup seems to end before the outage, as if a nearer fault had taken it. A healthy section was
then located in 3 of 6 bench runs. With a true figure of 35, 0.7.0 was safe but restored only 82.5% on time.

**Rule.** A lag of up to 48 ms is an element's delay. Compare when currents ended, and not how long they lasted. Two rules for polls had been firing on logs:

1. Above 20 ms, lengths were compared. One shot showed as 68 ms going in and 47 going out, so a healthy section was doubted.
2. Above 32 ms, a record was "vague", which dropped the doubt of a second fault.

Both thresholds now lie above 48 ms, and so does the limit for fitness. 48 is the most that works, since twice it must stay under the 100 ms of polled points.

| runs that fail, of 500 at 35 ms: false answers; dark load; late | 0.7.0 | now |
| --- | --- | --- |
| `all` | 56; 51; 10 | 0; 1; 0 |
| `holds` | 58; 49; 15 | 1; 0; 2 |
| `sensors` | 21; 21; 6 | 1; 3; 4 |
| `switchgear` | 53; 47; 13 | 2; 3; 1 |

On 12 storms from seed 993000, the prototype took `faults` at 35 ms from 82.5% on time to 98.7%, and `whole` from 78.2% to 93.5%. At 4 ms they are 98.8% and 95.2%.

## What the manuals said

These are from excerpts, unless marked as from memory.

| relay | timings |
| --- | --- |
| SEL-751 | Voltage elements take under 25 ms |
| SEL-351 | Overcurrent curves are drawn to 1.6 cycles, and direction adds up to 0.5. The 351R stamps each quarter cycle, but scans unlisted points only each second |
| ABB 615 and 620, at 50 Hz | Overcurrent starts in 11 to 29 ms, overvoltage in 23 to 31, direction in 38 to 46 and undervoltage in 62 to 70. So `live` must come from the overvoltage element |
| S&C 6800 | It pairs a current with a loss of voltage up to 600 ms later |

Two more assumptions were tried on the prototype. A bolted fault leaves no voltage beyond it: 30 of 200 such faults were located 1.5 to 2.8 s after lockout, though healed on time, and that was not mended.
Real trips take from 40 ms to seconds (from memory), where we assume 65 to 140 ms. Single faults passed at 45 and at 500 ms, in 200 runs each, and pairs were not tried. [Another entry](asking-less-of-a-relay.md) has the other mismatches.

## A map that still says 4

| option | why not, or why |
| --- | --- |
| Change the examples, and tell users | Every map that was copied from them stays wrong until somebody reads the changelog. |
| Refuse such a map | The driver would not start after the upgrade, and its controller would be down. |
| **Take less than 48 as 48, unless the map has `stamps_proved`** | Chosen. An old map is safe as it stands. A relay that really is quick loses only the 88 ms in which a second fault can hide, until its map says so. |

## What the bench found that the simulator had not

With the examples at 48, a breaker that trips 40 ms after its recloser left a healthy section in doubt. There were two causes.

- A shot was now one event, so the reading never showed a current flowing, and that was what dated the proof of `fall_at_trip.rs`. An event that is yet to be told now dates it too.
- A trip and its loss of voltage can share a stamp. The recorder took the contacts as closed for one more look, which widened the record by up to 20 ms and made it vague.

An older bench case with a lag of 40 ms still failed at 48. Its relay stamps a change only at the next poll, so its true error is 60 ms. It passes with that figure, and at 48 once it stamps on time.

## The price

A far fault whose switch has a slow voltage element, and a nearer fault that takes the current just before the trip, can leave the same logs. In 1,000 storms, 139 of 40,000 faults had a nearer one
within their shot. The prototype closed once onto 21 of those at 35 ms and 34 at 48, against 18 for 0.7.0 at 35. None of those closes entered a located section.
Replayed alone, those pairs missed Locate 81 times in both builds at 35 ms and 108 at 48, and Restore 55 times in 0.7.0 against 10 and 25. At 4 ms they missed neither.

The contract now allows that one close. The prototype's checker called the whole outage a wrong flag, which also excused wrong verdicts, false reasons and Restore. Ours excuses only the
nearer fault's own Locate and Isolate and one close onto it, and lets a suspect meet Locate if it struck within four times `stamp_ms` of the trip.

**Not shown.** No real relay has been tried. Simulated elements never miss a brief current. Nothing that we read bounds how late an event becomes readable, which is the largest risk left.

## Making it the default

`bench` and `study` now run behind this relay, and `--ideal` is the comparison. `real` and `scale` stay ideal: the lab's real processes have no simulated relays, and `scale` measures the commands as `generate` feeds them.

- Single faults on 13 public models restore the same load, but for 0.2% on case33bw, and break no promise. That loss takes case33bw to 92.6% of the yardstick, below its least of 93%, so CI's yardstick keeps the ideal switchgear on which it was set. case533mt_hi was not run behind relays. The median is 0.2 to 0.8 s later. A study takes two to four times as long.
- A study of a feeder's neighbourhood no longer always equals that of the whole grid. Lags are drawn by a switch's index, and in one of about 200 faults they decided a race for 186 kW. That test keeps ideal switchgear.
- The benchmark's own small test exits 1 behind relays, so it keeps ideal switchgear too. One dead controller on the fault's path strands the line beyond the fault, and a `release` is refused in doubt.
- The ideal plant had hidden most of what a damaged fleet costs. `slow-boots` has 36% on time by the fixed divisor, where it had about 62%.
