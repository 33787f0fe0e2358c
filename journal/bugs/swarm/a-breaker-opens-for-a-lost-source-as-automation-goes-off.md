# A breaker opens for a lost source as automation goes off

**Found by** the swarm: seed 8210191 of `export`. 0.6.0 fails too. [The rule for verdicts](../../what-locates-a-fault.md) has since ended it.

**Cause.** A fault draws current and goes before any trip. The source is lost within the 200 ms of clean voltage that end a fault's record, so the section is a suspect.
The breaker opens to isolate that, and not for the lost source. Faults of 0 to 60 ms all show it with the loss at 200 ms, and none that was tried does with the loss at 600 ms or later.

**Why it is left.** Any shorter proof has the same edge, and risks clearing a fault that stands. The checker could count the suspect as "a fault" under Ride-through, but that is a new excuse, and was not made.

**Test.** `crates/verify/regressions/a-breaker-opens-for-a-lost-source-as-automation-goes-off`.
