# A cut that opened before its leave came was dark for good

**Found by** a tester of storms, in two cases. Both are regressions from 0.7.0, and no person does anything in either.

| case | what happens | 0.8.0 | now |
| --- | --- | --- | --- |
| `nothing-is-restored-after-a-one-way-cut-heals` | A link is cut one way for 8 s as a section faults | 20 of 20 runs fail | 0 |
| `a-restart-at-the-fault-leaves-a-cut-off-part-dark-for-good` | The isolating switch's controller restarts | 13 of 60 | 0 |

**Cause.** The controllers open a switch to cut the island to size, and its supply comes back before its question is answered. Only the way can then give it leave.
But no key that had changed hands twice, or come from a census, vouched for anything. The closed switch above had leave in hand throughout, and forgot that when the voltage returned.

**Fix.** A switch that stayed closed, had leave in hand, and saw its voltage and its load go and come just once, vouches for that outage (`bars/bridge.rs`). It does not after a join, or with generation.
The controllers' close also waits for a reading that covers the end of a bar, if a question is waiting for that.

**Cost.** None that the storms show.

**Tests.** Both cases are in `crates/verify/regressions/`.
