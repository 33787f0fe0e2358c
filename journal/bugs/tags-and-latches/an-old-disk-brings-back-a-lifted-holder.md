# An old disk brought back a lifted holder, and a second lost that holder's next tag

**Found by** a tester of the core, on real processes. 0.6.0 has it too.

**How it showed.** Ana and Bo had tags, and Bo's was lifted. A disk from before that listed Bo again, with no unknown holders. Bo tagged again. A disk from between the lift and that tag then had only Ana, whose `untag` freed the line.

**Cause.** Only a holder who joined the roll made the watermark leap. So two notes with different holders could both pass for whole, and a tag for a holder who was on the roll did nothing to part them.

**Fix.** A holder who leaves while others stay makes it leap too. So does the first tag of a life that only renews a holder, since that roll came from a note. The leap is made before the note of the same step, so a lift that is done never leaves its own note looking old.

**Wrong guess.** The first leap alone passes the reported case. But an old roll that has unknown holders already gains nobody when it is found old, so nothing leapt there either.

**Tests.** `a_disk_from_before_one_holders_lift_does_not_pass_for_whole` and `a_tag_that_is_hung_again_over_one_old_disk_is_not_lost_with_another`, in `crates/larkspur/tests/field/lost_latches.rs`. The simulator has only one old disk.

**Cost.** A restart before such a lift or renewal has reached the disk leaves unknown holders. That renewal also waits for the section's members, as a new tag does.
