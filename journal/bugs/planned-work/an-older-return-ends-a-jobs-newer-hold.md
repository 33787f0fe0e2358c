# An older return ended a job's newer hold

**Found by** a tester of planned work, as an-older-return-ends-a-jobs-newer-hold, and as an-older-return-ends-a-done-isolates-hold by a tester who checked clients' records. A `return` that was asked during another job's transfer ended the hold which that job then set.

**Cause.** Every step was dated from the start of its job.

**Fix.** A hold or a tag dates from its own step (rule 3). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_hold_that_a_job_sets_is_newer_than_an_order_from_before_that_step`. **Cost.** None.
