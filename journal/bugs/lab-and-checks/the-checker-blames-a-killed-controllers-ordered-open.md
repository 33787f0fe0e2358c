# The checker blames a killed controller's ordered open

**Found by** the swarm: `holds` 8100456, with `--skew-ms 100`.

**Cause.** The driver sent an operator's open just after its controller was killed. The rule for the ride-through doesn't count an `open` that a kill cut short. The controller did right.

**Fix.** A command is for an order if the checker has just matched it to one. That match already had the limits: the same switch and direction, behind a driver, and within 250 ms of the kill.
The rule for an open on advise only asks the same question, so it gains the same case.

**Test.** `a_driver_may_send_the_open_that_its_controller_handed_over_before_a_kill`. It still breaks 1 ms later, with no driver, and for another order or another switch's. The shrunk run is a regression of this name.

**Cost.** None.
