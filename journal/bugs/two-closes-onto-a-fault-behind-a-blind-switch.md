# Two closes onto a fault behind a blind switch

**Found by** a search for a listed limit. W is blind and doesn't say so, and b faults behind it. W is opened, and later closes onto the fault. The section above is blamed again, and a tie closes onto b too.

**Cause.** W shows no current either time, so each trip looks like a fault on the section above. A real new fault there, just as W closes, reads the same.

**Fix.** The safer action. A switch that opens with its supply faulted and no current seen latches that its other side is untried, until that has been live for 300 ms. If it is closed, and its supply is blamed again before then,
that side is in doubt. The memo's stored permits gave up one bit for it.

**Test.** The regression of this name.

**Cost.** If a repaired section really faults again within 300 ms of the close below it, the section beyond stays dark until a repair report. A switch that never opened, or whose voltage sensor has failed, is not tried this way.
