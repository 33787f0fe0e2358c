# A page test outwaits its dead controller

**Found by** a whole run of the checks on a slow machine, where "a repair that no controller has taken is pending" failed in both browsers.

**Cause.** The test needs N4 dead, and kills it for 30 s. It waited for quiet in rounds of 6 s, which took 13 s at best. Each late update added a round, so N4 came back before the test had looked. The page then rightly showed the repair as done.

**Fix.** The test waits for the controllers' last line, which comes 4 s after the fault. Its kill and its assertions are the same, and the page is unchanged.
