# A sensor that shows nothing proves nothing

## The problem

With [bars](bars-and-leave.md) and [the rules for verdicts](verdicts.md) in place, 6 of 62,000 fresh swarm runs with no driver still broke an "always" promise, and so did 11 of the
model's walks in CI. With the known issues, they had these causes.

| cause | what went wrong | rule |
| --- | --- | --- |
| Darkness was believed | A sensor failed in an island, and the switch closed onto it | Wait out the island |
| | A close landed while its controller was frozen, and a hold above then darkened the line. The fed side's dead sensor said that nothing had been fed. This was found by reading | Only the driver's latch of an opening shows that |
| An island passed for supply | A census gave a faulted section's key to a closed switch, which dropped the suspicion and would have dropped a bar | A key that is made on live line believes no voltage while a member contests it. A holder heeds any member's flag |
| | A blind switch that opened in an island dropped its doubt | Voltage that outlasts the opening keeps it |
| Spells were miscounted | A sensor's flicker made a current in seem older than the current out | A current that left in a later spell than any went in is a doubt |
| | A switch opened, and left the ledger before its slow flag had shown | It stays until then |
| | A closed switch's sensor recovered under fault current, which counted as a live spell. A frozen controller's stand-in missed a dip | A recovery is no spell, and a stand-in counts its other side's |
| | One relay's poll caught a blink's current, and the next relay's did not | An exit before a blink may have recurred. Applied to vague records too, that lost a verdict behind a polled driver |
| A repair was undone | It ended a doubt that the same step raised again, for ever | A reset record raises none |
| A dip passed for an outage | A section was given up for a silent or stuck member | Only a faulted one is isolated before the hint or the ride-through |
| | An opening that landed in a dead time gave the hint | It waits for the lockout, or for its supply |
| Word ran round a ring | "A bar binds" and its withdrawal chased each other | An open switch keeps that word until it has leave |
| The checker was wrong | See below | |

## Waiting out an island

An island that falls and a sensor that dies look the same, and One source allows for any number of failed sensors.

| option | verdict |
| --- | --- |
| Wait only where a sensor has reported its failure | Not built. The model fails sensors unreported too. |
| Believe two sensors, or one closed switch on watch | Not built. It would cost nearly nothing, and takes two or three failures within 2 s to break. It is the design to take if the promise is ever relaxed. |
| Keep the free key for 2 s | Not built. The walk and the booking would come after the wait. |
| **Wait 2 s from when the feeding switch opened or began its watch** | Chosen. Isolation, the walk and the booking run meanwhile. |

Line with `der_kw` is now dark for at least 2 s and a close's travel, where it was about 1 s. That is a real cost on grids with generation, and it falls on the curve more than on deadlines.
With all the rules above, runs that only missed a deadline went from 71 to 74 in 5,000 of `solar`, and stayed at 5 in 3,000 of `export`. Counting from the watch rests on what Holds assumes, that a closed switch
on live line shows voltage or load current. Counting from the key's release would not, and costs another half second or more.

## The rest of a held line

Once an operator has fed part of a held line, the rest is to come back only by an operator's close. The warning covered only what lay beyond that part.

| option | verdict |
| --- | --- |
| The switch above the fed part bars its other side | Not built. Planners would cut that one section off and restore the others. |
| Flood a mark through the outage | Not built. A bar may only be waiting for a dead controller, so that would strand line that no hold darkened. |
| **Word goes up, and the held switch alone latches it** | Chosen. Its bar then outlasts its hold, and stops every question as the hold did. |

The first form took a restarted closed switch's guess at its direction for voltage, and stranded a feeder in the first 1,000 seeds.

If that word can't arrive before the release, the held switch sees the same as if nothing had been fed, and Restore demands its close. Making the operator's close wait for it would break Operator
whenever a controller off that close's way is down. So the checker excuses a release within 2 s, and sections between that were not together. No standing hold is crossed in either case.

## Where the checker was wrong

| run | why |
| --- | --- |
| A reclose joined an island to a dead bus | The plant let the island fall, and the checker held it up |
| A secretly blind sensor reported its failure for 10 ms, at the trip | No poll need see that, so its flag was wrong |
| A fault drew 5 µs of current, 13 ms after another's ended | That was already a wrong flag, but a trip on another feeder had taken the first one's place in the checker |
| A section was cut off in a dead time, and moved twice | Its outage did not count as an earlier one, since its device had reclosed |
| A verdict on a repaired fault was cleared just after a new fault | A verdict from before the new fault's current is about the old one |

## What can't be done

A slow indicator lights once for two currents that both fall between polls. If the first passed through a section and the second stopped in it, the records are those of one fault beyond.
Restore demands the close in that world. The switch closes once, protection trips, and the section is then located. One walk in 300,000 does this, with currents of 0.1 ms.

## Room during the wait for an island

On mv_oberrhein the 2 s wait made four faults miss Restore with no loss. A tripped breaker kept its whole feeder's 7.9 MW booked until it closed, though it needed 1.2 MW, so a tie on the same source was denied and cut its island.
A switch that waits for a fall now gives back the allowance that it won't use, and asks for what it needs. All four are then in time. Our first guess, that the tie gave way to a rival, was wrong.
