# A freeze after the period stretched its outages, with no gap

**Found by** a tester of the control room.

**How it showed.** A breaker froze just after the period of a `report`. An outage of 2.5 s was counted as a sustained one of 13 s, and the command exited with 0.

**Cause.** Only lapses within the period were gaps, though an interruption is counted to its end.

**Fix.** The report also names each lapse that begins before its last interruption has ended and its supply has held. That covers an unseen source too.

**Test.** `a_lapse_after_the_period_is_a_gap_in_its_report_while_an_outage_of_the_period_stands`. The tester's script now passes.

**Cost.** None.
