# A relay's restart has a healthy section located

**Found by** a tester on bench relays. A fault struck while the relay above it was restarting. The healthy section above was confirmed as faulted.

**Cause.** After a gap, an unlit indicator was taken as proof that no current had passed, even when the counters showed that the relay had been down.

**Fix.** If the counters have been reset or have missed a change of voltage, a switch that didn't stand open doubts both ways, as new latches do.

**Not taken.** A doubt after every long gap. A relay that counted the fall was running then, and each reboot of a computer in an outage would have needed a crew's report.

**Test.** `an_unlit_indicator_clears_nothing_if_the_counters_show_that_the_relay_was_down`.

**Cost.** The dark sections beside such a switch are in doubt until they are reported repaired.
