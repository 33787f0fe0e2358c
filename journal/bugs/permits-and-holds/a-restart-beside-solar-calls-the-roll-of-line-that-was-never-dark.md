# A restart beside solar called the roll of line that was never dark

**Found by** a tester of the roll call round the line, on real processes. A spur's switch was opened while solar held the spur up, and later restarted. Its release waited for a dead controller three sections away, on live line.

**Cause.** A regression. The driver records no interruption for an opening into an island, and the restart lost the controller's own. So the switch took itself to be inside a larger outage.

**Fix.** It saves with its marks that its own opening began the outage. An older interruption in the driver still comes first, so after an earlier loss of supply it calls round as before.

**Test.** The regression `a-restart-after-an-island-calls-no-roll-round`.

**Cost.** A spare bit for each side in the driver's word of marks.
