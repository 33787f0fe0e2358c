# A starved known issue ran out of time

**Found by** a whole run of the checks.

**How it showed.** `stress/radios-congest-on-the-largest-sections` "could not be played". Alone it takes 30 s, and shows its bug.

**Cause.** Simulations run at idle priority beside the swarms, and their limit of 300 s was on the clock.

**Fix.** A simulation gets 300 s of processor time, as the mutants do. Scripts keep the limit on the clock. No scenario or verdict has changed.

**Test.** The `known-issues` check itself, which failed in that run.

**Cost.** A simulation that blocked without computing would be ended only by CI's own limit.
