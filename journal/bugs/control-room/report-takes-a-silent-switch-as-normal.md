# `report` took a silent switch as normal

Found by a reading of the manual. A tie restored n2 and its controller then died. `report` had n2 as STILL DARK, though it named the gap.

**Cause.** Only a switch's own log has its moves. A tie that closed and then fell silent leaves the same logs as one that fell silent while open, and the report gave its guess as a fact.

**Fix.** A close never takes supply away. So the logs are also played with every silent switch open, and with every one closed. A step that differs in either is marked `NOT KNOWN`, with `known` false.
The indices still count it as before, and say so.

**Test.** `a_step_that_rests_on_a_silent_switch_is_not_known`. The script that showed it was played again on real processes.

**Cost.** The bounds allow a silent tie to have been closed in a parallel, so a step that is right can be marked too. With a silent controller, the logs are played three times.
