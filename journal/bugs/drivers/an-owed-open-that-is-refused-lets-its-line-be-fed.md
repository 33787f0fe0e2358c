# An owed open that was refused let its line be fed

**Found by** a tester of the newest fixes, on real processes. A close passed a person's open and landed on a fault, and the relay refused the owed open. The controllers closed the breaker, and fed the line behind the held switch.

**Cause.** The hold blocked the section beyond. But the switch holds that section's key, and what a holder draws leaves out its own hold. So the block stopped a tie, and never reached the breaker.

**Fix.** While the open is owed, the switch adds its hold to what it draws (`own_blocks`).

**Test.** `an_owed_open_that_is_refused_after_a_lockout_keeps_its_line_dark` on the bench.

**Cost.** The dark line above waits until the switch has opened, or for an operator's `close` or `release`.
