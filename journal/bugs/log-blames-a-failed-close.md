# The log named the giver of a failed close for a later one by hand

**Found.** By a tester of the core, on real processes.

**Cause.** A command's reason was dropped only when the switch moved or the gear refused it.

**Fix.** It is also dropped once the move is overdue, or the gear has taken it and nothing has happened.

**Tests.** `a_close_after_a_command_that_came_to_nothing_is_not_the_orders` in `node/src/log/moves.rs`.

**Cost.** A very slow motor's own close is logged as `other`, since the two look the same.
