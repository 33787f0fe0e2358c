# A restart with an overdue close left its island busy

**Found by** a tester of the administrator's tools. 0.6.0 has it too.

**How it showed.** T's close was overdue, and the whole group restarted. n2 was refused because "The controller of T does not answer". Once n1 was repaired, it read `busy` for good.

**Cause.** A controller that starts between positions has no record in the view, and a switch with no record is taken for a silent one. A silence lapses once a route looks clear, and a jam doesn't.

**Fix.** A member that hears such a switch tell of its own jam puts that in its own record. A silence that rests on a missing record is then told as that jam.

**Wrong guess.** That the members had given T up as out of step. Nobody had.

**Later.** Where a hold was the section's reason, the switch told of no jam. It now [says so itself](../../reasons-and-their-witnesses.md).

**Test.** `an_overdue_close_is_still_the_reason_after_its_whole_feeder_has_restarted`, on 20 seeds.

**Cost.** None.
