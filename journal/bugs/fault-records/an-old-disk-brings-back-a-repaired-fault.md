# An old disk brought back a repaired fault

**Found by** a tester of the core, on real processes. 0.6.0 does not have it.

**How it showed.** A controller started beside dark line with a disk from an earlier outage, and its store was kept. The long-repaired section became a suspect, and was not restored.

**Cause.** A note that said this switch had a fault's record, beside latches that had none, was taken to show that the latches had lost it. Nothing asked which was the older.

**Fix.** Such a note now bears the watermark, which rises as the record ends. Latches with a higher one are believed, as they are about a lifted tag. The note keeps its first watermark, so a storm writes no more notes.

**Turned down.** The outage's count. An old store's count catches up with the relay's, and recloses move it on within one outage.

**Test.** `an_old_disk_brings_back_no_fault_that_was_repaired`, in `crates/larkspur/tests/field/lost_latches.rs`.

**Cost.** One more write to the store as a fault's record ends. A note that 0.6.0 wrote has no such watermark, and still makes a suspect.
