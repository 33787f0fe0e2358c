# A neighbour that only answers is taken for silent

**Found by** a test of [longer waits for answers](../../fewer-wake-ups.md), which also failed on the code from before them. With ten changes a second down a line of 12, 5% lost and 10% late, some live neighbour counted as silent 69 times in ten minutes.

**Cause.** Each new batch of records put off the repeat, and asked for an answer within 300 ms more. Five batches counted as five asks. So one lost answer left the neighbour only one or two more chances in the 450 ms that silence takes.

**Fix.** Once an answer is overdue, a batch asks for one within 40 ms. Once it is long overdue, the batch goes again every 45 ms. The same run then had one such silence.

**Test.** `a_neighbour_that_only_answers_is_seldom_taken_for_silent`, in `crates/mesh/tests/suite/cost.rs`.

**Cost.** A few more repeats to a neighbour that has died, until it is silent.
