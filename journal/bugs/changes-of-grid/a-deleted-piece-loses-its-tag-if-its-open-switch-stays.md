# A deleted piece lost its tag if its open switch stayed

**Found by** a reading of [the earlier fix](a-tag-stays-behind-when-a-jumper-takes-half-its-section.md).

**How it showed.** A tagged piece was passed to another section, and written into it. The new grid kept the id of the manual switch that had been open, for the new open point. The provisioning asked for no tag.
A second case showed as the first was reproduced: a spur with a controller of its own was deleted in the same way, and got no tag whichever id stayed.

**Cause.** `adopters` looked across an open manual switch only if that had gone or moved. And it asked for a tag only if one of the two sections had several pieces.

**Fix.** It looks across every old open switch of a piece whose name has gone, unless that is plainly a new name: the switch has a new name at one end, and no switch has gone from the piece or from round its section.
The section there is tagged unless one of its members knew the piece, however many pieces either has.

**Wrong guess.** The spur's test first passed, because deleting its switch had shifted every address, which asks for tags too.

**Tests.** `a_deleted_piece_has_the_section_across_its_open_switch_tagged_though_that_keeps_its_id` and `a_spur_that_is_written_into_another_section_has_that_tagged`.

**Cost.** Writing two pieces of one section as one gives the same two files, so the section across their open point gets a needless tag.
