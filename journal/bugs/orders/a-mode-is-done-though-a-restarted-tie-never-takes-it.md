# `automation on` was done, though a restarted tie never took it

**Found by** a tester of clients' requests, on real processes.

**How it showed.** A tie restarted while its other feeder's breaker was dead. `automation on` was done with no caveat, and the tie still only advised.

**Cause.** A tie rightly takes no laxer setting until it has heard both its feeders. But it answered the order as done whenever it had nothing to latch.

**Fix.** A tie that is not on, and has never heard a feeder that is silent, names that controller. The answer is then "Outcome unknown". The checker takes that as a true reason only beside a tie that has restarted.

**Test.** `an_on_is_not_done_while_a_restarted_tie_cannot_hear_its_other_feeder`.

**Cost.** Such an order exits with 1, though the rest of the feeder is on.
