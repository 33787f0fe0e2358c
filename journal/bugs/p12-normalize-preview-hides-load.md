# Return to normal "energizes nothing that is dark", and seven sections went live

**Found.** By a tester of the live page (also U19). At the backup's breaker, the order hands load back to the repaired feeder, and the
sections that waited behind that load come back.

**Cause and fix.** The preview listed the dark sections of the breaker's own feeder, located ones included, and no others. It now uses
[the same bound as every lift](p1-release-preview-hides-load.md), from both sides of each of the feeder's ties.

**Test.** `previews.test.js`, "a return to normal at the backup names what waits on the other feeder".

**Cost.** It says "may energize" where it said "energizes".
