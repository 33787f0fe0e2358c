# The feeding of held line was advised after a computer in it was replaced

**Found by** a tester of the administrator's tools. 0.6.0 named the hold.

**How it showed.** On advise only, `open N1` darkened n2 to n4, and N2's computer was replaced. n4 then read "Approve at BN... Its controllers would open N3, then close T", and no longer named the hold. An approval fed nothing.

**Cause.** A new store can't say that the outage came through it, so beyond it the hold is only presumed. Whatever stopped a route outranked a presumed bar, and that included the feeder's mode.

**Fix.** Advise only and automation off no longer outrank a presumed bar. Like a shortfall, each says what would bring the section back, and it would not.

**Wrong guess.** That the planner's layout had lost the bar. It never had it, which is [a bug of its own](the-advice-for-a-fault-feeds-line-behind-a-hold.md).

**Test.** `held_line_is_not_put_down_to_the_mode_after_a_computer_in_it_is_replaced`, on 20 seeds.

**Cost.** None.
