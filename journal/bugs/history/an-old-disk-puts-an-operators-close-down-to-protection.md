# An old disk put an operator's close down to protection

Found by a tester of the operator's tools.

**Cause.** The first counted closes were taken for recloses, though the log ended in a lockout.

**Fix.** After a log that ends open, no counted close has a cause.

**Test.** `a_counted_close_after_a_log_that_ends_open_has_no_cause`.

**Cost.** A controller that dies in a dead time logs the reclose with no cause. After a log that ends closed, a close that followed an early lockout still passes for a reclose.
