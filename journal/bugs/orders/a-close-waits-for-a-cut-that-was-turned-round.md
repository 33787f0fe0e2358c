# A close waits for a cut that was turned round

**Found by** the regression `a-new-store-strands-the-line-beyond`, once [a change of pacing](../../fewer-wake-ups.md) had moved its timing. On one seed in 41, a `close` landed and was told "outcome unknown" 3.7 s later. No release had this.

**Cause.** The close would have made a ring, so it asked a neighbour to open, and its answer waited for that move to be logged. A restoration then turned the neighbour round. The ring was gone, and the move never came.

**Fix.** The wait ends when that neighbour has given up the section's key and draws load from the section. Only a switch that has stayed closed does so.

**Test.** That regression, on seed 1162.

**Left.** A switch that is turned round with no load behind it can't be told from one that has opened, so the outcome is still told as unknown.
