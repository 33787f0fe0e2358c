# A passing fault was isolated after a reclose that held

**Found by** the `islands` swarm behind the ordinary relay. It is K100, and the case `a-passing-fault-is-isolated-after-a-reclose-that-held`. Both voltage sensors of a switch with no load die in a dead time.
The breaker recloses and holds, and the switch was opened all the same. That broke Ride-through on 20 of 20 seeds.

**Cause.** It heeded word of voltage only from the members on the side in question. At the end of a line there are none.

**Fix.** A closed switch heeds both sides. No seed fails, and no cost showed.

**Test.** The case is in `crates/verify/regressions/`.
