# A new store's hold was called an operator's order

**Found by** a tester of the operator's tools. A tie's computer was replaced beside dark line. `status` said that an operator's order held it, and no log had one.

**Cause.** The controller sets that hold as a precaution, and the port had only an order's command for it.

**Fix.** The hold has a cause of its own, which the driver latches, and which acts as an order's does. An operator's `open` makes it an order's, so that a real hold never passes for a precaution.

**Turned down.** Keeping the cause in the controller's note, which a full or lost disk would forget.

**Test.** `the_hold_of_a_new_store_is_no_operators_order_until_one_is_given`, in `crates/larkspur/tests/field/lost_latches.rs`.

**Cost.** One more value of the hold's cause on the port and in the store, and of `held_by`. A driver that ignores the command's operand shows an order, as before.

**Left.** A hold that is set again from the note or from a neighbour is given as an order's, even if a handle first made it.
