# A new computer took a breaker of its source for a witness

**Found by** reading the six falls of a version in 1,500 seeds of `stores`, which had all been put down to [an open bug](../../../crates/verify/regressions/a-new-computer-starts-its-versions-again/scenario.json). Two were not that.

**How it showed.** A breaker got a new computer while its feeder's other controllers were down or cut off. It showed version 2 after version 6.

**Cause.** [A new computer takes no version until it has met a neighbour](a-new-computer-shows-an-old-version.md). Another feeder's breaker on a source with a capacity is a neighbour, but holds no record of this switch.

**Fix.** Only a neighbour whose domain has the switch counts.

**Test.** The regression of this name. It failed on 7 of 20 other network seeds, and now passes them.

**Cost.** Such a breaker shows itself as unknown until a controller of its own domain runs, as any other new computer does.
