# A return to normal hunted a tie

**Found by** a tester of the fixes. A tie closed three times in 7 s, and its load blinked each time.

**Cause.** A handover books what its island draws beyond the plan, but that figure needs 1 s to stand. The tie had just picked the load up, and planned the handover 200 ms later, for the planned load alone.
The switch that was to take over knew better, and did not close.

**Fix.** A move of live load counts the excess that is measured now, even if it has yet to stand.

**Test.** The regression of this name. It broke No hunting on 23 of 30 network seeds, and now on none. **Cost.** None known.
