# The checker called a refusal for an unfit relay false

**Found by** the swarm behind relays with no log. `automation on` was refused with the unfit relay's name, as docs/relays.md promises, and the checker said that nothing was in its way.

**Cause.** The checker took an unfit relay as a reason for its feeder to advise, but not as a ground for refusing this order.

**Fix.** It is a ground for `automation on` alone. The relay must be of that feeder, the trace must have it as unfit since 2 s before the order, and the refusal must name it.

**Test.** `automation_on_may_be_refused_for_the_relay_that_is_unfit_and_while_it_is`, which also has a wrong name, another feeder's relay and one that is fit again break the promise.

**Cost.** None.
