# An old disk told old shots as new moves

Found by a tester of the record. To `watch` and SCADA, a breaker that stood open seemed to reclose into a tag.

**Cause.** A start logs each trip that its disk lacks, with new versions, and watchers told them all. The controller can't tell an old disk from shots made while it was down: the watermark rises with more than moves.

**Fix.** A watcher keeps the relay's count of trips from before the start. If the log has more trips since than the count has risen by, it tells only the gap and the present position. A first try compared only at the first fetch after the start, and `watch` still told the moves.

**Test.** `shots_that_a_start_has_logged_are_told_only_if_the_relay_has_tripped_since`.

**Cost.** Real shots made while the disk was being replaced show only as that gap, and in the log.
