# A second fault has the breaker closed onto it for ever

**Found by** a tester of the Modbus driver, on a build between two landings: 17 closes in 7 s. 0.4.0 was right.

**Cause.** The driver had begun to keep dated records, and showed them as flags to an interlock that didn't read the dates yet. An old "out of" then cleared a new fault.
The two halves should have landed together.

**Fix and test.** The interlock compares ages: [a-flag-that-is-lost](a-flag-that-is-lost.md), and `an_older_current_out_of_a_section_does_not_clear_a_newer_one_into_it`.
