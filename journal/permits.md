# Dark by default

## The problem

0.3.0 fed a dark section unless word of a hold arrived, so a lost word was a hazard and a restart needed guesses:
[418 lines of them](holds.md). With one controller dead, the line behind a pulled handle was live again in 2 s. A breaker that its
panel opened was closed within 65 ms. The promises now ask for the opposite: feed only on evidence.

A prototype against 0.3.0 had shown the price, on 4 to 6 storms a row:

| | 0.3.0 | prototype |
| --- | --- | --- |
| Closes that fed a held section, in 8,000 `holds` seeds | 27 | 9, all within the promises' first exception |
| On time: faults only; reboots; 2% dead | 99.45%; 98.23%; 90.98% | 99.42%; 98.38%; 89.28% |

## The mechanism

A permit is a bit for each of a section's last eight outages, named by the count of voltage changes and merged by OR. It is issued
from the switch's last interruption: protection has locked out; the switch opened and is not held; it carried the fault current; it
is a breaker whose source stayed off; or its two sides fell together and one has a permit.

| choice | the design's way | why we left it |
| --- | --- | --- |
| The driver keeps permits in an opaque memo | Write them to the log | The memo outlasts an empty disk, needs no change to the log's format, and also keeps the fault flag and the repair. |
| One latch for the switch's last interruption | One for each side's last loss | It is not overwritten while the switch stays open, so a release can still name the outage that it ends. |
| A section with no permit is a block in the need above it, unless its switch fell together with the supply | A switch between two outages opens | The block is booked with the grant, before the close. So it also covers an operator's close that lands just after its supply has tripped, which broke Holds in one storm in 40. The planner cuts there only if it has to. |
| A close needs a permit only for what it feeds | For a dark supply too | The same block makes that needless. |

An operator's close of the switch that did the darkening books no block, since that close ends the hold. Without that, each of a
storm's 3,000 closes would send one more wave up its feeder.

## What went wrong

- A short dip, then a trip 80 ms later, overwrote a switch's latch before the dip's permit had crossed it, and the island beyond
  stayed dark for good (seed 431). A controller now remembers its last three interruptions.
- That memory is no use to a controller that is dead through both (seed 15662). We looked at working the first one out from the
  counts, but they can't show that the switch stayed closed, and a wrong guess would feed a held line. The driver now says so, in
  one bit of the interruption.
- A dip that is over has its permit at once, so a line that was opened during the dip had one inside the ride-through. We first made
  breaking away wait. But a restarted switch, a failed sensor and a plan each moved switches too: 8 of the 11 Ride-through failures that we traced in
  the `all` and `holds` profiles. Now the permit itself waits at the open switch, and that patch is gone.
- A plan could reach through a close in the dark into an outage with no permit. A cut now waits for one.
- With automation off, a switch isolated a section that was given up for a jam or a failed sensor. It now needs a trip or a fault.

## The price

With 2% of controllers dead the share fell from 90.3% to 88.6% (24 storms, seeds 1000 to 1023). When the dead switch is the last to
carry the fault's current, or the next beyond it, nobody past it has evidence. [Detours](detours.md) win that back where records
have another route. Two hard cases changed their outcome: `dead-controller-before-the-fault` and `dead-controller-beyond-the-fault`.
