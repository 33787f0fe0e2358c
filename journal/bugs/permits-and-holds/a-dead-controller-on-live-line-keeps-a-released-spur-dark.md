# A dead controller on live line kept a released spur dark

**Found by** a tester of the roll call round the line, on real processes. A spur's switch was opened in a 700 ms dip of the source, and later released. It waited for a dead controller three sections away.

**Cause.** A regression. The voltage came back before the switch's question was answered, so it could not rule out a hold. Its roll call then had only one way to end, which was an answer from every branch.

**Fix.** A call round the line has a second way to end. A switch says that a section fell with its source if its own last interruption is the last outage of both its sides, and its other side is a source or has a member that says the same.
The caller checks its own interruption likewise.

**Why that is safe.** Each link of that chain was closed, and saw both its sides fall together, so the source's loss darkened the caller's line. A switch whose opening darkened it has another cause latched, or an interruption whose counts are of an older outage.
The word is for one call, and counts only from a member whose count of voltage changes is current. It gives no leave. It ends a call that would never have been owed had the question been answered sooner.

**The same after a real hold is no bug.** `open BA`, `open X`, `close BA`, `release X`, with A4 silent. In one world A4 is dead. In the other it is cut off, and an operator fed the line beyond it through the tie during the hold.
X and all that it can hear see the same. Holds forbids X's close in the second world, so x waits for an operator's close in both.

**Tests.** `a_spur_that_was_opened_in_a_dip_waits_for_no_dead_controller_on_live_line` failed before. `no_dip_before_the_hold_or_during_it_lets_another_branch_be_fed` guards the other way. `larkspur-model walk --seeds 300` breaks nothing.

**Cost.** One byte more in a status while it settles a call.
