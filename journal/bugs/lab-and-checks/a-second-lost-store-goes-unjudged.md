# The checker misses a second lost store

**Found by** the swarm: `stores` 371 and 483. A refusal named a hold that the switch had latched again, and the checker knew of no such hold.

**Cause.** A store was replaced twice before its controller was ready, with a `release` between. The checker dated the loss by the first, so it neither judged nor counted the hold that came back.

**Fix.** Each replacement is a loss of its own.

**Test.** `a_hold_that_was_lifted_between_two_losses_in_one_start_is_judged_when_it_comes_back`. **Cost.** None.
