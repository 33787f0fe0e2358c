# A denied ask was repeated for 5 s

**Found.** By a tester of the core, on real processes. A tie asked some 30 times before it planned again.

**Cause.** A denial was ignored if the plan's estimate would have fitted, though the closer was asking for the island's real
draw and no cut was coming.

**Fix.** Once the cuts have opened, a denial is weighed against the real draw. A plan also ends only on the ledger's answer, and
no longer on news of room: rivals' bookings made that dip for a moment, and each dip cut the island again.

**Tests.** The regression of this name.

**Cost.** The study of capacity measured no change in load on time, within its noise.
