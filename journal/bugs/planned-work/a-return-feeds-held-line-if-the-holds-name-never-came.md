# A return feeds held line if the hold's name never came

**Found by** a tester of planned work: `a-return-feeds-held-line-if-the-holds-name-never-came`. A feeder ran on a tie, and a hold on the other feeder darkened it. A plain `close` fed part of that line, and a `return` fed more. 0.8.0 has it.

**Cause.** The hold's name did not pass a dead controller, so only the plan checked. It looked at the feeder's own way and its ties, and not beyond a closed tie.

**Fix.** With no name, the plan also waits for each hold on the normal way to the far end of a closed tie.

**Test.** `a_switch_that_has_not_heard_whose_hold_darkened_its_line_waits_for_one_beyond_a_closed_tie`.

**Cost.** With no name, such a hold stops a `return` even if it darkened nothing.

**Not covered.** A hold that is two ties away, or beyond a tie that has since been opened and is not held.
