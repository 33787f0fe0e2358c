# A store that is restored from a backup drops a tag

**Found by** a tester of provisioning.

**How it showed.** The driver's store was restored from a copy that was older than a tag. The tag was gone without a word, and a
tie closed into the section.

**Cause.** The latches were the only record of what protects a switch.

**Fix.** The controller keeps a note of its tags, hold and mode in `guards.log`, on its own disk. At a start it compares the
latches with it, and latches what they lack before it sends anything (`runtime/relatch.rs`). The note follows the latches by one
sync, so a kill just after an `untag` would hang the tag again. `orders.log` settles that, since a lift is logged before it acts.

If the disk is new too, the neighbours can tell: a member that had a tag comes back with none, and says that its latches are new.
They hang it again (`core/orders/heir.rs`).

**Test.** `a_tag_that_an_old_store_lacks_is_hung_again`, `a_hold_and_a_mode_that_an_old_store_lacks_are_set_again`,
`the_tag_of_a_computer_that_is_replaced_is_hung_again_by_its_neighbours`, and
`nothing_is_set_again_that_an_order_may_have_lifted_just_before_the_restart`.

**Considered.** The study replays `orders.log` alone. That forgets a tag after 500 more orders, names sides that a change of grid
may swap, and knows nothing of another member's tag. Giving the lost tag as an order after the start leaves a moment in which the
controller says that there is none. The watermark can't date a store, since it doesn't rise with a tag.

**Cost.** A third small file, which is made only once something is guarded. An old `disk` beside a current store looks the same as
the reverse, so it sets again what was lifted since.

**What stays.** A store and a disk that are both old look exactly like a switch whose tag was lifted while its neighbours were cut
off. A new computer whose neighbours restarted too has no witness. The manual says what to do.
