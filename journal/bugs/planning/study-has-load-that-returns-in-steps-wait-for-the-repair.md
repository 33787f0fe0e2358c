# `study` had load that returns in steps wait for the repair

**Found by** a tester of the control room. With a cold load, `study` left a section dark that the real controllers had live after 10 s, and doubled the forecast of customer-minutes.

**Cause.** Each run ended about 6 s after the lockout, before anything had warmed up.

**Fix.** While load lacks room, and what came back may be cold, the fault is run again for one more `for_ms`, until a step brings nothing back.
Only about 6 s of each wait is simulated, and the rest of the feeder's longest `for_ms` is added to the times.
Load that is back after over 5 minutes counts as a sustained interruption of that length. Without automation it waits as long after the crew's switching.

**Wrong guess.** Simulating the whole wait. With a `for_ms` of 15 minutes, a study of half a minute was stopped after 100 s, with a hundred times the virtual time to cover.

**Test.** `load_that_comes_back_as_the_rest_warms_up_waits_only_for_that`.

**Cost.** Such a fault is simulated again for each step. The checker's planner judges only the first step, so `best_kw` is then all the healthy load, as an upper bound.

**Left.** Where a crew must move a manual switch first, its steps are not timed: the load counts as back with the switching.
Where a feeder mixes an `after_ms` of seconds with one of minutes, the latter sections don't go cold in the skipped time.
