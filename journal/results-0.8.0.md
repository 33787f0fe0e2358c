# Results of 0.8.0

Release 0.7.0 (fefd4f80) and commit 7e7b2572 ran alternately on an idle machine with 32 cores. 0.8.0 has that commit's code.
Each cell has three batches of six storms, from the fresh seeds 9980000, 9980010 and 9980020. The newer program made the storms and judged both. [The manual](../docs/what-holds.md#performance) has the method.

## Simulated storms

| switchgear | storm | on time in 0.7.0, % | in 0.8.0 | median time to restore, s | cases broken in 0.7.0: "always"; deadlines | in 0.8.0 |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary relay | `faults` | 85.17, 81.97, 86.19 | 99.66, 99.16, 99.46 | 1.82 to 1.41 | 0; 2,872 | 0; 5 |
| ordinary relay | `whole` | 79.38, 76.49, 77.01 | 92.63, 91.27, 92.02 | 4.44 to 3.28 | 714; 2,961 | 0; 134 |
| ordinary relay | `dead`, fixed divisor | 69.89, 67.76, 72.26 | 84.10, 84.36, 84.62 | 1.71 to 1.35 | 0; 2,763 | 0; 286 |
| ordinary relay | `slow-boots`, fixed divisor | 35.55, 33.55, 35.85 | 39.84, 41.70, 44.81 | 2.36 to 1.83 | 0; 1,717 | 0; 74 |
| ordinary relay | `solar` | 69.58, 70.05, 72.08 | 73.32, 75.89, 73.63 | 5.47 to 4.90 | 1,282; 3,055 | 0; 1,847 |
| ideal | `faults` | 99.60, 99.83, 99.70 | 99.81, 99.29, 99.53 | 0.96 to 0.97 | 0; 2 | 0; 2 |
| ideal | `whole` | 96.73, 94.96, 96.73 | 97.39, 95.48, 96.64 | 2.44 to 2.56 | 602; 11 | 0; 35 |

The contract for holds has changed since 0.7.0, so its "always" cases need not be breaks of what it promised. We did not sort them.

The whole gain is behind relays. With ideal switchgear the share is the same, and `whole` is a little slower. A batch took a median of 2,295 core-seconds against 1,984, with the checking.

`solar` is about ten points below the 83.5% that 99f3af49 had on other seeds. That commit closed onto a second fault that hid in an island. The three storms on which [the new rule](what-locates-a-fault.md) was first measured had given 77.5%.

## The first version

Commit f4ea420 has no drivers, so it ran the same storms with ideal switchgear, alternately with 7e7b2572. Today's checker judged both, by promises that f4ea420 never made.

| storm | on time at f4ea420, % | in 0.8.0 | median time to restore, s | datagrams a storm | cases broken at f4ea420: "always"; deadlines |
| --- | --- | --- | --- | --- | --- |
| `faults` | 99.50, 98.98, 99.44 | 99.81, 99.29, 99.53 | 1.00 to 0.97 | 238,000 to 197,000 | 0; 786 |
| `whole` | 94.57, 92.71, 94.03 | 97.39, 95.48, 96.64 | 2.84 to 2.56 | 1,717,000 to 996,000 | 823; 4,595 |

A batch took a median of 232 core-seconds against 120, so simulating and checking a storm costs nearly twice what it did.

## 12,000 real processes

`larkspur bench real --runs 1` ran alternately on the same kind of machine, with seeds 9981000 to 9981002.
All three runs of 0.8.0 ended with exit status 2, after 50 to 60 s, and so did two of 0.7.0. That is the status of a run that is void. We did not keep their logs, so we can't give the cause.
The third of 0.7.0 had 93.9% on time against 99.1% in `sim`, and broke 2,643 cases. The machine's cores waited for their host for 44 to 340 s in each run.

This was expected. [The patches that gave valid runs](twelve-thousand-on-one-machine.md) are speed work, which waits for [the gate](gate.md), and the gate never closed. Nothing was run on 24,000 or on many machines.

## The control room

`scripts/measure_console.py` ran alternately on both releases, three times each. These are the times within which 99% of moves were shown, in seconds.

| controllers | shown on | 0.7.0 | 0.8.0 |
| --- | --- | --- | --- |
| 2,400 | The console | 0.93, 1.16, 0.91 | 1.02, 1.07, 1.18 |
| 2,400 | SCADA | 0.70, 0.73, 0.68 | 0.74, 0.66, 0.70 |
| 12,000 | The console | 9.06, 13.02, 11.81 | 3.60, 2.47, 2.91 |
| 12,000 | SCADA | 0.82, 1.87, 1.66 | 1.54, 1.27, 1.52 |

On 12,000, 0.7.0 said "Live" over a picture that was up to 13.7 s old, and 0.8.0 up to 1.7 s. It now says that it is not live for 9 to 13% of the burst, and turned down 2 to 6 of 18 orders.
We did not measure which change gave that gain. The goal of 2 s is missed.

## The goals

| goal | result |
| --- | --- |
| No known wrong move, loss or false answer | Missed. [The gate](gate.md) has the rows. Each new trial found more. |
| `faults` behind the relay within 0.3 points of the ideal plant | Met: 0.07 to 0.15 points below it in the three batches. |
| `whole` within 1 point | Missed, at 4.2 to 4.8. |
| A median of 1.1 s for `faults` there | Missed, at 1.41 s. |
| 85% on IEEE 9500, and 95% on the public models pooled | [Missed](real-networks.md), at 77.5% and 94.8%. |
| Healing past silent controllers | Missed. [Stand-ins](stand-ins.md) broke Holds. |
| A valid storm on 12,000 processes | Missed. |
| Planned work, and stops with holders | [Built](planned-work.md). |
| A pole's package of 6 MB at most | [Met](a-package-for-a-pole.md). An upgrade in seconds, and following a new address, are not built. |
| A manual of 18,000 words for users | Met for the eight pages. The reference tables are apart from that. |
| CI in 15 minutes, and one outside judge | Missed. |
