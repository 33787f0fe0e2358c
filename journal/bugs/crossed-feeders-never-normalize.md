# Two ties waited for each other

**Found by** a tester of the core, on real processes.

**How it showed.** Two full feeders each carried part of the other, and every `normalize` was refused. The imported case33bw stuck in the same way after a repair of section 29: three
dark sections had no voltage to spare while the tie fed the two beyond them.

**Cause.** Each tie books its island's normal supply before it opens, and that supply was full of the other tie's load.

**Fix.** A last resort (`core/plan/on_trust.rs`). If a tie's plan lacks room, or its island's normal supply stays dark, it plans as if all else were back to normal. After 6 s it carries that out, once, and its
closes ask only when the island is dark. The view must show every switch of its feeders free to move, no load above its plan, no closed tie that the order doesn't reach, and
no dark neighbour that could take the room.

**Tests.** `two_full_feeders_that_each_carry_part_of_the_other_are_returned_together` and
`several_dark_sections_that_fit_only_once_the_tie_has_let_go_come_back_with_its_island` failed before. `crossed_feeders_let_go_of_nothing_while_one_of_them_is_held`
guards the other side.

**Cost.** If a switch fails between the openings and the closes, its island may have no way back, since the other has taken its room.
