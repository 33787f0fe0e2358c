# A restored fleet left a tag behind its line

**Found by** a tester of the operator's tools, on real processes. 0.6.0 has it too.

**How it showed.** A piece was transferred and tagged after a backup of `fleet`. The backup was restored, and pushed the piece's return with `--revision`. No tag followed, and a `close` energized the piece.

**Cause.** The copy compared the grid with its own last one, which was the same. Controllers don't know the names of a section's pieces.

**Fix.** A push with `--revision` first asks for the status. Where a section or a switch round it has any condition, the sections across its open manual switches are tagged.

**Not taken.** To tag beside every open manual switch needs no question, but could tag most of a fleet.

**Test.** `a_copy_that_overrules_another_tags_the_section_that_tagged_line_may_have_passed_to`.

**Cost.** Some needless tags after a restore. A `--revision` with no `--push` asks nobody, and line that has passed through two sections is not followed.
