# Restarts in an island let a tie feed line under a relay's own tag

**Found by** the tester who checks the clients' record, on real processes. A crew had set A1's own tag. The breaker tripped, solar held the line up, and both controllers restarted in that time. The tie then fed the line below A1.

**Cause and fix.** Those of [two restarts in an island](two-restarts-in-an-island-spare-the-line-behind-a-handle.md): the census turned A1 round, and it spared the side that it had fed.

**Test.** The regression `a-census-in-an-island-keeps-a-relays-tag`. The tester's scripts of both bugs, and of [a restart during an open](a-restart-during-an-open-in-an-island-loses-the-hold-above.md), each passed 3 runs of 3 on real processes, and failed on the build before.
