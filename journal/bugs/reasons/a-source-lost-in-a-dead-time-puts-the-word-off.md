# A source that was lost in a dead time put the first word off

**Found by** the swarm: `solar --skew-ms 100` 213. A breaker tripped, and reclosed onto a source that had gone off. A section had no refusal after 6 s.

**Cause.** The source's loss was the first origin to be heard, so the ride-through was added to the wait.

**Fix.** No ride-through is added once the section knows that protection began its outage.

**Test.** The regression of this name, which failed on 20 of 20 network seeds.

**Cost.** None seen.
