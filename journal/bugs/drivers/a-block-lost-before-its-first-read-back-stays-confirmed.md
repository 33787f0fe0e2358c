# A block that was lost before its first read-back stayed confirmed

**Found by** a tester of the drivers, on real processes. A Modbus recloser with no `reclosing_blocked` point lost its block 40 ms after it took it. The tag was done, and the recloser closed into it. 0.6.0 has it too.

**Cause.** A control that had never been seen to hold the block was taken for a pulse, whatever it read. What had been seen was also forgotten at each new connection.

**Fix.** A pulse leaves neither value behind. So controls that read as `allow_reclosing` would leave them show a lost block, and it is sent again. That a control reads back now outlasts the connection.

**Weighed and dropped.** Going by the map alone: a register for command codes also takes two values, and is a pulse. Reading straight after the write: a long pulse would pass for a latch.

**Test.** `a_block_that_is_lost_before_its_first_read_back_is_sent_again` on the bench.

**Cost.** One more read a second while a pulsed block stands. A register that always reads as its `allow_reclosing` value looks just like one whose block is lifted at once, so no tag is confirmed there until the map has `reclosing_blocked`.
