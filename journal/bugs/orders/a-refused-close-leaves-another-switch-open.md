# A refused close left another switch open

**Found by** a tester of the controllers under load. 0.6.0 has it too.

**How it showed.** With automation off, `close T` would have made a ring in the dark, so A2 opened first. T was in local mode, and the close was refused with no word of A2. That stayed open, and two sections stayed dark when the line was fed again.

**Cause.** The cut was asked for before it was known that the close could be made, and nothing told of it.

**Fix, in part.** A switch in local mode refuses such a close before it asks for a cut. Any refusal that follows a request for a cut names that switch.

**Still open.** A jam shows only when the close is commanded, which has to follow the cut. Undoing the cut would be a close that nobody ordered, with automation off, and was not tried.

**Tests.** `no_ring_is_cut_for_a_switch_in_local_mode` and `a_close_that_fails_after_its_ring_was_cut_names_the_cut`.

**Cost.** None.
