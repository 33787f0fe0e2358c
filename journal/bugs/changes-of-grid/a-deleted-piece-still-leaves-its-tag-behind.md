# A deleted piece still leaves its tag behind

**Found by** a tester of the newest fixes. A tagged piece was written into another section, which got a new name in the same push. A close energized it.

**Cause.** The section across the old open point was looked up by its old name.

**Fix.** If that name has gone, the section is found by its old switches. It is tagged unless one of its members had bordered the piece's old section.

**Test.** `a_section_is_tagged_that_gets_a_new_name_as_a_piece_is_written_into_it`, in `crates/node/tests/node/provisioning.rs`.

**Cost.** A needless tag if a section and an open manual switch beside it are both renamed at once.
