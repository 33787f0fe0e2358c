# A tie closed onto an island that a reclose had renewed

**Found by** a failed attempt to [shorten the wait for an island](../../late-restorations-behind-the-relay.md), and kept as `a-tie-closes-onto-an-island-that-a-reclose-renewed`. Solar holds a tripped line up, and five voltage sensors die.
Behind the ordinary relay, 0.8.0 breaks One source on 6 of 60 seeds.

**Cause.** A switch with dead sensors has only its load to show a shot, and a late relay can miss 80 ms of that. The recloser kept its watch through its own shot, and vouched for the fall of an island that the shot had renewed.

**Fix.** We first had each trip begin the wait afresh. That mends only the device that trips. One of 600 aimed stories still broke One source, through a switch further down, which counts no trip.
So behind a late relay a watch now counts only once the outage stands. The first rule stays, for a trip that comes after that.

| runs that break One source | 0.8.0 | a trip begins the wait afresh | both |
| --- | --- | --- | --- |
| The case, on 60 seeds | 6 | 0 | 0 |
| That one story, on 200 seeds | 36 | 1 | 0 |

**Still open.** With those sensors dead the fault is not located, so the case still misses Locate on every seed. By reading, such a watch can also miss a shot that an operator's close makes long after a lockout.

**Tests.** `an_island_that_a_reclose_has_renewed_is_waited_for_afresh` in `crates/verify/tests/faults/evidence.rs`, and the story `always/a-switch-with-no-sensors-watches-through-a-shot-above` beside it.
