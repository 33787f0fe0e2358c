# A done return left its dropped load dark

**Found by** a tester of planned work, as a-done-return-leaves-its-dropped-load-dark. Load that had been on a tie no longer fitted, and the answer said that nobody was left dark.

**Cause.** Only a failed close of a normal feed was told.

**Fix.** The job is not done, and names that load (rule 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_that_has_no_room_for_load_that_it_dropped_is_not_done`. **Cost.** None.
