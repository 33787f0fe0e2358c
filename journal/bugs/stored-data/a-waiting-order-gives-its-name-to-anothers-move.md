# A waiting order gave its name to another's move

**Found by** a tester of orders. It was left over from [an earlier fix](log-names-the-wrong-person.md).

**How it showed.** A `close` waited at a switch, and an order with the same id at another controller had that switch open. The opening was logged under the name of the close's giver. So could a breaker's be, under that of an approval from days before.

**Cause.** A move carries only its order's id, and any order of that id that could move the switch lent its name.

**Fix.** An `open` or a `close` names only a move in its own direction, and an approval only those within its life.

**What is left.** An approval can't be told from another order with its id within those 95 s. That needs the order's controller in each cut that is asked for. Ids that `ask` and the console make don't collide.

**Test.** `neither_a_waiting_close_nor_an_old_approval_gives_its_name_to_an_opening_with_the_same_id`.

**Cost.** None.
