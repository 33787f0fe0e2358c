# The checker took a release's late answer for the end of a newer hold

**Found by** void storms on 12,000 and 20,000 real processes whose disk stalled. They reported up to 18 breaks of Holds each.

**How it showed.** A tie's `release` "was served with its switch open". Three seconds later the tie closed, and fed line that was "left to an operator".

**Cause.** No move was wrong. Two switches and syncs of 1 s show it, in `sim` and on real processes:

| ms | what happens at X, which is held |
| --- | --- |
| 3,000 | A `release` comes, and X closes |
| 3,500 | An `open` comes, and X opens and is held again |
| 5,448 | The log has both moves. The `release` is answered, and then the `open` |
| 10,000 | A second `release` comes, and rightly closes X |

The checker dated a hold only when its `open` was served. So the first answer seemed to leave the switch open, which is True answers, and to end the new hold.
The second answer then began a hold that had darkened nothing, whose `release` may not close. That was the break of Holds.

0.8.0 makes the same moves, and passes only because it answered a `release` before its move was synced. Since 1b3a50e2 the answer waits.

**Fix.** A `release` is also overtaken if its switch stands open by the command of a later `open`. The checker then keeps that hold, and all that it darkened.
True answers has always allowed an order that a later one undid. An `open` that moved nothing overtakes nothing.

| the same traces, of random switching on slow disks | runs with that break of True answers | of Holds |
| --- | --- | --- |
| 1,111 in `sim` | 171 before, 0 after | 59 before, 0 after |
| 50 on real processes | 3 before, 0 after | 1 before, 0 after |

Neither promise broke in any new way. The large storms' traces were not kept, so that all their breaks were of this kind is argued from the one that was read.

**Test.** The last two in `crates/check/tests/promises/order_ids.rs`. The first failed without the fix. The second shows that a `release` which never closed is still caught.

**Not fixed.** Three of the 50 real runs also broke True answers with a `close` that was "refused, though it was carried out". In the one that was read, a `release` had made the move:
`known-issues/harness/a-close-is-credited-with-a-releases-move`.
