# The console listed no switch whose position was unknown

**Found by** a tester of the control room. `status` listed a slow tie as `unknown`, and the console had it in none of its lists.

**Cause.** That condition was kept out of the outages, and put nowhere else.

**Fix.** It has a row among the things that are off normal.

**Test.** `doubts.test.js`.

**Cost.** None.
