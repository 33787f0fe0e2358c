# An unknown outcome came as `refused`

**Found by** a reading of the promises against the manual.

**How it showed.** A `tag` beside a dead controller hung, and `ask` gave it as `refused`, which says that nothing has changed. Only its sentence said otherwise.

**Cause.** A controller sends most unknown outcomes as refusals, so that they have a reason. The report passed that on.

**Fix.** The report calls each of them `interrupted`, and keeps the reason. So it does for an `untag` that lifted a tag at only some switches.
A fourth word was turned down, since scripts already handle these three.

**Test.** `a_tag_whose_outcome_is_unknown_is_not_confirmed_by_anothers` and `an_untag_that_lifts_only_one_of_a_holders_tags_is_no_plain_refusal`, in `field/holders.rs`.

**Cost.** A script that took `interrupted` for a restart must look at `reason`. A lab's trace still has these as `refused` records.
