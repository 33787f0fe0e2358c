# `status` showed an unknown position as normal

Found by the bench audit, in 4 of 8 runs. An open switch whose driver was starved was not listed, and so passed for closed.

**Cause.** `off_normal` needs a known position, and `silent` a silent controller. An old reading or a move under way was neither.

**Fix.** Such a switch is listed as `unknown`. A watch holds that back for 1 s, so that ordinary moves add no lines. The audit no longer makes allowance for a travelling switch.

**Test.** `a_switch_whose_position_is_unknown_is_listed_so_and_a_watch_leaves_out_a_brief_move`.

**Cost.** A reader of `unknown` must look at `of`.
