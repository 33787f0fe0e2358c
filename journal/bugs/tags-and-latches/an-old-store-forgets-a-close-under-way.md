# An old store forgets a close that is under way

**Found by** the swarm: `stores` 928.

**Cause.** The neighbours handed a close that is not yet overdue back only to new latches, and an old store doesn't look new. The seed showed only a hold that the driver set again by itself. An `open` in the same gap was confirmed, and then undone by the close.

**Fix, in part.** They also hand it back to latches that lack the switch's last deposit. That covers a close which follows a hold, if the copy is from before that ended. No message grows.

**Test.** `an_old_store_that_lacks_a_deposit_confirms_no_open_while_its_close_may_land` failed before. Seed 928 still fails: the driver holds for an opening that it finds again in the log, the checker takes that hold to bind, and nothing can stop the close. An `open` there is now answered "may yet move", which is true, but the checker calls that reason false for a close that is within its time.

**Cost.** A restart that is taken for an old store, with a close that never reached the relay, leaves that close overdue until a person ends it. No run changed in 1,500 of `stores`.

**Still open** for a copy that lacks no deposit, as at a tie that closes by itself. It looks just like a store that lost its supply before it had saved the close.
Only a second signal after each close is saved could tell them apart. [Its test](../../../crates/verify/regressions/an-old-store-forgets-a-close-under-way/scenario.json) has the trace.
