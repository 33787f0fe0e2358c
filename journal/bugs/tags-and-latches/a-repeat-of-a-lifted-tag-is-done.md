# The repeat of a lifted tag is done

**Found by** a tester of clients' records: `a-repeat-of-a-lifted-tag-is-done`. A tag was lifted with `untag --at`, and its `tag` was repeated while that controller was down. The answer was "done", and no tag hung.

**Cause.** The section's other controllers remember a tag's id, so that a repeat hangs nothing. They also answered "done" for it, though they need never hear of its lift.

**Fix.** Only the controller that has a tag says that it is done. The others still hang nothing, and say that the outcome is unknown. Telling them of every lift would fail whenever one of them was down for it.

**Test.** `the_repeat_of_a_tag_is_not_done_on_the_word_of_a_switch_that_missed_its_lift`. **Cost.** The repeat of a tag that does still hang is unknown too, while its controller is silent. The crew gives a new `tag`.
