# A queued reset wipes a breaker's new fault

**Found by** [aimed runs at the quicker driver](../../trying-to-break-the-quicker-driver.md). A breaker's voltage sensor on its line side was dead. One fault was isolated, and a second struck the first section in the dark. The breaker closed, tripped, and closed again, which breaks No close onto a fault.

**Cause.** With quick switches, the breaker's close sets off before the first fault's record is reset. The driver takes no command during an event, so that reset waits in the port until the close and the trip have been played.
A reset names the side's count of voltage changes, and a dead sensor's count stands still. So it wiped the new record, and the controller took its close for one that the mechanism had ignored.
The driver had a guard against that, but only for a switch with no voltage on either side. A breaker's bus stays live.

0.8.0 has it too. Telling events sooner made it five to ten times as common.

| runs that close twice | 0.8.0 | with events told sooner | and the fix |
| --- | --- | --- | --- |
| The regression, of 40 seeds | 5 | 24 | 0 |
| The same with `relay_lines` ordinary, of 100 | 10 | 19 | 0 |
| Real processes on the Modbus bench, with switches of 35 ms, of 12 | 0 | 3 | not run |

Switches of 400 ms never showed it.

**Fix.** The guard holds wherever one side reads dead. That alone left 8 of 100 behind a slow relay, since the guard lasted 40 ms from the telling. It now lasts until 40 ms after the driver first takes commands again.

**Tests.** The regression `a-queued-reset-wipes-a-breakers-new-fault`, and `a_reset_that_waits_long_behind_a_slow_relay_wipes_no_newer_fault`.
