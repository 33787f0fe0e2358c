# Verdicts: no close onto a fault, and no healthy section located

## The problem

Version 0.5.0 broke an "always" promise in 66 of 8,000 simulated runs behind its own driver (`--skew-ms 100`; 2,000 each of
`all`, `sensors`, `switchgear` and `worn`, from seed 9200000). Fifty were closes onto faults. We sorted them by cause before
mending any.

| runs | cause |
| --- | --- |
| 47 | Lagging polls hid that a second fault had taken over the current. |
| 13 | A healthy section was located, or a switch moved too soon. |
| 3 | A close from a dark section outran that section's verdict. |
| 2 | An order was judged on a reading older than itself. That also gave 215 false reasons. |
| 1 | An open was sent before a current had shown. |

With no driver, 15,500 runs broke eight, and five of those located a fault that had gone. Users' cases then added three kinds
that no random run had: voltage that inverters hold up, a dead recloser that closes in the dark, and a driver's stop.

## The first four rules

1. An order waits for a reading that is newer than it (56e8fa44).
2. The driver plays back the relay's dated log (7ca99565).
3. A close from a dark section waits for its holder's report on this outage (55f5c65c).
4. Quiet before a current shows healthy voltage only at a source, since further down a nearer fault may have had the current (7aeb476e).

| the same 8,000 seeds | always | closes onto faults | false reasons | late |
| --- | --- | --- | --- | --- |
| 0.5.0 | 66 | 50 | 429 | 252 |
| 1 alone | 67 | 50 | 233 | 262 |
| 2 alone | 11 | 1 | 277 | 126 |
| 3 and 4 alone | 63 | 46 | 441 | 220 |
| 1 to 4 | 8 | 0 | 58 | 126 |

On 6,000 other seeds "always" fell from 50 to 5. The log's gain needs good stamps: in 2,000 `sensors` runs there were 27 closes
onto faults with polls, 9 with stamps good to 16 ms, and none at 4 ms.

Rule 3 had a bug that only the whole test suite met. It looked for the holder among the other members, so a switch that held
both keys waited for ever.

These lost. Leaving every doubt dark behind polls took the on-time share from 98.6% to 46.7%, since each plain fault leaves
doubt above it. Reading again after the trip does nothing, since the first fault has already lit the indicator. Believing any
counted trip cut the late runs from 126 to 37, and failed a test that guards crews.

## Suspects

Rules 3 and 4 raised wrong verdicts from 1 to 3 in 8,000 runs with no driver. When a nearer fault takes a current, two worlds
follow that look the same: the first fault has gone, or it is still there. So only a current that lasted until its outage is
`located`. Any other makes its section a **suspect**.

The first form said nothing of an older current and latched nothing. It took wrong verdicts to 0, and Locate's misses from 3 to
147. A suspect is now announced when `located` used to be, as a refusal, and is latched and cleared in the same way. So a crash
can't lose it, and the only change is the word.

One thing does differ. A suspect rides a dip through, since the flicker that it stands for may have gone. Making it wait for the
hint that the outage stands left 5 faults in 6,000 runs unisolated, so it waits only for the ride-through.

## Voltage that generation holds up

Inverters can keep a faulted line live for 2 s after its trip. A fault record ended after 200 ms of voltage, so the fault was
forgotten, and an operator's close onto it was "done".

**The rule: unbroken voltage shows nothing about supply until it has outlasted an event by 2 s.** It has these parts.

| part | what it does | alone, in `solar` |
| --- | --- | --- |
| A record comes back | If the voltage that ended it falls within 2 s, it stands again, with its true age. Members' ages still compare, since all see the same fall. | |
| The opening is the cause | No sensor shows which side an opening has cut off while both are live. The key that the switch trapped does (`evidence/island.rs`). | 512 failed runs of 1,500 became 93 |
| The trip's word goes down | Only the tripped device knows that its current lasted until the supply went. It says how long the island lasted, and a current as new as that is located. | |
| Sagged voltage ends no record | A relay's undervoltage element shows a fault in the island, or a nearer one. | 3 closes onto faults in 1,500 became 0 |

Keeping every record for 2 s was the obvious design, and we didn't build it. A live section with a record blocks closes from it,
so each restoration below a recloser would have waited 2 s. A record that only comes back blocks nothing while the line is live.

We expected its return to cost Restore on grids with no generation, and planned to tie it to `der_kw`. It cost 3 runs in 6,000
of `sensors` and `switchgear`, so it is always on. That matters, since utilities seldom know of all their rooftop solar, and
motors hold voltage up too. Only the costlier parts need `der_kw`: a lost source vouches for nothing if a current came before it,
and a dead sensor's record waits 2 s longer.

The return broke one thing that we had not foreseen. A verdict waited only for members with an allowance, since no other can have
been closed. But a recloser that has tripped gives its allowance up once its record ends, and that record can now come back. An
old current therefore waits for every member.

The sag point had been tried before, and shelved as showing no gain in 8,000 runs. Those runs had no generation. The return alone
mends `nearer-faults-in-turn-outlast-a-record`, but an island can outlast several shots, and a sensor that fails and recovers in one
looks like a break in the voltage. Only the sag point mends those. The SEL-351A's manual lists an undervoltage element for each phase
among the bits that its logic and its event log can use. A simulated relay with no log has no such point, so both designs are tested.

At first every relay recalled its records. Beside a dead voltage sensor the record of the current out could not come back, so the
current in made a suspect of a healthy section. A relay that has shown full voltage for 200 ms has ruled a faulted island out, so it now
recalls only a current out. That is harmless, and answers the record of a relay above that can't tell sags.

The swarm and the model then found five more places where an island's voltage had passed for supply.

| what went wrong | rule |
| --- | --- |
| A key was passed on while its island was live, to a holder with no flag | A key stays until its island has fallen |
| A stand-in's record was reset after 900 ms of voltage | It waits 2 s longer where there is generation |
| Behind a driver, a short island's trip dated its own record afresh, and 38 runs of 1,000 located the healthy section above | A pickup that the log has dated keeps its date |
| Sagged voltage before a shot passed for quiet | Quiet needs full voltage, and closed contacts |
| A lost source vouched for a line that a reclose had joined to its island | It vouches only for what has been closed for longer than an island lasts |

**What can't be done.** Without word from the tripped device, a current that ended 0.5 s before the fall has two histories. The
supply was cut and an island lasted, or a nearer fault took the current and this one has gone. We name a suspect, which misses
Locate's letter in about 2% of `solar` runs.

## Dead voltage sensors

A closed switch with both sensors dead can't age its record, so an old current passed for new.

- **Taking its current only for a doubt** (f7d79762) is safe, and left the load above every plain fault dark. It failed a
  regression that has asked for that load since 0.4.0.
- **Dating it by the load current** won. Load ends with the voltage, so load that outlasts the pickup by more than a shot gives the
  current its age. A nearer fault within 160 ms is still missed there.

Sensors that die unreported also look like an outage, whose "no current" then passed for a report on the next real one. Two
earlier tries in the driver had failed. Holding such a report back would slow every restoration behind a driver, so only the
announcement waits, while a member that reads dark still shows load or has an event to tell.

## Currents shorter than a poll

The model's walks closed onto a fault after a blink of 0.1 ms. Its current fell between two polls while a slow indicator was still to light for the
one before, so the blink passed for healthy voltage. With a slow indicator, a live spell of one poll or less now disproves nothing.

A nearer fault in the last poll before a trip still looks like one fault. The breaker closes once, and that section is then located.

## A dead recloser that closes in the dark

A switch waited for a silent recloser's report if the outage came within a dead time of a current. The wait was worked out afresh
at each outage, so the breaker's next shot ended it. But a recloser that closes with no supply has not tried its line. The wait now
stands until the section has been live for a whole dead time.

## Time in the interlock

The interlock was said to be safe under any requests, but believed seven that reported time, such as "the flags have shown". The
code that made them was outside it, and the model checker replaced that code with the truth. So the dead recloser's bug was where
no model could reach.

Each step now brings the time, and which neighbours are silent. The waits are in `evidence/timing`, and the model and the bench
run them. One wait had ended early when restoration gave a member up, and now only runs out. There were two constants for the longest
shot, of 140 and 160 ms. The second is now the first plus a poll.

## A dead time hid load above its plan

A recloser told of its draw as idle after 1 s of a dead time. The switch above took a lower flow for a fall in load after 1 s too,
and won that race. Where load is above its plan, the draw is now told at once. Elsewhere nothing more is sent.

## Measured

On the same ten storms (`bench quick --seed 970000`), moving the waits and adding the rules for islands took `faults` from 99.61% on time to
99.63%, and `whole` from 96.90% to 96.65%. The noise in `whole` is about 0.3 points. That was before relays that tell sags stopped recalling records.

These are fresh seeds, from 7300000, shortly before the last three mends. The table counts runs that broke an "always" promise.

| profile | no driver, 4,000 runs | behind a relay with a log, 2,000 runs |
| --- | --- | --- |
| `sensors` | 1 | 0 |
| `solar` | 2 | 0 |
| `all` | | 2 |

One of those in `solar` closed onto a fault, and is the last row of the table of islands. The other passed a rating that generation had hidden.
The one in `sensors` is `a-cut-off-island-moves-in-a-dead-time`. The two in `all` locate a healthy section after a restart.
