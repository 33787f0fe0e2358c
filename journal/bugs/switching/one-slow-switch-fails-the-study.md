# One slow switch kept its whole feeder dark, and failed the study

**Found by** a tester of the import and the study. With a 6 s switch on IEEE 123, `study` reported Restore broken and exited 1.

**Cause.** An island comes back only once the switch between it and the fault is open. All of the feeder waited for that, though a quick switch could have parted most of it.

**Wrong guess.** That the checker should excuse it. Its path has only quick switches, so the load was restorable. The checker is unchanged.

**Fix.** `isolation/slow.rs`. While a switch that takes over 2.6 s is isolating, the nearest quick switches open too, if an open switch beyond them could feed that line.
Each part is then planned as any island is. On IEEE 123 the breaker closes at 742 ms in place of 6,226. It applies only with automation on, since an approval allows only the closes that were advised.

**Test.** `crates/verify/tests/faults/slow.rs`. On 12 random grids with a quarter of the plain switches at 6 s, single faults that break a promise fell from 8 of 173 to none.
Of 1,440 swarm runs on those grids, failures fell from 160 to 77, and none breaks an "always" promise. Six of the 77 passed before.
Two are kept as known issues: `a-plan-waits-on-a-slow-switch` and `busy-outlasts-two-slow-moves`. The rest were not traced.

**Cost.** One more open and close of each such quick switch. The line beside the slow switch comes back one close later, at 6,626 ms there. A lateral may move to a tie where it would have waited for its own supply.
Nothing changes on a grid with no switch over 2.6 s.
