# `why` leaves out a tag at a controller that a bypass missed

**Found by** a tester of the operator's tools. `tags` listed a crew's tag. `why` left it out, and called its controller silent.

**Cause.** Only the fleet's survey read the tags of a controller that knows the section by another name.

**Fix.** `why`, and the tags that remain after an `untag`, use the same rule. `why` lists such a controller under `other_revision`.

**Test.** `why_lists_a_tag_at_a_controller_that_a_bypass_has_yet_to_reach`, in `crates/larkspur/tests/field/bypasses.rs`.

**Cost.** One more field in the JSON of `why`.
