# Two feeders that feed each other's load never return to normal

**Still open.** No load is lost, and `open` and `close` return them.

**Found.** By a tester of the core, on real processes.

**Cause.** Each tie books its load's normal supply while the other tie's load is still on it.

**Why it is left.** The fix for [normalize-never-returns](normalize-never-returns.md) has one tie open for two closes. Here two
ties have to open together, each on room that the other will free. If one then failed to open, the other's load would have no
supply but the allowance that it must give up. That needs a commit between two planners, which was designed no further. Opening
one tie with nothing booked would end the case, and could drop load for good.
