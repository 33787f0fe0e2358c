# The checker blames a killed controller's ordered open

**Found by** the swarm: `holds` 8100456, with `--skew-ms 100`.

**Cause.** The driver sent an operator's open just after its controller was killed. The rule for the ride-through doesn't count an `open` that a kill cut short. The controller did right.

**Still open.** No fix was tried. [Its test](../../../known-issues/core/the-checker-blames-a-killed-controllers-ordered-open/about.txt) has the trace and a way to fix it.
