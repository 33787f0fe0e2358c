# A dead voltage sensor dates a current by old word

**Found by** the swarm behind the Modbus driver, and on small grids in `sim`. A tie located the healthy section beside it. A recloser dropped its record of a second, nearer fault, and closed onto it.

**Cause.** A side with a dead sensor has no count of its own, and takes its neighbours'. Two drivers may tell one shot `skew_ms` and two polls apart. If this one was first, its controller compared the new current
with the neighbours' word of the outage before.

**Fix.** If the side that a current may have gone into counted nothing, and the other did, the driver tells it `skew_ms` and 100 ms later.

**Tests.** The regressions `skew-a-ties-dead-sensor-locates-too-soon` and `skew-a-reclosers-dead-sensor-hides-a-nearer-fault`. They broke on 3 and 20 seeds of 20, and now on none of 30.

**Left.** This is a wait, and no proof: a neighbour's stalled poll, or a slow or lost datagram, can still outlast it. With both sensors dead the wait made wrong verdicts more common, so it is not applied.
On 1,000 seeds of the swarm's `sensors` it changed nothing beyond chance.

**Cost.** 200 ms for each shot, at such a switch only. Waiting for a dead supply side too made a refusal 10 ms late, and gained nothing.
