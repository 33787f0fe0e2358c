# A sensor that flickers in an island gets a healthy section located

**Found by** a tester who checked histories. N1 had one voltage sensor left, which failed for 600 ms while solar held the tripped line up. The breaker confirmed the healthy section above N1 as faulted.

**Cause.** N1's relay counted the sensor's return as a live spell. So the current that left looked a spell older than the one that went in.

**Same kind.** If that last sensor stayed dead, N1 dated its current by an early fall, and located the healthy section below it. And the rule that made such a fault a suspect was applied only in the first announcement,
so `ask why` still called the section faulted, and a restart announced it as located.

**Fix.** Each member weighs, in one place, whether the current in and the current out may be one (`weigh_exits`). They may if the switch that it came by had one sensor or none, or if the voltage outlasted it and the exit is of an earlier spell.
The announcement, its repeat and the answers to operators all use that.

**Test.** `a_last_voltage_sensor_that_fails_in_an_island_makes_no_second_fault_of_one_current`, in `crates/verify/tests/faults/dates.rs`. Random variations gave 48 wrong verdicts in 150 before, and none in 400 after.

**Cost.** The healthy section is a suspect, and still waits for a repair report, which the checker counts against Restore. On a grid with generation, a real second fault with the same records is only a suspect too.
