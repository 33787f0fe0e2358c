# An early pulse let an old store pass for current

**Found by** reading 31455aab, whose message named the gap. No release had it.

A restarted driver pulsed the store's counter at its first poll, and took the step to show that the points had not frozen. But frozen points may hide a count, and an old copy may be just that count behind.
If the pulse was then lost, or a kill came between its save and its sending, the hidden count passed for it. The old copy was believed, with whatever tags it lacked.

**Fix.** The commit is taken out, so the driver waits for the heartbeat again. [The study](../../late-restorations-behind-the-relay.md#the-early-pulse) has the cost, and the repairs that we weighed.

**Tests.** `crates/driver/tests/old_stores.rs`. Both fail with the early pulse.
