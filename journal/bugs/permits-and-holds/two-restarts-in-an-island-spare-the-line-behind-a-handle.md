# Two restarts in an island spared the line behind a handle

**Found by** the tester who checks the clients' record, on real processes. A crew pulled the breaker's handle, solar held the line up, and two controllers restarted in that time. Once A1 was opened too, the tie fed the section behind it.

**Cause.** An island has no source, so its census can turn a switch round. A1 then took the island's voltage for supply, and spared the side that it had fed.

**Fix.** Where the grid has generation, a switch that a census turns against its marks or its normal direction spares nothing until that voltage has lasted 2.5 s.

**Test.** `a_census_in_an_island_spares_none_of_it`.

**Cost.** A switch with no marks that is fed backwards bars both its sides, if the line goes dark within 2.5 s of its census.

**Now a second guard,** for a switch that has had no key since before the island, behind a rule that [lets no such census turn the switch](a-switch-that-turns-in-an-island-and-falls-silent-loses-the-hold.md).
