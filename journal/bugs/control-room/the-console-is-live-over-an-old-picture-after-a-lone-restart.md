# The console was live over an old picture after a lone restart

**Found by** a tester of the control room.

**How it showed.** A controller with no running neighbour restarted, and closed on an order. The console said Live, and drew its line as dark for 4.5 s.

**Cause.** A restart forgets the watchers, and only a neighbour that has kept running tells of it. So it was also for a whole feeder that restarted at once.

**Fix.** The console sorts the controllers into groups that working links join, and sees that one of each is asked every 1.2 s at most. If only some of a group restart, a neighbour gives notice. If all do, the one that is asked shows it, and its links lead to the rest.

**Turned down.** Keeping the watchers on the controller's disk, which fails when that is lost.

**Test.** `a_restart_that_no_neighbour_can_tell_of_is_found_within_a_moment`. The tester's script now passes.

**Cost.** One or two polls a second for each group with too few controllers for the roll call to do that. `watch` still finds such a restart only at its roll call.
