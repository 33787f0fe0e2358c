# The checker misses a patrol of a merged section

**Found by** the swarm: `bypass` 8100541.

**Cause.** The crew's report named one healthy part of a merged section, and the checker looked for it under another. The controller did right.

**Still open.** No fix was tried. [Its test](../../../known-issues/core/the-checker-misses-a-patrol-of-a-merged-section/about.txt) has the trace and a way to fix it.
