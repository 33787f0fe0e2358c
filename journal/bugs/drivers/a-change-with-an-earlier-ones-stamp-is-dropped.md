# A change with an earlier one's stamp was dropped

**Found by** a reading of [the DNP3 design](../../dnp3.md).

**How it showed.** A point went on, off and on within one stamp, and a poll came before the last change. That was dropped as a repeat of the first, so the point's events left it off.

**Cause.** Any event that looked like a remembered one was taken for a repeat.

**Fix.** An outstation that sends an event again sends all that followed it too. So a point's repeats must end with its last known event, and otherwise they are new.

**What is left.** "On, off" twice within one stamp, with a poll between, is byte for byte what a lost confirm gives. It is taken for that, since the other choice would count a shot twice at each lost confirm. The point's state and its time are right either way.
A fragment that is not the last may hold only some of a point's repeats, so those are still dropped if the point has nothing else in it.

**Test.** `a_change_like_an_earlier_one_is_no_repeat_if_what_followed_that_is_not_sent_again`.

**Cost.** None.
