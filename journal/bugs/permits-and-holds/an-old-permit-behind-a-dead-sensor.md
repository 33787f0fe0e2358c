# An old permit behind a dead voltage sensor

**Found by** the model check, and listed as a limit. A sensor dies unreported in an outage, and its controller is down while the section comes live and a handle darkens it again.
The other members restart. The controller comes back with its count unmoved, takes its old permit for the present outage's, and the section is fed behind the handle.

**First fix.** A controller that starts keeps only permits for an outage that its own switch has latched. Any other it had only heard of, and whoever earned it says so again.
That ends the case for a switch that stood open all along, such as a tie.

**Second fix.** A switch that latched the old outage earns the permit again from its own latch, and only its neighbours can know better. Refusing every permit after a restart would lose each restoration
whose controllers restart at the trip. So the members of a live section now agree on a **tally** of its voltage changes, modulo 15, which each keeps in its memo. A member whose tally is behind gives no permit.
If it started in that state, its sensor counts as failed, which also voids its fault record. A closed switch has one voltage, so that goes for its other sensor too.

**Left.** A member that has no tally, through new latches or a failed sensor of its own, can't tell. Nor can anyone after eight missed spells. [The limits](../../../docs/what-holds.md#assumptions) say so.

**Tests.** The regressions `a-tie-s-old-permit-behind-a-dead-sensor`, `an-old-permit-beside-a-dead-controller` and `an-old-permit-from-a-switch-that-carried-the-fault`.
Of 1,500 random runs of this shape, 112 broke Holds and 106 Right verdicts before. Now none does.

**Cost.** If the only switch that earned a permit has a failed sensor, and all the members restart, the section needs a `close`: 2 runs in 5,000 of `switchgear`. The tally takes four bits from the memo's
permits, so a restart keeps those of four outages where it kept seven. A status is two bytes longer.
