# A switch with no key held its supply side

**Found by** the regression `a-hold-is-named-for-its-supply-side`, which failed on 3 to 10% of network seeds. W4 was opened after a trip, and the section above it stayed dark for W4's hold.

**Cause.** On that harsh network, W4's first census had not ended by the fault. Its relay gave no direction of load either. So it couldn't tell which side it had fed, and its hold bound both.

**Fix.** Where load gives no direction, the fault current that ended with the voltage does. Generation feeds none.

**Test.** The regression `a-switch-with-no-key-spares-the-side-that-fault-current-left` is that case from a seed that failed. Of the seeds from 240 to 340, three failed before. None to 400 does now.

**Cost.** None known.
