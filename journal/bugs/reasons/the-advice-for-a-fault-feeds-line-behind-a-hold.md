# The advice for a fault fed line behind a hold

**Found by** looking elsewhere for [the same mistake](a-new-computer-in-held-line-has-its-feeding-advised.md), in the simulator.

**How it showed.** On advise only, with no restart: `open N2` darkened n3 and n4, and then n1 faulted. The advice under n2 was "open N1 and N3, then close T", which would feed n4.

**Cause.** The advice plans for every dark island of the feeder, from the view. That marks only the first section behind a hold. With automation on, the island's own switches know that it is bound, and ask for no plan.

**Fix.** An open switch that awaits an approval marks its section as barred while any member says that a bar binds it. Every plan needs such a switch, so none feeds that line.

**Test.** `the_advice_for_a_fault_feeds_nothing_behind_a_hold`.

**Cost.** On advise only, a tie sends one more record as a hold begins, and one as it ends.
