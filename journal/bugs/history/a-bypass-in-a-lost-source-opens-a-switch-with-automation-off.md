# A bypass in a lost source opens a switch with automation off

**Found by** a tester of the controllers under load. 0.6.0 moves nothing.

**How it showed.** Automation was off and the source lost. An operator bypassed a dead tie, and a switch of that section opened, though no fault current had flowed.

**Cause.** A dark section with a new boundary becomes a suspect, since a fault's record may have left with the old member. A made-up current stands for that record.
With automation off, `motive_to_open` isolates a faulted section even where it knows of no trip, and it took that current for a real one.

**Fix.** A section that is accused only by a lost record is no fault for that rule, like one given up for a jam or a failed sensor. It is still isolated after a trip, or with automation on.

**Not of this kind.** In [a breaker opens for a lost source as automation goes off](../swarm/a-breaker-opens-for-a-lost-source-as-automation-goes-off.md) the current is real. [The rule for verdicts](../../what-locates-a-fault.md) has since ended both.

**Test.** The regression of this name, which failed in 19 of 20 seeds.

**Cost.** With automation off and no trip known, such a suspect stays joined to its neighbours. A returning source energizes it, as it does during a ride-through.
