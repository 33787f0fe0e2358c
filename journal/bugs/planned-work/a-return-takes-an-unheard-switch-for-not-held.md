# A return took an unheard switch for one that was not held

**Found by** a tester of planned work, as a-return-takes-an-unheard-switch-for-not-held. A held switch's controller froze for 2.6 s, and a `return` fed its line from a tie.

**Cause.** The survey filled in a silent switch's position, and not its hold.

**Fix.** The interlock, and not the survey, keeps a job off held line (rule 2). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_hold_whose_controller_misses_the_survey_keeps_its_line_dark`. **Cost.** None.
