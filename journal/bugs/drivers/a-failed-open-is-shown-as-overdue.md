# An open that had failed was shown as overdue

**Found by** `a_tie_that_has_jammed_in_a_blink_asks_for_no_other`, when longer messages moved its timing. It was the known issue `a-jammed-tie-lengthens-the-blink`, whose cause we had looked for in the planner.
A tie jams in a blink, and the section beside it is given up and stays dark for over 5 s. That broke Relieve on 2 of 100 seeds of the test, and 7 of 45 of the known issue, in 0.8.0.

**Cause.** The driver shows the contacts as travelling until the end of a failed move is saved. In that moment it had no move of its own, so it took them for contacts that nobody had told to move, and showed those as overdue.

**Fix.** Only contacts that the relay shows in neither position are overdue in that way. No seed of either breaks Relieve, and it costs nothing.

**Test.** `a_move_that_failed_is_not_shown_as_overdue_while_its_end_is_being_saved` in `crates/driver/src/watch/tests.rs`.
