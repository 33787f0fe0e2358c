# A driver's stop forgets a verdict

**Found by** a tester of the fixes. A gap of over 2 s turns a record into a doubt, and a located section was then no longer said to be faulted.

**Fix.** The memo keeps the verdict, and a doubt on a located side counts as the current itself. The test is `a_verdict_outlasts_a_gap_that_leaves_its_record_only_a_doubt`.

The gap also voids the outage's permit, since the relay may have been down. That part is the driver's.

**The driver's part.** After a gap of over 2 s a record of "into" is kept if that side's counter has not moved: it can only keep a section dark
(`a_known_fault_outlasts_a_long_gap`).

**The permit.** Two worlds give the driver the same bytes: the relay ran and nothing happened; or it was down as well, while the line came live and a person switched it off
([relay-restart-keeps-an-old-permit](relay-restart-keeps-an-old-permit.md)). So a gap voids permits. But the second world can't happen to a located section whose switch has stood open: no
controller closes onto it, and a switch that opened unwatched is held. That section keeps its permit
(`a_located_section_keeps_its_permit_through_a_gap_only_behind_a_switch_that_has_stood_open`), and its repair report feeds it.

**Cost.** Any other line that is dark through such a gap still needs a `close`.
