# `study` restored load that goes cold while it waits

**Found by** a tester of the newest fixes.

**How it showed.** One section had to wait 40 s for another to warm up, and went cold itself after 25 s. The controllers refused it for good, and `study` said that it came back.

**Cause.** [Our own fix](study-has-load-that-returns-in-steps-wait-for-the-repair.md) skips most of each wait, and nothing went cold in the time that was skipped.

**Fix.** The time to go cold is shortened in step, so that it falls in the same wait.

**Test.** `load_that_goes_cold_while_it_waits_for_the_rest_to_warm_up_stays_dark` in `crates/study/tests/a_study_says_what_automation_is_worth.rs`.

**Cost.** Each wait is taken as the grid's longest, so where sections warm up at different rates some load is called cold too soon.
