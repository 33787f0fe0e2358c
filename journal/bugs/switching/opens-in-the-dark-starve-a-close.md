# Opens in the dark starve a close (not fixed)

**Found by** a storm of operators' orders on the imported case533mt_hi, in `sim`. Opens overlapped in a dark island, and its breaker closed 5.1 s after it had tripped.

**Cause.** Since [a-repair-lets-a-close-overtake-an-opening](a-repair-lets-a-close-overtake-an-opening.md), every switch that opens in the dark holds closes back, and no open waits its turn.

**Considered.** Leaving out an operator's opens would end the wait, but such a switch can part under fault current like any other. In that storm the breaker tripped again when it did close.
A fix has to make a new open wait for a close that is held back, which needs word of that close to travel down the island.

**Test.** `known-issues/restoration/opens-in-the-dark-starve-a-close`, which is expected to fail.

**Tried: closes in the dark give way.** A close between dark sections also holds a restoration back, since its hold stands until it lands. In fa9e2e75 such a close waits for up to 2 s while its island is being restored after a trip.
On eight `whole` storms behind the ordinary relay, from seed 9900000, 93.46% was on time without that and 93.87% with it. The median rose from 3.42 to 3.51 s, and 25 feeders missed a deadline either way. That is within the noise, so it was taken out.
An open must still go first, since it may be a crew's last chance to keep that line dark.
