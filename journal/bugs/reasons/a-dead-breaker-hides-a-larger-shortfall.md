# A dead breaker hid a larger shortfall

**Found by** the swarm: `sensors --skew-ms 100` 422. A section was told as 100 kW short at a breaker, though it was 300 kW short at the source.

**Cause.** The source's other breaker died before this one had heard its draw, so the view counted that feeder as empty.

**Fix.** A shortfall has no figure if its source has a capacity and a silence keeps the offer of room away.

**Test.** The regression of this name, which failed on 20 of 20 network seeds.

**Cost.** Such a refusal has no figure even where the old one was right.
