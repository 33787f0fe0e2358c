# An open that met a reclose showed a closed switch as open

**Found by** a tester of the connectors.

**How it showed.** An `open` reached a relay just after its reclose. The closed switch was told as open for its whole `operate_ms`, and the log had neither move.

**Cause.** The driver shows the contacts as travelling from the command on. The controller saw open, travelling and open, and no trip was counted.

**Fix.** The driver puts the position in doubt once the contacts have closed under a move that is not over. The controller logs the reclose and the ordered opening
if a dead time is followed by an open switch with a new interruption by command. The reclose is marked as not timed, and the order's answer waits for both lines.

**Tests.** `an_open_that_meets_a_reclose_leaves_the_position_in_doubt_and_then_shows_the_reclose` in the driver, `a_reclose_that_an_open_undid_is_a_pair_of_moves_and_a_lockout_is_none` in the keeper,
and `a_reclose_that_no_reading_showed_is_logged_before_the_ordered_open_that_undid_it` in the node. The tester's case now has all four lines.

**Cost.** Two more lines to sync before that answer.

**Not covered.** If the open darkens nothing that a sensor shows, as with no supply, there is no interruption. The position is then told as unknown, but the two moves are not logged.
