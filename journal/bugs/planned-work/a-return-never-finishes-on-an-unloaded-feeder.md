# A return never finished on an unloaded feeder

**Found by** a tester of the first version of shares, as a-return-never-finishes-on-an-unloaded-feeder. It left its second section dark, and blamed a held breaker that had darkened nothing.

**Cause.** The plan blamed any other hold on the normal way.

**Fix.** It waits only for the hold that the switch names. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_hold_that_darkened_nothing_keeps_no_return_from_finishing`. **Cost.** None.
