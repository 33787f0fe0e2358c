# The log named the giver of a failed close for a later one by hand

**Found.** By a tester of the core, on real processes.

**Cause.** A command's reason was dropped only when the switch moved or the gear refused it.

**Fix.** It is also dropped once the move is overdue, or the gear has taken it and nothing has happened.

**Tests.** `a_close_after_a_command_that_came_to_nothing_is_not_the_orders` in `node/src/log/moves.rs`.

**The other side.** A slow motor's own close was then logged as `other`, which a tester of the orders found. The two look the same, so the log now says that: `overdue`, with the
order and its giver. `a_close_that_lands_overdue_is_logged_as_that_with_its_order` took over that half of the first test.

**The testers' cases:** `late-close-is-logged-as-other`.
