# A close that a handle followed was refused and not logged

**Found by** a tester of the operator's tools, on real processes. A handle was pulled 20 ms after an ordered close had landed. The order was refused as `held_open`, and neither move was logged. 0.6.0 has it too.

**Cause.** The driver told of both moves as one event, with the switch open before and after. The controller took a handle for one that had stopped the close, unless an interruption was latched. It ignored the count of voltage changes on the fed side.

**Fix.** If the supply has stood and the fed side's voltage has changed, the close landed, since the switch trapped that side's key (`Stroke::follow`). The order is done, and both moves are logged. If that side's sensor has failed, the outcome is unknown, as it already was on a dead switch.

**Test.** `a_close_that_a_handle_follows_at_once_is_done_and_logged` on the bench. The simulator's relay didn't show it, with the handle 1 to 20 ms after the close.

**Cost.** None. No format has changed.
