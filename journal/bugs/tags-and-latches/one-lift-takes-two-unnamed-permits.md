# One lift took two permits with no holder

**Found by** a tester of the console. It was left over from [an earlier fix](a-second-unnamed-tag-is-taken-after-a-restart.md).

**How it showed.** Permits P-1 and P-2 hung at two switches of a section, with no name. One `untag` lifted both. The second `tag` had been answered as refused, though it hung.

**Cause.** The check was made at the hanging, which can't be prevented while a member is down.

**Fix.** It is made at the lift. An `untag` that would go to several switches is refused if their unnamed tags have different references, from `ask` and the console alike. The second `tag` is done, as it truly is.

**Test.** `two_unnamed_permits_at_two_switches_are_lifted_one_by_one`, in `field/holders.rs`.

**Cost.** The console can't lift either of such a pair, so that takes `ask untag --at`. Crews that give neither a name nor a reference still share one tag, as the manual says.
