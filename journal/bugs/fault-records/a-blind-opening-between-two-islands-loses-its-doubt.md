# A blind opening between two islands lost its doubt

**Found by** a tester of the newest fixes, on real processes.

**How it showed.** A switch with a failed fault sensor opened after a trip, while generation held both its sides up. After its `release`, a tie closed onto the fault. 0.6.0 kept that line dark.

**Cause.** [Our own fix](a-blind-switch-that-opens-just-before-an-outage-strands-its-section.md) drops a doubt if the switch above has no record. But an island's voltage ends that switch's record, so the lack of one proved nothing.

**Fix.** That doubt is dropped only where there is no generation.

**Test.** `a_blind_switch_that_opens_between_two_islands_keeps_its_doubt_when_they_fall` in `crates/verify/tests/faults/blind.rs`.

**Cost.** Beside generation the earlier bug stays: with no fault, such a section waits for a repair report.
