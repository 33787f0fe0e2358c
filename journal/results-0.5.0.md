# What the fixes of 0.5.0 cost

[Performance](../docs/what-holds.md#performance) has the figures. This is what lies behind them.

**Processor time rose by about 70%** on real processes, and the whole storm no longer fits 32 virtual cores. A profile of 2,400 controllers was flat: no function took 3%.
A controller woke about 10% more often, and each step touches more code and data, all of it cold in the cache. Reading the wait for a core, which only the lab asks for, is a few percent.
No small change would win it back, and none was made.

Three storms on a slightly earlier build starved as well, and were 96.5%, 94.7% and 98.7% on time. So the share on a starved machine varies by several points.

**The swarm fails more often than 0.4.0's, and the two don't compare.** On the same 52,500 seeds 0.4.0 broke an "always" promise in 8 runs, gave a false reason in 14 and missed a deadline in 11.
0.5.0 has 6, 46 and 24. But each ran its own scenarios, plant and checker, and 0.4.0's plant was kinder and its checker laxer. Some of the rise is real: a section that
may be faulted now stays dark, as in `a-second-fault-as-a-switch-closes-strands-its-load`.

**The last fixes brought bugs that strand or delay load.** Testers of those fixes found nine such regressions. Those that could be narrowed were.
Where narrowing fed a line behind a handle, the safe rule stayed, and the stranded load is a known issue. One showed only on simulated relays that renew their points in scans, since `sim`'s lags are constant.

## The simulated storms, as the manual gave them

Three batches of 15 storms, from seeds 940000, 940015 and 940030, with one checker for both releases. A figure is the median batch's, with the worst in brackets.

| storm | release | on time | time to restore, p50 | p99 | datagrams a storm | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- | --- |
| `faults`: faults only | 0.5.0 | 99.60% (99.29%) | 0.97 s | 4.09 s (4.54 s) | 231,000 | 0, 0 |
| | 0.4.0 | 99.52% (99.37%) | 0.97 s | 3.76 s (4.58 s) | 190,000 | 0, 0 |
| `reboots`: with 102 reboots | 0.5.0 | 98.95% (98.45%) | 1.87 s | 6.17 s (7.18 s) | 327,000 | 0, 1 |
| | 0.4.0 | 98.75% (98.45%) | 1.83 s | 6.04 s (6.43 s) | 287,000 | 0, 1 |
| `whole`: with reboots and 6,000 switch moves | 0.5.0 | 96.19% (96.05%) | 2.46 s | 10.31 s (10.71 s) | 878,000 | 0, 23 |
| | 0.4.0 | 97.09% (96.60%) | 2.43 s | 9.75 s (9.88 s) | 849,000 | 0, 28 |
| `gusts`: rivals for one backup | 0.5.0 | 97.69% (97.02%) | 1.10 s | 5.52 s (5.61 s) | 689,000 | 0, 4 |
| | 0.4.0 | 97.74% (97.21%) | 1.10 s | 5.12 s (5.59 s) | 607,000 | 0, 30 |
| `dead`: 2% of controllers dead | 0.5.0 | 87.66% (87.48%) | 0.95 s | 4.73 s (4.89 s) | 252,000 | 0, 15 |
| | 0.4.0 | 90.21% (89.28%) | 0.97 s | 4.32 s (4.44 s) | 216,000 | 0, 8 |
| `slow-radio`: whole, at 25 kbit/s | 0.5.0 | 89.37% (88.60%) | 3.49 s | 17.82 s (never) | 689,000 | 0, 1 |
| | 0.4.0 | 90.10% (90.08%) | 3.45 s | 14.56 s (15.47 s) | 664,000 | 0, 4 |
| `reclosing`: whole, with reclosers, 70% temporary faults, 1% blind sensors | 0.5.0 | 96.99% (96.68%) | 2.32 s | 9.01 s (10.66 s) | 892,000 | 1, 11 |
| | 0.4.0 | 97.52% (97.12%) | 2.25 s | 8.47 s (8.49 s) | 851,000 | 0, 3 |
