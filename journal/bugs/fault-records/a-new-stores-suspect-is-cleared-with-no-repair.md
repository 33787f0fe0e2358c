# A new store's suspect was cleared with no repair

**Found by** the swarm: `stores` 8100872.

**How it showed.** A breaker with a new store started while its source was off, and named its section as a suspect, saying that fault current went in. When the source came back it said `cleared`, though nobody had reported a repair.

**Cause.** The suspect that stands for a lost record is latched as a verdict is, and the end of that latch was always announced.

**Fix.** The section knows when the latch stands only for a lost record, and its end is then told only after a repair report. A start reads that from the memo. The refusal says that the record was lost. Nothing that blocks a close has changed.

**Not done.** The memo has no bit left for this. A restart just after the voltage has come back, and after the memo has been written again, can still say `cleared`.

**Test.** `a_suspect_for_a_lost_record_says_so_and_is_cleared_only_by_a_repair` failed before.

**Cost.** None.
