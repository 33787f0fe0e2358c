# A switch with a failed sensor ruled out a loan, and located a healthy section

**Found by** one of 45,000 walks of the model: `walk --grid junction --seed 1690 --seeds 1`. A1 is frozen, and the tie below it closes on a loan. A fault beyond the tie trips the breaker.
A1's handle is pulled, and its sensor on the supply side fails. It wakes, and locates the fault in its own section, until the tie's report comes. That broke Right verdicts. The rule is as old as 0.8.0.

**Cause.** A1 rules out a loan if every status from above is of the present outage. The failed sensor had counted no fall, so statuses from before the loan passed for current.

**Fix.** They don't count while a failed sensor's stand-in still shows the supply as live.

**Cost.** Such a switch waits for word from above, or for the reports of all its members.

**Test.** `a_switch_that_wakes_with_no_sensor_on_its_supply_does_not_locate_a_fault_beyond_the_borrower` in `crates/interlock/tests/rules/loans.rs`.
