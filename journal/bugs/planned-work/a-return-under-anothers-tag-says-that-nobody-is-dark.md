# A return under another's tag said that nobody was left dark

**Found by** a tester of the first version of shares. The load that its job had dropped was dark.

**Cause.** Only the line behind sections with no tag was counted.

**Fix.** All its sections count. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_that_leaves_anothers_tag_names_the_load_that_stays_dark`. **Cost.** None.
