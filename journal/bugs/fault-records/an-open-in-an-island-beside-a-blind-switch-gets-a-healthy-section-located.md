# An open in an island, beside a blind switch, got a healthy section located

**Found by** a tester who checked histories. Solar beyond a blind switch held a tripped line up, and that switch's handle was pulled. The breaker located its own healthy section.

**Cause.** The opening darkened the supply, and left the load side live. To the recorder that is an ordinary opening with its supply still there, so it had no doubt until the island fell.

**Fix.** The trapped key shows that the live side is an island. While that lasts, a blind switch says that current may have left its other side.

**Test.** `a_blind_switch_that_opens_in_an_island_leaves_its_supply_only_in_doubt`, in `crates/verify/tests/faults/blind.rs`.

**Cost.** A fault that really is above such a switch is only a suspect, at least until the island falls.

**Left.** A controller that restarts between the trip and the island's fall has no key to go by. That was not tried.
