# The model made an open that a port drops

**Found by** the model's walks in CI, seven of which broke Switchgear once [the checker's excuse for a pause](the-judges-gave-excuses-that-the-promises-do-not.md) had gone.

**Cause.** An open was decided with no fault current, waited, and was made under one. A port drops such a move (`Gear::take`), and so does the simulator. The model had no such rule, and the excuse hid that.

**Fix.** The model drops an open if fault current shows that did not when it was decided. It still makes every other late move. The product and the checker are unchanged.

**Wrong guess.** A change to the interlock. The older build counts the same states and closes in these walks.

**Test.** `when_a_fault_overtakes_an_open_that_waits`.

**Cost.** A walk that has such an open goes on differently after it.
