# A restart during an open in an island lost the hold above

**Found by** the tester who checks the clients' record, on real processes. A crew pulled the breaker's handle, and solar held the line up. A1 was opened in that time, and its controller restarted as the contacts travelled. After `release A1` the tie fed the held line.

**Cause.** An opening in an island was taken for a trip unless this incarnation had commanded it. A trip gives leave with no question.

**Fix.** It is no trip if the contacts were seen travelling, or if an order holds the switch and it has no fault record.

**Test.** `an_open_that_lands_in_an_island_after_a_restart_is_no_trip`.

**Cost.** After a real trip in an island that a driver shows as travel, the switch asks for its leave.
