# A restarted tie picked up the load that it had given up

**Found.** By a tester of the record, on real processes. The tie put 1,500 kW back on a breaker rated 700.

**Cause.** The measure of that load was only in the tie's memory.

**Tried, and still open.** The members of both its sections keep a copy, age it by their own clocks and hand it back to a new life.
That mends it, unless they all restart together. But with it the regression `a-hold-is-named-for-its-supply-side` fails on seed 262.
That case has no `load` event, and fails on 1 seed in 20 without the change too: a switch that was held open in the dark goes on
blocking its supply side. That has to be mended first.
