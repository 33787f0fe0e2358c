# A second unnamed tag is taken after a restart

**Found by** a tester of the operator's tools. Two permits with no holder hung at different switches of one section. Both were done, and one `untag` lifted both.

**Cause.** A switch compares only its own tags' references, and the order went to the first member that was ready.

**Fix.** It goes to the member that has such a permit, which refuses it. That member may be down, or `--at` may name another. So after a tag with a reference and no holder is done, the boundary is asked again.
If another permit hangs there, the answer is a refusal that says so. The tag stays, since nothing but an operator lifts one.

**Test.** `a_second_unnamed_permit_is_refused_wherever_the_first_hangs`, in `crates/larkspur/tests/field/holders.rs`.

**Cost.** One more round of questions for such a tag.
