# A return was done with its section dark, below a silent switch

**Found by** `scripts/days_of_jobs.py`, in one of 204 days. A switch further up had opened for a transfer just after its controller died. The `return` had no step to give, and said "Done" beside a read-back that showed the section dark.

**Cause.** A silent switch is taken to stand as last known. The sensors were asked only about sections that the job itself had fed.

**Fix.** They must bear out every section of the job. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_is_not_done_while_its_section_shows_no_voltage_though_the_switches_seem_to_feed_it`. **Cost.** None.
