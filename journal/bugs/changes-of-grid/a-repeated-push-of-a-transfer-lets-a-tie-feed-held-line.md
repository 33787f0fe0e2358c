# A push that was interrupted and repeated let a tie feed held line

**Found by** a tester of the operator's tools, on real processes. 0.6.0 has it too.

**How it showed.** Manual switches had turned a line's flow round. `provision --push` was killed as it wrote the folders, and its repeat exited with 0. A handle was then pulled, and a tie fed the section behind it.

**Cause.** A section whose flow has turned gets a new shape only if some sections have been joined anew. That was read from the folders, and those that showed it had been rewritten already.

**Fix.** While `pending-steps.json` has a change of shapes, sections count as joined anew.

**Wrong guess.** The test first passed without the fix. Its line was too short for a turned section to have no rewritten member.

**Test.** `a_repeat_gives_the_same_switches_new_shapes_whichever_folders_were_written`, which tries every subset.

**Cost.** After an interrupted change, a few more controllers may start afresh.
