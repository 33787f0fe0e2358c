# A return ended a hold whose open was not logged

**Found by** a tester of planned work, as a-return-ends-a-hold-whose-open-was-not-logged. An `open` was done on a full disk, the controller restarted, and a `return` closed that switch.

**Cause.** A log with no other `open` was taken for proof that there was none.

**Fix.** The driver's store keeps whom a hold is for (rule 1). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_hold_whose_open_was_never_logged_outlasts_a_return`. **Cost.** Such an `open` waits for the store.
