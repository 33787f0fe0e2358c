# A close of the held switch let another branch be fed

**Found by** the fixer of [the bug before it](a-close-of-the-held-switch-hands-over-the-rest.md).

**How it showed.** An operator fed part of a held line behind a cut link, and then closed the held switch. An open switch on another branch closed by itself.

**Cause.** That switch called the roll only of its own branch.

**Fix.** If the line above has been live when its roll call begins, it also calls round. That call goes both ways through every switch whose sides went dark together, so it ends at the switch that began the outage.
An open switch keeps its latched mark of a fed part through the next live spell, and denies the call. The caller is then left to an operator.
Only the caller's own side is barred meanwhile, so a dead controller blocks no other restoration.

**Tests.** `a_close_of_the_held_switch_lets_no_switch_on_another_branch_feed_the_rest`, which failed before, and `another_branch_comes_back_once_it_hears_that_no_part_was_fed`.

**Cost.** Such a switch waits for a round trip to the furthest tie of the whole line, and for any dead controller on that way. A status takes one more byte.

**What is left.** The mark ends with the line's next outage. If the link is cut until then, the call can be answered. That has not been played.
