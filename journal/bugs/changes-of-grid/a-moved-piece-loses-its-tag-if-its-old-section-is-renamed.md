# A moved piece lost its tag if its old section was renamed

**Found by** a tester of the newest fixes, in 1 of 80 edits that it enumerated.

**How it showed.** One push moved a tagged piece to another section, which took its name, and renamed the section that it had left. No tag was hung, and a `close` energized the piece.

**Cause.** A switch counted as a witness of the old section because its end now bore the piece's name, though it had never been on that section's boundary.

**Fix.** A witness was a member of the old section, or is new to the fleet.

**Test.** `a_piece_that_gives_its_name_to_its_new_section_has_that_tagged_though_its_old_one_is_renamed` in `crates/node/tests/node/moved_line.rs`.

**Cost.** Such a push hangs a tag, which somebody must lift.
