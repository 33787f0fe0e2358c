# The first whole version

f4ea420 is the first whole version. It passed 560 of 600 hard-case runs and failed 852 of 3,000 swarm seeds of the `faults`
profile, so it did not yet meet its own acceptance runs.

We timed it against e927dcf with `larkspur bench --no-rival --faults 100 --seed 616100`: three storms in six variants, three
runs of each commit in turn, on a 32-core virtual machine running nothing else. The seed was not used for tuning. The generators
and the checker changed between the two commits too, so the difference is not the protocol's alone.

| commit | wall time of each run, s | median | worst |
| --- | --- | --- | --- |
| f4ea420 | 90.8, 89.9, 93.8 | 90.8 | 93.8 |
| e927dcf | 67.6, 75.6, 69.7 | 69.7 | 75.6 |

Restoration on those seeds, which is the same in every run, as f4ea420 / e927dcf. Three storms are too few to show a small
difference, and these three are harder than [the published ones](../docs/what-holds.md#performance).

| storm | on time | p50, s | p99, s | deadline cases broken |
| --- | --- | --- | --- | --- |
| faults only | 98.21% / 98.58% | 1.01 / 0.95 | 7.27 / 6.34 | 11 / 0 |
| with reboots | 92.95% / 97.72% | 2.67 / 2.25 | never / 6.74 | 11 / 0 |
| with switching | 96.52% / 97.74% | 1.82 / 1.48 | never / never | 84 / 15 |
| whole storm | 92.66% / 96.65% | 3.11 / 2.84 | never / 12.36 | 37 / 4 |
| 800 ms link | 92.95% / 96.16% | 2.29 / 2.23 | never / never | 41 / 23 |
| 2% dead | 93.40% / 93.44% | 1.07 / 1.03 | never / never | 10 / 0 |

Neither broke a safety promise here. On three kinder storms, from seed 515100, a0ffbec had taken the whole storm from 93.25% to 98.50%.

0.3.0 mended rare failures, and did not make the storms better. We timed 0.2.0 (b8eb286) against 1586950 in the same way, on the 27 published
storms (`--faults 1000 --seed 148867000`). They took 204, 215 and 197 s against 199, 178 and 215 s, and one core simulated the whole storm at
1.09 to 1.28 times real time against 1.18 to 1.26.

| storm, as 0.2.0 / 0.3.0 | on time | p99, s | deadline cases broken |
| --- | --- | --- | --- |
| faults only | 99.12% / 99.12% | 4.14 / 3.97 | 0 / 0 |
| with reboots | 97.86% / 98.02% | 5.43 / 5.44 | 4 / 7 |
| with switching | 98.06% / 97.82% | never / never | 7 / 33 |
| whole storm | 96.94% / 96.97% | never / never | 33 / 45 |
| 800 ms link | 96.97% / 96.85% | 8.19 / 8.50 | 54 / 82 |
| 2% dead | 90.40% / 90.40% | never / never | 32 / 32 |

The broken cases rose from 130 to 199 there, and fell from 153 to 132 on the 27 storms from seed 424200 (at c02975f). One late island is many cases,
so either may be chance. With switching the share fell on both, by 0.24 and 0.08 points. We suspect operators' closes, which now keep
asking for room that a restoration also wants, and have not shown it.

Earlier, on three storms from seed 424200, the protocol of 0.1.0 took the whole storm from the first version's 90.43% to
93.10%, and the p99 with faults only from 5.40 to 3.83 s.

Five earlier runs on real processes, at b952f4f, shared their machine. One counted (seed 113319000: 99.09% on time, one broken
case). In four the harness fell behind: under half of the load came back on time, and starved controllers showed their own
switches late; no electrical promise was broken. With a machine to itself, a397402 still lost two runs of five, each to one late kill.
