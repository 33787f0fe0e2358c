# A return fed load that a shutoff had dropped at a tie

**Found by** a tester of the first version of shares, as a-return-feeds-load-that-a-shutoff-dropped-at-a-tie. A plain `close` had fed one section of it, and another crew's `return` fed the rest.

**Cause.** The plan looked for the hold behind a switch's bar only on the normal way.

**Fix.** The switch tells whose hold darkened its line, and its store keeps that name. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `nor_does_it_if_the_shutoff_dropped_that_load_at_a_tie_and_controllers_have_restarted`. **Cost.** A name in each status.
