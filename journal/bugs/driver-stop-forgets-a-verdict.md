# A driver's stop forgets a verdict

**Found by** a tester of the fixes. A gap of over 2 s turns a record into a doubt, and a located section was then no longer said to be faulted.

**Fix.** The memo keeps the verdict, and a doubt on a located side counts as the current itself. The test is `a_verdict_outlasts_a_gap_that_leaves_its_record_only_a_doubt`.

The gap also voids the outage's permit, since the relay may have been down. That part is the driver's.
