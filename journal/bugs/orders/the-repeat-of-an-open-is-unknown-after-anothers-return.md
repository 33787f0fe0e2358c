# The repeat of an open is unknown after another's return

**Found by** a tester of planned work: `the-repeat-of-an-open-is-unknown-after-anothers-return`. A crew isolated and returned a section beside a switch that was held by hand. The repeat of that `open --id` said that it no longer stood. 0.8.0 does not have it.

**Cause.** The desk took any step of a job that ends a share for a `release` or a `close`.

**Fix.** Only a plain `close` or `release` counts as the end of a plain `open`, since a job can't end a share that was set by hand. The repeat is still judged against the switch.

**Test.** `the_repeat_of_a_protection_that_has_been_lifted_is_not_done`.

**Cost.** None.
