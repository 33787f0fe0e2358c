# A return was refused though some of its orders were done

**Found by** `audit.work`, in 3 of 42 rounds. Its first step was an `untag`, which one controller refused and three did. It said that nothing had changed.

**Cause.** Only the step's first failure was read.

**Fix.** A job is refused only if every order that it gave was (rule 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_step_that_some_controllers_did_has_changed_something`. **Cost.** Such a job is NOT DONE.
