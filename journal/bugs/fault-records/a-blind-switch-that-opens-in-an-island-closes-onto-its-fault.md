# A blind switch that opened in an island closed onto its fault

**Found by** a tester of the controller's newest changes. A fault beyond a blind switch tripped the breaker, and solar held the feeder up. The switch was opened in that time, and its `release` closed it onto the fault.

**Cause.** The recorder kept a blind opening's doubt only if the supply side went dark within 200 ms. It took the island for a supply that had stood.

**Fix.** A blind opening records a current that may have been missed into the side that it darkens, if the other side's own sensor showed a sag until then. Where the relay shows no sags, it does so if the other side falls within 2 s.
The darkened side's own sag is not used, since any voltage that dies away may show as one.

**Test.** `a_blind_switch_that_cuts_a_fault_off_from_an_island_does_not_close_onto_it`, in `crates/verify/tests/faults/blind.rs`, failed before.

**Cost.** Behind a relay that shows no sags, an outage within 2 s of a blind switch's opening can leave the line beyond it waiting for a repair report.

**Left.** With no sags, the doubt needs the island's fall. A driver that restarts before that, or a reclose onto the island, still loses it, and a release before the fall is not stopped.
