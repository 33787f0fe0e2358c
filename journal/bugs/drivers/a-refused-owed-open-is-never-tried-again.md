# A refused owed open was never tried again

**Found by** a tester of the newest fixes, on real processes. The relay refused an owed open, and a return to remote sent no other.

**Cause.** Local mode ended the mark of the last try only as part of an event. A change of mode alone is no event, and went straight into the latches.

**Fix.** Both ways now pass through `Latches::follow_panel`.

**Test.** `a_refused_open_is_tried_again_at_the_next_return_to_remote` on the bench.

**Cost.** None.
