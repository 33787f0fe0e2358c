# A blind switch that opened just before an outage stranded its section

**Found by** a tester of the newest fixes, on real processes. An operator opened a switch whose fault sensor had failed, and the breaker just after it. With no fault, the section beyond waited for a repair report.

**Cause.** [An earlier fix](a-healthy-section-is-located-beside-a-blind-switch.md) raises a doubt if the supply goes just after a blind opening. The switch above could clear a doubt only if both sides had fallen together.

**Fix.** An open switch drops its doubts if they all came with the fall of its supply, and the member that fed that has no record at all (`has_opened_on_clean_supply`).
That member says so with a new report, `FedWithNoRecord`, in wire format 6.

**Wrong guess.** Taking `FedCleanly` for that word closed a tie onto a fault. A breaker says it too once it has set aside a current that ended before the outage, and the blind opening may be what ended that.

**Test.** `a_blind_switch_that_opens_just_before_an_outage_with_no_fault_closes_again`, in `crates/verify/tests/faults/blind.rs`.

**Left.** The doubt stands [beside generation](a-blind-opening-between-two-islands-loses-its-doubt.md), if the switch above is blind too, or if the controller restarts before it has that word.
