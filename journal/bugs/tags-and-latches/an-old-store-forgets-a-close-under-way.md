# An old store forgets a close that is under way

**Found by** the swarm: `stores` 928.

**Cause.** The neighbours hand a close that is not yet overdue back only to new latches, and an old store doesn't look new. The seed showed only a hold that the driver set again by itself. An `open` in the same gap is confirmed, and then undone by the close.

**Still open.** No fix was tried. [Its test](../../../known-issues/provisioning/an-old-store-forgets-a-close-under-way/about.txt) has the trace and a way to fix it.
