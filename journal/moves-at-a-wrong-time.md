# Moves at a wrong time

Fresh swarms and walks of 4d988104 broke Ride-through, Switchgear, Holds and the harness's own rules. None had been traced, and the
known issue for Ride-through gave a cause that was wrong: no second fault's dead time had any part in it. One promise hid four causes.

## Ride-through

| seed | at fault | cause | rule now |
| --- | --- | --- | --- |
| `cold` 2471335, 2570082 | controller | Cold load overloaded the normal layout at a reclose. Word of the excess came down before the record of the reclose did. A switch saw its feeder as open, took its own load for picked-up load, and shed it. | An excess that comes with no cut has come down the normal layout, so a switch that feeds in its normal direction chooses none for it. |
| `cold` 228 | controller | The same, with the switch's own excess, and a breaker whose controller died as it reclosed. | An open feeder in the view counts only if a closed tie explains the voltage. |
| `worn` 4100106, skew 100 ms | controller | A switch opened in a dead time to cut a ring for a join, which was then refused. | No ring is cut after a trip until the outage stands. |
| `cold` 2470368 | checker | A tag locked a recloser out, and a tie restored its section before the reclose was due. The checker learns of a lockout only when it is due, so it took that voltage for a supply that had come back. | An outage whose device may be tagged, and has not reclosed, keeps nothing waiting, dark or live. That was already so while it was dark. |
| `bypass` 8200083 | checker | A tag hung at the bypassed switch, so the merged grid lacked it. Its copy had locked the recloser out. | A hot-line latch that the trace shows at the trip counts as a tag, for Ride-through alone. |

The first rule alone left seed 228 broken. The second alone was not tried: a tie that feeds outwards would pass for a supply.
The second has a price. If a tie's controller dies before its record of the close has gone out, no switch beyond gives up load for its own overload.
Relieve doesn't bind then, since the sections are not together.

## An overdue open

A switch that opens in the dark tells the section above to hold its closes back. An overdue open counted as a jam, which ended that word,
though the contacts could still part (`worn` 2471764).

| option | result |
| --- | --- |
| Keep the word up for as long as the contacts travel | Safe. With a delay of 20 s the section was refused as `busy` until the open landed, which breaks Refuse. |
| Also give the section up, as beside a switch that is jammed on a fault (chosen) | It is refused as `switch_failed`, with the switch's name. No message has a new field: the slow member sets `lost`, which only the holder had set. |

Only a `switch` does this, since breakers and reclosers can part under fault current. The price is that a mechanism which sticks without saying so keeps a dark section above it dark until its handle is pulled.

## A hold that came back in a dead time

The harness was not at fault in `cold` 2471135 and `solar` 2472191. A neighbour had lost its disk, and its stub made a restarted breaker set a hold, which
[a stub may do](lost-latches.md). The keeper drops such a hold if the switch is closed, but this one stood open in its dead time, and the hold locked it out.
The hold now waits for the sequence. It lapses if the device closes, and is set if that stays open. Dropping it at once would rest a crew's protection on one point of the relay.

## The rest of a held line

All four were found by walks of the model. Each fix let the walks show the next.

| walk | cause | rule now |
| --- | --- | --- |
| `thin-backup` 18608 | The held switch had set off to close before part of its line was fed, so it warned nobody. A switch on another branch heard that part was fed, but had no leave to give back, and forgot at the next voltage. | The word goes to every switch behind the hold, and each latches it once it is open. |
| `chain` 4200050 | The held switch heard as it travelled, and its close landed in the dark. | It forgoes its leave wherever its contacts are. |
| `junction` 4201343 | An operator's join to a held section landed under another operator's close. A join in the dark warns nobody, and the close saw only an open switch. **The hold still stood.** | A switch that has been allowed to join over a bar passes warnings on, as one that feeds does. |
| `two-ties` 4200681 | A second held switch on the way marked itself as warned before it had passed the word up. It depended on which side was A. | The word crosses the switch first. |

Each showed about once in 12,000 to 45,000 walks, so clean runs of this size don't show that none is left. After the last, 45,000 walks with sound sensors (from seed 4200000, which had shown it)
and 90,000 fresh ones without faults (from 4210000) broke nothing.

## The search from seed 5

It had not finished in 9,000 core-seconds, and a livelock was not ruled out. With no choice at all, one deviation was enough to keep it from finishing.
Nine sampled runs had 158 to 208 moves, of which the walk made 109, and each came to rest. The walk leaves three errands and three delays, and a deviation adds a fourth.
Each may end at any of some twenty waits, and the time is part of the state, so few of those orders meet again.

| bound | states | core-seconds |
| --- | --- | --- |
| One choice, no deviation, any early ends | 2.0 million | 127 |
| One choice, one deviation, no early ends | 8.0 million | 398 |
| No choice, one deviation, any early ends | unfinished | stopped at 200 |

Once the interlock gave notice of its opens, every walk changed. The search from seeds 0 to 4 then had not finished in 13,000 core-seconds, and had broken nothing.
`.ci/checks/model.sh` names the seeds that now get these bounds too. That is a smaller search than before, and no second reader has checked it.
Later changes to the bars moved that state from seed 1 to seed 2, whose search was stopped after 5,000 core-seconds, so those two changed places.
Those from seeds 4 and 12 were then stopped after 1,000, having broken nothing. Seed 4 has the smaller bounds now. Seed 12 did not finish under those in 650, and we have not found out why, so it is left out. Seeds 18 and 19 have the full bound in their place.

CI runs the first two. The full bound is still out of reach from this seed. A run that has not come to rest after 1,000 moves now fails, and none did.
The search had also pruned a cycle of chores as a state that it had seen. It now lets each pruned state settle first.
