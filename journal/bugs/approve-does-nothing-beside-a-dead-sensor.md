# `approve` moved nothing beside a failed voltage sensor

**Found.** By a tester of these fixes, on real processes.

**Cause.** An approval covered no side whose sensor had failed, since that side's count may stand for any number of outages.

**Fix.** Until a switch has opened, its sound sensor speaks for both sides.

**Tests.** `a_switch_with_one_failed_voltage_sensor_opens_on_an_approval`.

**Not mended.** An open switch still makes no approved close into a side that it cannot read, and the approval is still
answered done.
