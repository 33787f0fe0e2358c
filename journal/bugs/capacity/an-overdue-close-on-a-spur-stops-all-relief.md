# An overdue close on a spur stopped all relief

**Found by** a tester of the interlock, on real processes. While a close was overdue at the end of a spur, a backup stayed overloaded.

**Cause.** No plain switch may open above a close that is under way. The tie chose its cut with no regard to that, and never chose again, even where a recloser or another branch could give the relief.

**Fix.** Cuts that an overdue close holds up are left out, if the others together are enough. The tie chooses again when the view shows its cut to be held up, and after each cut's turn if it can't take over itself.

**What failed.** Choosing again only on a timer took 5.8 s for two cuts, when the close became overdue after the first choice. The chooser now watches the view.

**Test.** `a_cut_that_an_overdue_close_does_not_hold_up_gives_the_relief`, in `crates/verify/tests/capacity/relief.rs`.

**Cost.** Load of a higher priority may go in place of the spur's. Branches are cut one at a time, 1.6 s apart with the default `operate_ms`, so more than three miss the deadline.

**Still open.** In the tester's own grid only plain switches above the close would shed enough, and none of them can safely open.

**Tried, and not kept: a blink.** The cut asked the breaker above it to open, and opened in the dark. In 300 random stories with one more trouble each, that ended 42 breaks of Capacity. In the five that were read, the overdue close had landed on the overload.
But in 4 the backup's own load was still dark at the end, which Relieve forbids: its breaker was sluggish, or a tag, `automation off` or the death of its controller came in the blink.
