# The repeat of a tag is done though its block is lost

**Found by** a tester of planned work: `the-repeat-of-a-tag-is-done-though-its-block-is-lost` and `the-repeat-of-a-stop-is-done-though-its-block-is-lost`. A breaker's reclosing was turned on at its panel. The repeat of a `tag`, or of a `--no-reclose` stop, said done, and the breaker then reclosed. 0.8.0 has it.

**Cause.** A repeat was judged by the latch alone.

**Fix.** A tag must also be in force, by the rule that `tags` shows. A stop that blocks reclosing needs its block to have been confirmed, and the breaker's relay to have it still.

**Test.** `the_repeat_of_a_tag_is_not_done_once_its_block_of_reclosing_is_lost` and `the_repeat_of_a_stop_is_not_done_once_the_breaker_has_lost_its_block_of_reclosing`.

**Cost.** Such a repeat is unknown until the block is confirmed again.

**Not covered.** The repeat of a stop does not ask the reclosers below the breaker. `stops` shows a block that one of them has lost, and so does a new order.
