# A transfer took the next feeder below the floor

**Found by** a tester of the import. 4,500 kW went onto a short feeder, the busbar sagged, and a rural feeder on it fell from 0.907 to 0.880 p.u.

**Cause.** The sag was put in the breakers on the way to a tie. A close is judged on its own feeder, so nothing spoke for the others.

**Fix.** The source's capacity stops at the load whose sag brings any of its primary buses to the floor, or any line to its rating. That load is taken at the worst power factor.

**Test.** `a_source_takes_no_more_than_leaves_its_other_feeders_above_the_floor_and_within_their_ratings`.

**Cost.** Less load is restored at a soft busbar. One whose feeder is already at the floor takes almost none from other substations.
