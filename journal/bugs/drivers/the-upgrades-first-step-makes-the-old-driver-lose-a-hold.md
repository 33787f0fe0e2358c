# The upgrade's first step made the old driver lose a hold

**Found by** a tester of the operator's tools, on real processes. The new `dnp3 check` took a handle's events from the relay into a file that 0.6.0 couldn't read. 0.6.0 was started again, set no hold, and closed that tie.

**Cause.** Opening `events.json` raised it to format 2, whether or not it had anything that format 1 can't say.

**Fix.** The formats differ only in the note of dropped events. A file of format 1 now grows to 4,096 records before it drops any, and keeps its format until then. That is room for three times the backlog that 0.6.0 itself can take without a gap.

**Weighed and dropped.** Raising the format at the first drop, with no more room. A file that has been in service is always full.

**Test.** `a_full_file_of_format_1_keeps_its_format_until_it_has_to_drop_an_event`. The tester's script passes with 0.6.0's own programs.

**Cost.** After an upgrade, the file grows once to four times its size, about 200 kB.
