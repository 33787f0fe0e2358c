# The first whole version

f4ea420 is the first whole version. It passed 560 of 600 hard-case runs and failed 852 of 3,000 swarm seeds of the `faults`
profile, so it did not yet meet its own acceptance runs.

We timed it against a0ffbec with `larkspur bench --no-rival --faults 100 --seed 515100`: three storms in six variants, three
runs of each commit in turn, on a 32-core virtual machine running nothing else. The seed was not used for tuning. The generators
and the checker changed between the two commits too, so the difference is not the protocol's alone.

| commit | wall time of each run, s | median | worst |
| --- | --- | --- | --- |
| f4ea420 | 125.9, 155.5, 173.1 | 155.5 | 173.1 |
| a0ffbec | 98.8, 138.3, 110.4 | 110.4 | 138.3 |

The machine was noisy: the later commit's worst run is slower than the first version's best.

Restoration on those seeds, which is the same in every run, as f4ea420 / a0ffbec. Our output filter missed the first version's
rows in the timed runs, so they come from one more run. Three storms are too few to show a small difference, and these three are
kinder than [the published 27](../docs/performance.md).

| storm | on time | p50, s | p99, s | deadline cases broken |
| --- | --- | --- | --- | --- |
| faults only | 99.20% / 99.27% | 1.06 / 1.03 | 3.92 / 2.63 | 0 / 0 |
| with reboots | 96.98% / 99.69% | 2.80 / 2.31 | 6.33 / 4.45 | 0 / 0 |
| with switching | 96.53% / 99.30% | 1.65 / 1.32 | never / never | 27 / 0 |
| whole storm | 93.25% / 98.50% | 3.02 / 2.73 | never / 12.40 | 23 / 0 |
| 800 ms link | 96.68% / 98.79% | 2.83 / 2.52 | 7.56 / 6.49 | 15 / 0 |
| 2% dead | 86.76% / 87.31% | 1.15 / 1.08 | never / never | 0 / 0 |

Neither broke a safety promise here.

In between, on three storms from seed 424200, the protocol of 0.1.0 took the whole storm from the first version's 90.43% to
93.10%, and the p99 with faults only from 5.40 to 3.83 s.

Five earlier runs on real processes, at b952f4f, shared their machine. One counted (seed 113319000: 99.09% on time, one broken
case). In four the harness fell behind: under half of the load came back on time, and starved controllers showed their own
switches late; no electrical promise was broken. With a machine to itself, a397402 still lost two runs of five, each to one late kill.
