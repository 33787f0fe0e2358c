# A start on a full disk gave a lone switch's tag unknown holders

**Found by** a tester of the newest fixes, on real processes. It came with [counting on from the date](a-lone-computers-versions-outrun-the-date.md).

**How it showed.** A feeder's only controller started once on a full disk, and once on a sound one. Ada's `untag` then no longer freed the line.

**Cause.** A note was taken to have missed a holder if the watermark had leapt far enough since. The date makes it leap at every start.

**Fix.** A switch with no fellow members has all the slots for deposits to spare. It latches the watermark of its last tag in one, and its note is old only if it is from before that. No tag is done until that is latched.

**Turned down.** Taking no date while a tag hangs would let an old image's versions go back. Waiting for the note before the leap leaves the same gap on a slow disk, or costs a second sync.

**The same mistake.** A stored deposit had 52 bits for its watermark, which the date fills in 2041. A computer that was once alone would then have had only stubs kept for it. It now has 56.

**Tests.** `a_lone_computers_note_that_has_missed_only_a_start_still_has_every_holder`, with `a_lone_computers_note_that_has_missed_a_holder_shows_its_age` for the other side, and `a_watermark_from_the_latest_date_fits`.

**Cost.** One more write to such a switch's store for each tag. The `stores` swarm fails in 26 of 1,500 seeds, as before.
