# The checker blames `busy` for a hold that has only just returned

**Found by** storms of orders. A section was refused for a hold, and called `busy` once that had ended. The same switch had been held again a moment earlier, so the checker found the reason still true.

**Cause.** The checker asked the impossible. In one world the hold stays ended, and the reason must be taken back. In the other a new hold begins just before that, and word of it is still on its way. The controller sees the same in both. crates/verify/tests/reasons.rs shows the two giving the same `busy`.

**Fix.** A new hold counts from 2 s after it begins, as a new fault or a source that is lost again already did. That goes only if the hold that was named had ended. The `busy` must still be replaced within 5 s.

**Test.** `a_release_may_be_told_as_busy_until_word_of_the_next_hold_there_can_have_come`, on both sides of each edge. **Cost.** None. The controller is unchanged.
