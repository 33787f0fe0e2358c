# A restarted tie picked up the load that it had given up

**Found.** By a tester of the record, on real processes. The tie put 1,500 kW back on a breaker rated 700.

**Cause.** The measure of that load was only in the tie's memory.

**Fix.** The members of both its sections keep a copy, age it by their own clocks and hand it back to a new life. A close needs
their word anyway, so it can't outrun the copy. The disk would not do: it can be lost, and can't tell how long the tie was down.

**Test.** `a_tie_that_restarts_still_knows_what_it_gave_up` in `verify/tests/capacity/relief.rs`.

**Cost.** Two more optional fields in a letter. If the members restart too, the 15 minutes may start again.

**Left.** If the tie and all those members restart together, the load is still picked up once more, and given up again.
