# Asking less of a relay

**Problem.** [The manuals that we read](the-ordinary-relay.md) show relays that lack what the driver asked for. Breakers and most load-break switches sense voltage on one side, and counters need the relay's own logic.
And a DNP3 file, a maker's own object or an overflow bit that never clears kept a controller down for good. No real relay has been tried, so all of this is from the bench.

## Objects that can't be read

DNP3 objects have no length, so an unknown one hides the rest of its fragment. The master never confirmed such a fragment, and so met it in every poll.

| option | why not, or why |
| --- | --- |
| Confirm it, and call that a gap | A handle that was pulled and raised while the driver was away may be behind it, and would hold nothing. |
| Only ever read the binary events, by name | The maker's events then fill a shared queue, and push ours out. |
| Always read the values by group | A level 1 outstation need not allow that, and works today. |
| **Change the question only after a flaw** | Chosen. Values are then read by group. Binary events are fetched by name until there are none, and the rest is confirmed once, in a gap. |

Files and data sets carry their length, and are simply passed over. A binary event that comes between the last two reads can still go unread, as in any overflow.

## Bits that stick

An overflow bit can't show a second loss, so each answer that had it was a gap. But a queue that has overflowed is full. So once the bit has stood through two empty answers, it is believed only with 32 events or more in two polls.
Two polls count together, since events take up room until they are confirmed. This assumes a queue of 32, which the manual now asks for. A bit that says that events wait is disbelieved in the same way, and only in an empty answer.

The first two answers of each connection are still a gap. To keep the finding across connections would also have trusted it across a restart of the relay.

## One side

| option | why not, or why |
| --- | --- |
| Show the line as "closed, and the bus is live" | The study's way. It is false whenever a tie or generation feeds the line of an open breaker, and 42 of 200 `solar` runs failed, against 5. |
| A new kind of side in the controllers | Every rule on voltage would need a third case. |
| **Show it as a sensor that has failed** | Chosen. It is never false, and the controllers and the `sensors` swarm already have that case. The controllers did not change. |

It must be accepted as `one_sided`, since one unreported failure then leaves the switch with no voltage at all. An open switch with a new store holds itself once, as it can't see that its far side is live. We had not foreseen that, and left it, since it is the safe side.

We replayed 756 of the small regressions and stories behind relays, 3 s later and with the sensors failed from the start. They are the hardest cases that we have. The checker excuses more beside a failed sensor, so the count is a least.

| sensors | runs that break an "always" promise | kW restored by `study`: case16ci; case33bw; case70da |
| --- | --- | --- |
| Both sides | 0 | 85,200; 108,810; 75,267 |
| Breakers sense only their bus | 2 | 85,200; 109,020; 75,267 |
| Line switches sense only their supply too | 4 | 78,200; 105,280; 71,725 |

So a bus sensor alone cost no load after single faults, and one-sided line switches 3 to 8%. On case136ma they cost 14%, and on IEEE 123 nothing. In the replays reclosers were one-sided too, and one more run broke a rule of the harness.
**Not every promise is kept.** Each of the four needs another sensor to fail unreported. Three give a wrong verdict, and one closes onto a fault. They were there before for any sensor that had failed, but a missing sensor makes them likelier. One no longer shows after other changes to the verdicts, and three are known issues. That is why such a feeder only advises by default.

## Counts

The driver already counted changes of voltage, openings and trips from the log. It now counts `panel_opens` too. [We had refused that](dnp3-driver.md), since such an open could vanish in an overflow.
So each gap now counts as one. That holds a switch that stands open, and costs a `release` for each tie whose relay restarts.

Two things remain the relay's. `store_count` is of use only because it is not on the driver's disk. The direction latches show a fault that passed during a gap, and we did not try to do without them.

## The study's other mismatches

| mismatch | where it stands |
| --- | --- |
| Events later than 100 ms | Unchanged. A late event is a named gap, and `check` finds it. |
| Untimed events, and a clock that can't be read | The driver names the first and stops. The heartbeat stands in for the second. |
| Status 6 for local mode | Unchanged. It is refused late, since it may also mean a move that stuck. |
| Another master sets the clock | Unchanged. It is a gap. |
| Single-pole trips, slow trips, and no voltage beyond a bolted fault | Not tried. |

## The worked map

The Form 6's list was cut short in the excerpt that we could read, and had no index beside each point. The SEL-751 lets the user give each index a label, so [its map](../docs/reference/sel-751.md) needs no number of the maker's. It uses both changes above.
