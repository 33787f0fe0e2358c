# Two done returns left a tie held

**Found by** a tester of planned work, as two-done-returns-leave-a-tie-held. The tie stayed held for good, and the next fault was not fed round.

**Cause.** A hold beside dark line was only a note, and the later job did not look at that tie.

**Fix.** A job is not done while it has a share (rules 1 and 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `no_hold_is_left_once_every_return_is_done`. **Cost.** None.
