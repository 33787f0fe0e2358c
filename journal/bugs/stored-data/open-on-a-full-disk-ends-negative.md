# SCADA's open on a full disk was carried out, and terminated as negative

**Found by** a tester of the clients. The switch was open and held in 0.4 s, and the termination was negative after 10 s.

**Cause.** After "outcome unknown" the gateway waited for the position to be in the log, where it never came.

**Fix.** If the controller says that its log has failed, the contacts and the hold decide. The standard has two outcomes, and a negative one tells a master that the line is still live.
The controller still doesn't acknowledge the move, and the position stays invalid.

**Test.** `an_open_that_a_full_disk_cannot_log_ends_as_done_once_the_switch_rests_under_a_hold`.

**Cost.** A positive termination no longer proves that the move is in the log. The hold is kept by the switchgear.

**Undone since,** with its test, because [it broke Durable](../scada/scada-says-done-for-a-move-that-is-on-no-disk.md).
