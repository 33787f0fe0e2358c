# A select that waited in a frozen gateway ended a later hold

**Found by** a tester of the connectors.

**How it showed.** A master's select waited 2 s in a frozen gateway, and meanwhile a crew's `open` was done. The master operated as soon as the select was confirmed, and the switch closed.

**Cause.** A select was dated when it was read. [The earlier fix](frozen-gateway-ends-a-later-hold.md) took that as never later than the decision, which holds only if a person acts between select and operate.

**Fix.** The gateway notes each pause of over 250 ms. Until it has run for 250 ms more, a select is dated from the start of that pause.

**Test.** `a_close_whose_select_waited_in_a_freeze_is_older_than_all_that_came_meanwhile_and_an_open_is_not` in `crates/scada/src/commands.rs`. In the tester's case the line stays dark.

**Cost.** A select that truly came just after the thaw ends no hold from the freeze, and must be given again.

**Not covered.** A shorter pause, or a select that waits in the master or the network. An IEC 104 time tag is still only checked to be within 10 s, since the master's clock may err by that much.
