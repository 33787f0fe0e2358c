# A supply that tripped as a blind switch opened was located

**Found by** varying the test of a mutant, in the simulator behind a driver. A blind switch with a dead voltage sensor on its load side was opening, and a fault beyond it tripped the breaker just before the contacts parted.
The breaker located its own healthy section. With a log that took a trip in the last few milliseconds, and with none, one in the last 150.

**Cause.** The driver saw one side fall with the opening, and took that for the side which the switch had fed. The controller then dropped its doubt that current had left that side.

**Fix.** The key that the switch trapped shows which side was its supply. An interruption that says otherwise takes back no doubt.

**Test.** `a_supply_that_trips_as_a_blind_switch_opens_is_not_taken_for_the_side_that_it_fed`, in `crates/verify/tests/faults/blind.rs`.

**Cost.** Both sections are in doubt.
