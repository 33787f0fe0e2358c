# A restart beside an island cut a dead time short

**Found by** the tester who checks the clients' record, in 115 of 2,827 runs of the simulator with drivers. The breaker was in a dead time, and solar held the line up. A switch below the fault was opened, and its controller restarted. Another switch was then commanded open before lockout.

**Cause.** The opening cut the switch's supply side off from the solar, so the driver recorded it as what darkened that side. A running controller knows better from its key. The restarted one took the outage for final.

**Fix.** Where the grid has generation, an opening from before the controller's start ends no wait for a reclose, except at a breaker.

**Test.** The regression `a-restart-beside-an-island-waits-for-lockout`. Of 120 of the tester's stories, 9 failed before, and none does now.

**Cost.** After such a restart, the outage stands only once the longest dead time has passed.
