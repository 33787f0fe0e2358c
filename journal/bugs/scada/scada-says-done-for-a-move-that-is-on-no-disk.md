# SCADA says done for a move that is on no disk

**Found by** a tester of disks: `scada-says-done-for-a-move-that-is-on-no-disk`. With a failing disk a master's open ended as done, and after a restart the log had no such move. 0.8.0 has it.

**Cause.** The controller answered "outcome unknown", and the gateway overruled it by the contacts whenever the log had failed. That was the fix of [an earlier bug](../stored-data/open-on-a-full-disk-ends-negative.md), and it broke Durable.

**Fix.** That fix is undone. The gateway goes by `Status::logged_position`, as `status` and a job's report do. A master can tell unknown from refused by the control's `_outcome` point.

**Test.** `an_interrupted_open_ends_as_done_only_once_it_is_logged_under_its_own_hold`. It replaces a test that demanded the false answer.

**Cost.** On a failing disk the switch still opens and is held, but the command ends as unknown, after 10 s.
