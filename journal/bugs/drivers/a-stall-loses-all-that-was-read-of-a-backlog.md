# A stall loses all that was read of a backlog

**Found by** a whole run of the checks on a busy machine, where `a_backlog_in_the_log_hides_no_handle` never saw its hold.

**How it showed.** The Modbus driver said that its reading had lapsed, and in 30 s never got to the end of 400 records. Its controller was down all that time, so the line stayed dark.

**Cause.** A reading of the log was all or nothing. One late answer ended the connection, and the next began again at the first record. A line that stalled once in every 800 requests would never get through. The search of the log after a gap had the same flaw.

**Fix.** Both keep what they have read when the connection is lost. The next connection looks for the last such record by its number and stamp, and goes on from there. If that record has gone, the log has a gap.

**Wrong guess.** That the driver reads slowly. It sends two requests for a record and never waits between them. The bench's slow relay takes over 30 ms for the two, so the backlog takes at least 12 s.

**Tests.** `a_backlog_is_read_over_a_line_that_keeps_losing_answers` on the bench, and two in `modbus/src/log/tests.rs`.

**Cost.** None. A driver that restarts still begins the backlog again.
