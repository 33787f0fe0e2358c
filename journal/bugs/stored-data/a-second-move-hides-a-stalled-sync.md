# A second move hid a stalled sync

**Found by** the checker, once a bad disk excused only a view of "unknown".

**How it showed.** A tie closed while its disk was slow, and was then told to open. For over 2 s every other controller showed it open, though it was closed.

**Cause.** [A record says that its position is stale](../field/a-stalled-sync-shows-a-live-line-as-dark.md) once the log is 0.4 s behind. But while a move is about to land the record is left as it was, to spare the radio, and that froze this word too.

**Fix.** That word is always kept up to date, and gives where the contacts last rested.

**Test.** The regression `a-refusal-waits-behind-a-slow-log` broke Agree on all five of its seeds under the stricter checker.

**Cost.** One more record, if a sync stalls during a move.
