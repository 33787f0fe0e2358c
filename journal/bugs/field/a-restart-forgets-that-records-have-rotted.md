# A restart forgot that records had rotted

**Found by** a tester of the fixes. It was left over from [an earlier fix](a-mended-log-names-no-gap.md).

**How it showed.** After a restart, `events` and `report` named only the restart as a gap. The lost record could be days older.

**Cause.** A mended log looks whole, and the loss was known only in memory. A log that was mended at a start told of none.

**Fix.** Each mending of either log is itself written in the events log. It is a gap in every period that begins before it.

**Test.** `a_record_that_has_rotted_is_still_a_gap_after_restarts`.

**Cost.** A new kind of line in `events.log`.
