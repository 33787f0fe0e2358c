# An overdue close on a spur stopped all relief

**Found by** a tester of the interlock, on real processes. While a close was overdue at the end of a spur, a backup stayed overloaded.

**Cause.** No plain switch may open above a close that is under way. The tie chose its cut with no regard to that, and never chose again, even where a recloser or another branch could give the relief.

**Fix.** Cuts that an overdue close holds up are left out, if the others together are enough. The tie chooses again when the view shows its cut to be held up, and after each cut's turn if it can't take over itself.

**What failed.** Choosing again only on a timer took 5.8 s for two cuts, when the close became overdue after the first choice. The chooser now watches the view.

**Test.** `a_cut_that_an_overdue_close_does_not_hold_up_gives_the_relief`, in `crates/verify/tests/capacity/relief.rs`.

**Cost.** Load of a higher priority may go in place of the spur's. Branches are cut one at a time, 1.6 s apart with the default `operate_ms`, so more than three miss the deadline.

**Fixed since** by [the blink](../../lateness-and-silence.md). What follows is why 0.7.0 left it. In the tester's own grid only the plain switches L0 and T would shed enough, and both lie above the close. BB could **blink**: open, let the cut be made in the dark, and close again.
These two worlds read the same until something moves, and each action breaks a promise in one of them.

| world | cut under load | blink | wait |
| --- | --- | --- | --- |
| l3 has faulted in the dark, and L3 lands as the cut's contacts part | A plain switch parts under fault current, which breaks Switchgear | The backup's own load blinks | L3's landing trips BB |
| l3 is sound, L3 never lands, and BB's mechanism will stick once it has opened | Right | The backup's own load stays dark, which Relieve forbids | The overload lasts, which breaks Relieve |

The controllers wait. That destroys no switch and cuts off nobody else, and an operator's `open` ends the overload at once. 0.6.0 cuts under load.
`docs/what-holds.md#the-promises` had made this an exception to Relieve. That is taken out, since the promise stands and this breaks it.

**Tried twice, and not kept: the blink.** The first 300 stories ended 42 breaks of Capacity, and left the backup's own load dark in 4.
The second try played 1,200, with generation, cold load, reclosers, and the limit at a line, a breaker or a source.

| stories | outcome |
| --- | --- |
| 600 with no other trouble | 303 ended overloaded, and 110 still did with the blink. In most that were read, the cut closed again at once, and the next blink was barred for a minute. That could be mended. |
| 600 with one more trouble | The backup's own load was newly dark at the end of 24: a sluggish mechanism 10, `automation off` 6, and 2 each for a jam, a tag, a dead controller and a dead voltage sensor. Two had a new break of Capacity or No hunting. |

No gate can prevent the dark ones whose trouble shows only once the breaker has been told to open. An overdue open that lands is held, and nothing may close into a tag or with automation off.
