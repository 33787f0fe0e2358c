# A restart forgot that records had rotted

**Found by** a tester of the fixes. It was left over from [an earlier fix](a-mended-log-names-no-gap.md).

**How it showed.** After a restart, `events` and `report` named only the restart as a gap. The lost record could be days older.

**Cause.** A mended log looks whole, and the loss was known only in memory. A log that was mended at a start told of none.

**Fix.** A start looks for the damaged files of either log, which are set aside and kept. The loss is a gap in every period that begins before the last write to one.

**What failed.** Writing each mending into the events log. The test then failed now and then on a busy machine, most likely because a kill came before that line was synced.

**Test.** `a_record_that_has_rotted_is_still_a_gap_after_restarts`.

**Cost.** Deleting a `*.corrupt` file forgets its loss at the next start.
