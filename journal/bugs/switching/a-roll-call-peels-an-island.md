# A roll call had an island cut off one section at a time

**Found.** In the `mixed` storm of seed 7310009. A tie had its key and its grant, and cut one more section off its island every 0.8 s in place of closing. On a line of 14 sections that takes 10 s and 20 moves.

**Cause.** A switch that opens inside a line which a hold darkened calls the roll, and bars its side until that is answered. Its record showed that bar like one that lasts.
If the key was already at the tie, the tie planned again and cut the barred section off. That cut then called a roll of its own.

**Fix.** A record shows the bar of a roll call only once a silent controller holds the call up, or it is 2 s old. Until then the close waits for it. The bar itself is unchanged.

**Test.** In `verify/tests/capacity/room.rs`: `a_plan_cuts_nothing_off_for_a_roll_call_that_is_under_way`.

**Cost.** A plan goes round a roll call that is never answered up to 2 s later. 1,500 seeds each of `all`, `holds`, `operators` and `dense` fail on the same seeds as before.
