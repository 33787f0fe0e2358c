# A suspect that was ruled out was told as cleared

**Found by** seed 183 of the `bypass` swarm, when that was first played behind a driver.

**How it showed.** A dark section's boundary changed, so it became a suspect. Once the switch that had fed it was back and vouched for it, it was told as `cleared`, with no repair. That broke Right verdicts.

**Cause.** Naming a suspect sets the same latch as a verdict, and the end of that latch was always told as a repair.

**Fix.** The latch ends with the inherited fault, if that is ruled out and the switch has no record of its own.

**Test.** The regression `a-suspect-that-is-ruled-out-is-told-as-cleared`.

**Cost.** None.
