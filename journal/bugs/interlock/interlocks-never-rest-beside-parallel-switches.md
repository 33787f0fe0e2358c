# The interlocks never rested beside parallel switches

**Found by** the model's walk `parallel` 2665.

**Cause.** A call up the line crossed A1, and came back through the parallel T1, which could not hear that the section had a nearer caller. T1 took A1's answer to that caller for an answer to itself, and A1's rested on T1's.
Each turn took a millisecond off the hold's age for drift, so each was news.

**Fix.** An answer names the hops of the call that it is for. So it can rest only on answers to calls that have gone further.

**Test.** That seed in `in_walks_that_once_broke`.

**Cost.** One byte in each answer.
