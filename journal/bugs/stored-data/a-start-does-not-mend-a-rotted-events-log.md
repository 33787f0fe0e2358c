# A start did not mend a rotted events log

**Found by** a tester of the operator's tools.

**How it showed.** A controller that started with one rotted record in `events.log` gave none of the sound ones until its next event.

**Cause.** Only a write settled that log, and a question mended only a log that was settled.

**Fix.** A start that knows of damage settles it. A question mends any corrupt log, settled or not, since a record can also rot between the start and the first event.

**Test.** `a_log_that_has_rotted_gives_its_sound_records_before_any_new_event` failed before. The tester's script passes.

**Cost.** One more write and sync at each start, for as long as an `events.corrupt` is kept.
