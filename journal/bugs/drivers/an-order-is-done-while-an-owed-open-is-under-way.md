# An order was done while an owed open was under way

**Found by** following a tester's lead, on the bench. A `release` or a `close` that came while the driver's owed open travelled was done at once. The switch then opened, with no hold.

**Cause.** The controller had not commanded that open, so it took the switch to stand closed.

**Fix.** Both orders wait for the contacts to rest (`is_owed_open_under_way`). The landing renews the hold, which is then newer than the order, so they are refused as `held_open`.

**Tests.** `a_close_is_not_done_during_an_owed_open` and `a_release_is_not_done_during_an_owed_open` on the bench.

**Cost.** Such an order must be given again.

**Left.** The driver still takes a release that the controller sent on the last reading before the open set off.
