# A restart after an island hid a located fault

**Found by** a tester of the connectors.

**How it showed.** Generation held a feeder up after its trip. After a restart of the controller that had located the fault, `status` and SCADA showed neither a fault nor a suspect.

**Cause.** A start repeats its stored verdict at the first step. Only the members know how long the island lasted, so the current seemed to have ended before the outage, and the verdict was repeated as a suspect.
Once they had told, the fault counted as confirmed, so it was no suspect either. Nothing announced it again.

**Fix.** A verdict that a start has repeated as a suspect is announced as located once it meets every condition of a first announcement.

**Test.** `a_restart_repeats_the_verdict_on_a_fault_whose_outage_generation_put_off` in `crates/verify/tests/faults/restarts.rs`, on 20 seeds with and without a driver. The tester's case now shows `faulted`.

**Cost.** None. If no member remembers the island, the section is still only a suspect.
