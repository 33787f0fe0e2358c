# A push with a revision cannot be given again

**Found by** a tester of the newest fixes, and by a slow field test. With a tag beside an open manual switch, `--push --revision` said to push again, and never sent anything.

**Cause.** Every `--revision` asked for tags afresh, even where no other copy of the fleet was left to overrule.

**Fix.** It asks for none if every controller answers, and runs a folder that this copy made or has overruled. The refusal says to leave `--revision` out.

**Tests.** `a_tag_follows_a_piece_of_line_each_time_that_manual_switches_move_it`. The test of the first fix had overruled nothing, and now restores a real backup.

**Cost.** None.
