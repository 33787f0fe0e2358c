# A `normalize` is done though its close is not on disk

**Found by** a tester of pilot sites, with a disk that took no writes, and then with syncs of 40 ms and a loss of power: `a-normalize-is-done-though-its-close-is-not-on-disk`.

**Cause.** Each switch replied to the wave once its contacts were normal. Only the breaker's log was waited for, and the breaker had not moved.

A search for the same mistake found three more moves that no log was asked about: the close on another feeder that takes borrowed load back, the ties that go home to make room, with their closes, and the opening with which a `close` avoids a dark ring.

**Fix.** Each of those moves needs a receipt from its own log. See [the design](../../done-waits-for-the-logs.md).

**Test.** `crates/verify/tests/orders/disks.rs`, and the checker's Durable. **Cost.** The answer waits for the last sync, and for word of any move on another feeder. With a failed disk the outcome is unknown after 6 s.
