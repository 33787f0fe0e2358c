# Dropped cold load never came back

**Found by** a tester of planned work, as dropped-cold-load-never-comes-back. Each `return` tried one close for all of it, and held line never warms.

**Cause.** The sheet knew nothing of cold load.

**Fix.** It holds the line where it stops fitting, for the next `return` (rule 5). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `dropped_load_that_does_not_fit_cold_comes_back_in_parts`. **Cost.** The job must be given once for each part.
