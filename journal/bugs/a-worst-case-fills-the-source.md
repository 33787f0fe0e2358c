# A worst case fills a source

**Still open**, with swarm `holds` 1434 and 1560. No fix was tried.

**Found.** By the study of safety, in the simulator.

**Cause.** Switches that restart beside a dead one have lost its entry in the ledger. It may be only frozen, with an allowance
for all that lies beyond it, so they book that much. On a source with a capacity nothing else then fits.

**What would end it.** The sections beyond the dead switch are live from another feeder, whose switch traps their key, so the
dead one can't be feeding them. But only the view shows that, and no close may depend on a view. The ledger would have to be
kept through a restart, or the far side's holder would have to vouch round the dead switch.
