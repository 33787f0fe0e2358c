# A done isolate hid load that it had darkened

**Found by** a tester who checked clients' records, as a-done-isolate-hides-load-that-it-darkened. Another desk's `close` landed between the job's look and its `open`.

**Cause.** The job looked for a flag that was new since its last look, and the switch had it already.

**Fix.** The read-back names all that is dark behind the job's holds (rule 4). The load still goes dark, which is K15. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_job_is_blamed_only_for_line_that_its_own_holds_keep_dark`. **Cost.** None.
