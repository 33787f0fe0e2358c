# A dead spur's excess was forgotten beyond a manual switch

**Found by** a tester of [the fix for light spurs](a-light-spur-hides-load-beyond-a-bypassed-switch.md), on real processes. 0.6.0 has it too.

**How it showed.** A spur beyond a manual switch drew 500 kW above its plan, and its controller died. A tie then closed, and the manual switch carried 1,800 kW of its 1,500.

**Cause.** `unplanned_beside` skipped every missing member. That is cautious for one before the manual switch, and the reverse for one beyond it.

**Fix.** The last word of a member beyond it stands.

**Test.** `the_excess_of_a_spur_outlasts_its_controller`.

**Cost.** That excess counts until the controller is back, even if it has ended.
