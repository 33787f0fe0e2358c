# A switch that turned in an island and fell silent lost the hold

**Found by** a tester of the fix for [two restarts in an island](two-restarts-in-an-island-spare-the-line-behind-a-handle.md), on real processes. A crew pulled A1's handle, and solar held the line up. A1 and A2 restarted, and A2 then died. The tie fed the held line.

**Cause.** The census still turned A2 round. Its last word to the tie was that it drew load from the tie's section, with no bar, since the island was still live.

**Fix.** Where the grid has generation, a switch with no key holds up the census of its live supply side for 2.5 s, by when any island has fallen. Usually the census of the side that it feeds ends first, and so ends the wait.

**Wrong guess.** The first fix let the switch turn, and only kept it from sparing a side.

**Test.** The regression `a-census-in-an-island-turns-no-switch`.

**Cost.** A switch that really feeds against its marks, or against its normal direction with no marks, gets its key up to 2.5 s after its start.

**Not covered,** by reading: a switch that had already been 2.5 s without a key when the island began can still be turned.
