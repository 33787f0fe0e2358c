# An isolate in a blink stranded the load beyond

**Found by** a tester of planned work, as an-isolate-in-a-blink-strands-the-load-beyond. It held the switch that had last fed that load, needed no `--drop`, and said "Done".

**Cause.** Only load with supply at the moment of the look was counted.

**Fix.** Dark line that could come back counts as load (rule 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `an_isolate_in_a_dead_time_strands_no_load`. **Cost.** Such a job is refused until the load is back, or needs `--drop`.
