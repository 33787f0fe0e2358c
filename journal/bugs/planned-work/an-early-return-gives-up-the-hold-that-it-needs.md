# An early return gave up the hold that it needed

**Found by** a tester of the first version of shares, as an-early-return-gives-up-the-hold-that-it-needs. It was given while the supply was out and automation was off, and no later one could energize the section.

**Cause.** A hold that had darkened nothing was ended whenever its switch had no supply, and a job closes only what it holds.

**Fix.** It is ended only if the job can then close a tie. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_before_the_supply_is_back_keeps_the_hold_that_it_will_need`. **Cost.** None.
