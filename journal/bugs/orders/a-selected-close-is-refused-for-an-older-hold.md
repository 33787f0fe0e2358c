# A selected close was refused for an older hold

**Found by** a tester of the orders. N1's controller was dead, and N2 was held. A close of the tie, 3 s after its select, was refused because N2's hold "may be newer", though that was 6 s older.

**Cause.** A close that is 1.8 s old needs word from the line above. For a silence there, `newer_hold` named the newest hold that it knew, even one that it had dated as older.

**Fix.** Word of the silence carries the hold that darkened the line, if one is known, and only that is named. Otherwise the close is refused as `unreachable`, in the silent controller's name. Both sentences say that `ask close` is new enough.

**The close is still refused.** Take two worlds. In one N1 is dead. In the other it is cut off, its handle darkened the line, and a second crew has taken that hold between the select and the operate.
They look the same from N2 and the tie, and Holds forbids the close in the second. 0.6.0 closed in both.

**Test.** `a_delayed_close_below_a_dead_controller_is_refused_in_its_name_and_not_for_an_older_hold`.

**Cost.** The refusal as `unreachable` comes at the order's deadline.
