# A tie closed onto an island that a reclose had renewed

**Found by** a failed attempt to [shorten the wait for an island](../../late-restorations-behind-the-relay.md), and kept as `a-tie-closes-onto-an-island-that-a-reclose-renewed`. Solar holds a tripped line up, and five voltage sensors die.
Behind the ordinary relay, 0.8.0 breaks One source on 6 of 60 seeds.

**Cause.** The recloser took the load of its own shot for late news, and kept its watch. It then vouched for the fall of an island that the shot had renewed.

**Fix.** Each trip begins the wait afresh. No seed breaks One source.

**Still open.** With those sensors dead the fault is not located, so the case still misses Locate on every seed.

**Test.** `an_island_that_a_reclose_has_renewed_is_waited_for_afresh` in `crates/verify/tests/faults/evidence.rs`.
