# Repaired line stayed dark for good after a bypass

**Found by** a tester of storms, as `repaired-line-stays-dark-for-good-after-a-bypass`. A dispatcher follows the manual for a fault beside a dead controller. Each order is done, and the line stays dark whatever comes after. It showed 5 times of 5.

**Cause.** The merged section's members compared tallies that had counted two sections. One half had had an earlier outage, so a member of the other took itself to have missed a live spell, and heeded no repair.

**Fix.** A dark section's tally begins afresh with a new boundary. To drop the tally was not enough: nobody could then vouch for an answer, and the line beyond was left to an operator.

**Cost.** By reading, a member with a dead sensor loses this one proof that it missed a spell before the change. We aimed 310 stories at that, and none broke a promise. A section that is changed in the dark is also tagged.

**Test.** The case is in `crates/verify/regressions/`.
