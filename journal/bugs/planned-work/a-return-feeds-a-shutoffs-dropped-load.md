# A return fed load that a safety shutoff had dropped

**Found by** a reading of the manual, and listed as K4. Dropped load has no tag, so another crew's `return` closed a tie into it.

**Cause.** The plan passed over holds beside tagged line, and the shutoff's were such.

**Fix.** A job's close passes no other switch's bar (rule 2). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `load_that_a_shutoff_dropped_stays_dark_through_other_crews_returns`. **Cost.** That crew's section stays dark until the shutoff ends.
