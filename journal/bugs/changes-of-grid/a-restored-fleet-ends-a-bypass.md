# A restored fleet ended a bypass

**Found by** a tester of the administrator's tools, on real processes. 0.6.0 has it too.

**How it showed.** A switch was bypassed after a backup of `fleet` and the grid file. Both were restored and pushed with `--revision`. The switch was in service again, with none of the checks of `unbypass`.

**Cause.** `provision` looked for bypasses only in the copy's own last grid.

**Fix.** With `--revision` it asks the controllers. It writes nothing if the copy knows a switch which all of its neighbours that run another copy's folder are without.

**Test.** `an_old_copy_of_the_fleet_ends_no_bypass`.

**Cost.** Every `--revision` now waits for the controllers' status. A switch that the lost copy removed, or that moves to other neighbours in the same push, takes two pushes. If none of its neighbours answers, the bypass still ends.
