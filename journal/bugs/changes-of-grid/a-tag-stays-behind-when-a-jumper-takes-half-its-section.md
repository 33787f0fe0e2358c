# A tag stayed behind when a jumper took half its section

**Found by** a tester of the operator's tools, on real processes. 0.6.0 has it too.

**How it showed.** A crew cut a tagged section, and jumpered its far half to another. The push gave that half a new name and hung no tag, and a `close` energized it.

**Cause.** `adopters` followed names alone. A cut loses no name, and a piece that is written into another section gains none.

**Fix.** Line passes between sections only at a manual switch that has come, gone or moved. So a new piece beside one has its section tagged, and so has the section across an open one that goes with its piece.

**Test.** `a_piece_that_is_written_into_another_section_or_cut_from_one_has_its_new_section_tagged`.

**Cost.** A newly built lateral behind a manual switch looks the same as a jumper, so it gets a tag too. A transfer that is entered only as a change of loads still can't be seen.
