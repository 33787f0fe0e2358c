# An old permit is believed (U14)

**Found by** the model check, and reproduced in `sim`. A voltage sensor dies unnoticed in an outage with a permit, and its controller is away for the whole live spell that follows. The next
outage is a hold's, and the neighbours restart in it. They took the old permit for this outage's, and the tie fed the held line.

**Cause.** Counts are lined up afresh after a restart, so nothing showed that one member's had stood still.

**Fix.** Two rules. A permit can reach a section only through the switch that last fed it, so that switch takes no member's word for one. And a closed switch has one voltage: if only one of its sensors
has counted a live spell since both fell, the other has failed, and its permits are void.

**Tests.** The regressions `an-old-permit-at-a-tie`, `an-old-permit-at-a-closed-switch` and `an-old-permit-at-a-frozen-switch`.

**Left.** A switch that has lost both its sensors that way still believes itself, and acts on that if the controller above it is dead: `known-issues/core/an-old-permit-beside-a-dead-controller`.
It reads just what it would if the first outage had never ended. Its neighbour could tell if it latched how their counts line up. That was not tried.

**Cost.** A switch that was joined in the dark after its other side had come and gone, and then restarts, reports a sound sensor as failed until it reads live.
