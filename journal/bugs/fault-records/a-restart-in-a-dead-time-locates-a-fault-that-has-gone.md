# A restart in a dead time located a fault that had gone

**Found.** By a tester of the record, on real processes. A switch's controller restarted while its breaker waited to reclose, and
located a temporary fault. The reclose held, and the section was `cleared` with no repair.

**Cause.** A switch learns what recloses above it while its line is live. A life that began in the dark had not, and took that for
"nothing will reclose".

**Fix.** Until it has seen the line stand live, it expects a reclose wherever one may come. It announces at word of the lockout, or
when the longest dead time has passed, which is when it may move too.

**Test.** `a_restart_in_a_dead_time_locates_a_fault_only_at_the_lockout` in `verify/tests/dead_times.rs`. The checker doesn't see the bug.

**Cost.** If the tripped device's controller is dead too, the verdict waits for the longest dead time.
