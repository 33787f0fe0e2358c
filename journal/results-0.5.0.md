# What the fixes of 0.5.0 cost

[Performance](../docs/performance.md) has the figures. This is what lies behind them.

**Processor time rose by about 70%** on real processes, and the whole storm no longer fits 32 virtual cores. A profile of 2,400 controllers was flat: no function took 3%.
A controller woke about 10% more often, and each step touches more code and data, all of it cold in the cache. Reading the wait for a core, which only the lab asks for, is a few percent.
No small change would win it back, and none was made.

Three storms on a slightly earlier build starved as well, and were 96.5%, 94.7% and 98.7% on time. So the share on a starved machine varies by several points.

**The swarm fails more often than 0.4.0's, and the two don't compare.** On the same 52,500 seeds 0.4.0 broke an "always" promise in 8 runs, gave a false reason in 14 and missed a deadline in 11.
0.5.0 has 6, 46 and 24. But each ran its own scenarios, plant and checker, and 0.4.0's plant was kinder and its checker laxer. Some of the rise is real: a section that
may be faulted now stays dark, as in `a-second-fault-as-a-switch-closes-strands-its-load`.

**The last fixes brought bugs that strand or delay load.** Testers of those fixes found nine such regressions. Those that could be narrowed were.
Where narrowing fed a line behind a handle, the safe rule stayed, and the stranded load is a known issue. One showed only on simulated relays that renew their points in scans, since `sim`'s lags are constant.
