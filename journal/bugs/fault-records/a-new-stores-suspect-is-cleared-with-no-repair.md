# A new store's suspect is cleared with no repair

**Found by** the swarm: `stores` 8100872.

**Cause.** The suspect that stands for a lost record is latched as a verdict is. When the source comes back through the closed breaker, the latch ends with a `cleared`.

**Still open.** No fix was tried. [Its test](../../../known-issues/provisioning/a-new-stores-suspect-is-cleared-with-no-repair/about.txt) has the trace and a way to fix it.
