# A dip in a short dead time closed a breaker onto its fault

**Found by** one of 11,000 fresh runs of the swarms behind the ordinary relay, as `a-dip-in-a-short-dead-time-closes-a-breaker-onto-its-fault`. A breaker trips, and its one shot has no supply.
When the source came back 5 to 29 ms after the breaker had opened for its loss, the controllers closed it onto the fault.

**Cause.** Late stamps put the supply's return before the opening. The driver aged the fault record by a live spell that never was, while the count of voltage changes stood still. So the quiet from before the fault passed for a later one, and disproved the record.

**Fix.** A switch notes whether its own current was of the spell that the quiet is about. If so, the record counts as of that spell, whatever age it is given later.

**Still open.** The fault is not located in time, so the case still misses Locate on every seed.

**Test.** `a_supply_that_returns_as_a_breaker_opens_disproves_no_fault` in `crates/verify/tests/faults/evidence.rs`.
