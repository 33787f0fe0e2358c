# Judging deadlines from a stream

The checker has to be exact about "for those 5 s one path existed", on traces of millions of records, and cheap on a
million tiny ones.

## Looking back, not watching

Searching again for every dark section at every change costs dark sections times changes, which grows with the square
of the utility. A fixed tick is linear but misses a violation shorter than the tick. Neither was built.

Instead every condition keeps the time at which it last stood, and each breaker keeps 7 s of its flows. At a deadline
the checker finds the paths that are usable now and asks how long each has been. If the oldest is younger than 5 s, it
comes back when that one turns 5. If there is none, the section sleeps until anything changes and is looked at 5 s
later: a path that lasts 5 s can't fall between two looks. A test on random grids checks that the sections that it names are
exactly those found by trying every path.

## False alarms, found on real traces

The made-up traces passed almost at once, which showed only that they and the checker shared one reading. These came
from the swarm and the storms.

| alarm | what was wrong |
| --- | --- |
| `no_capacity` "does not hold" | The only path crossed a fault that had never drawn current. No controller can know of one. |
| `no_path` "does not hold" | It was judged on the instant, after a repair that could not have been heard. A reason then held if it was true at any time since the section went dark, and now if it was true in the last 2 s. |
| A restarted controller late to agree | It was killed while paused, so it did not run until the pause ended. |
| A request never answered | The answer was matched to an earlier request that the starting process never got. |
| A close "unasked" | The controller was killed in mid-travel, and the request was forgotten with it. |
| A safe close refused | The 10% margin was kept only on the path, and another branch of the backup was at 99.9% of its rating. |
| An operator feeding a section behind a handle | The handle locks out only the section that it fed. |

## A checker that excused its own controller

Release 0.3.0's checker grew an excuse each time the controller hit a limit, until it passed a run in which the line behind a
crew's pulled handle was live again in 2 s. The rule now is that an excuse is in the promises, or comes with an argument
that no safe protocol could do better. Each of ten small inputs that 0.3.0 gets wrong now fails on its trace, for the reason
that it was written to show. In one whole storm on 12,000 controllers that the old checker passed, the new one finds about 3,000
sections refused with a false or vague reason, and 28 such orders.

| removed | why it was only a limit of ours |
| --- | --- |
| `hold_not_learnable` | A protocol that feeds nothing without evidence needs no word of a hold. |
| `flow_forgotten` | A grant can be logged, or copied to more controllers. |
| `automation_in_doubt` | A refused order can be taken back, and a switch that is cut off is excused as that. |
| `domain_disturbed` | A controller can be ready and say "unknown". |
| `disk_just_full` | It can try its log when the order comes. |
| `disk_trouble` for Isolate | Opening a switch acknowledges nothing. |
| A refusal stands if the layout moved | It excused nearly every refusal in a storm. The checker now gathers what stood in an order's way at each change, and the reason must be among that. |
| Any nearby reason will do | A jam on a switch that need not move was a "true" reason. Reasons are now gathered path by path, and a clear path voids them all. |

## The excuses that remain

| excuse or reading | argument |
| --- | --- |
| A reason may be 2 s old, or older while word is kept away | News takes time, and Agree allows it 2 s. An order gets no such grace from before its request, since its controller can wait. |
| A shortfall may come true within 5 s | Booked room can't be seen in a trace. If the rival's close never lands, the reason was false. |
| A fault that never drew current is no reason, and makes none false | No sensor shows it. |
| Room booked by a silent controller | A frozen tie with a grant may yet close. The first proposal, all the dark load beyond it, was too wide: a tie that died earlier was promised nothing. It was also too narrow: a dead closed switch can't say that its load has gone. |
| A disk on the way | A move may not be told before it is synced, and a tie may not close until it is told that the isolating switch is open. Nothing moves round a live section, so no disk counts there. |
| Five losses count as needed | A trace doesn't say what a datagram held. |
| A sensor known to have failed | Nothing tells on which side of a blind switch the fault lies. A dead voltage sensor can't show that two sides fell together, and its section can't be proved dark. |
| A false reason after a wrong flag | The controllers' best evidence puts the fault in the wrong section. |
| A handle pulled on an open switch | No voltage changes, so only a message can stop a close. That is the promises' own case of a hold that darkened nothing. |
| An `open` of an open switch binds from `served` | The request may be behind others, and the latch is not in the trace. |
| All that a hold's switch last fed is excused | "Behind a hold" is read as a crew would read it, although only the first section is bound. |
| A repeat of a request made during a start | An answer doesn't say which request it is for. |

## A second reading

The promises were then read against the code afresh, without the controller's source. Each gap below has a trace in
`crates/check/tests/promises` that passed before its mend.

| what passed | why it should not |
| --- | --- |
| Refusing a dark close that makes a loop, or joins a fault or tag further off | The argument was that the next close would break a promise, but that close can be refused. Only live loops are forbidden. |
| A move that was carried out, refused as `switch_failed` on a full disk | The controller can say "outcome unknown". |
| Any reason for an order, with a full disk, a slow switch, or a controller that was starting | None of these makes `no_capacity` true. |
| Restore missed, with a bad disk anywhere on the path | Live sections move nothing. |
| Locate, Isolate or Restore missed beside any known blind switch | An open tie carries no current, and sound flags above often settle where the fault is. |
| A shortfall that counts the whole island | Load behind a section can't take its room first. |
| A shortfall that has since grown, or a reason that was true before its controller replaced it | An operator sees only the last word. |
| Feeding past a hold that darkened nothing, on a poor network | Holds is an "always" promise, and a close can wait for fresh consent. |
| Moving in a dip beside a standing tag | The tag needs no move. |
| Ride-through and True answers excused after any `load` event anywhere | Only a load above its plan, on the same supplies, is a cause. |
| False verdicts for ever after one that a wrong flag caused | That excuse ends when the section is back in service. |
| A temporary fault located up to 2 s after the reclose held | Each controller sees that voltage itself. |
| A lasting overload, if any one tie was stuck | The others could have opened. |

With the controller as it stood, failing seeds of `all` went from 1 to 17 in 3,000. The dark loop was 15 of them.

Claims that a verdict was unavoidable were judged by the same rule.

| claim | ruling |
| --- | --- |
| A repair is not heard through voltage from beyond another fault | Accepted: flags don't clear there, and the crew goes on reporting. The section stays located too. |
| A second dip must not take away the first return's excuse | Accepted: the promises give it. |
| A known blind switch can hide a fault that tripped nothing | Accepted, if no sound switch carried it into what went dark: the run looks like one with no fault, in which the close is owed. |
| A known blind switch that has recovered | Accepted if it was blind within 160 ms of the outage, or in an earlier one with only a blip since. A current that it missed can be overtaken by a nearer fault, and the readings are then the same with and without a fault beyond it. |
| Blindness wholly inside an earlier dead time | Rejected, unless its controller was down: no current flowed to be missed. The flat 160 ms is laxer than it need be, since the flags above show when a shorter current began. |
| A lost disk, after a later shot has set the reset flag again | Rejected: the flag is there to be read. |
| Taking back a verdict that followed its fault's own current | Rejected, though an earlier verdict on that section came from a wrong flag. |
| A kill that interrupts a repeat of a served `close` | Rejected: the first ended the hold. |
| A close that lights a fault behind a nearer one | It doesn't use up a wrong flag's close, since that fault draws no current and nothing is learnt. With no wrong flag it is still broken. |
| A second wrong flag at one switch | Accepted for a new reset or spell of blindness. Rejected within one spell, which would allow closes without end. |
| `normalize` may be refused for lost evidence | Accepted: only a `close` may feed a section without it. |
| A wrong flag from an earlier shot, where the reclose met a nearer fault | Accepted: nothing has reset the flags round it. |
| A flag reset behind a nearer fault, before the trip | Accepted if its controller had no 20 ms to read it. Otherwise rejected: the reading can be kept. |
| A reclose makes a located section seem live, as a returning source does | Rejected: a controller can wait 160 ms for the trip. |
| `cleared` when the source returns onto a fault whose flag has since failed | Rejected: the verdict was right, and the same wait avoids it. |
| A close that sat 2 s in a paused controller need not heed a new handle | Rejected: it can ask again. |
| A tag should stop a recloser further up | Rejected: only a tag on the device locks it out, and protection's recloses don't count. |

The textbook protocol's tests allow held switches that go unnamed, and closes that are refused, since the promises now
ask more than it does. They briefly allowed any Operator failure, which was too wide. `capacity-comes-free` has its repair 3 s
later and the same outcome, since load may now be moved for 10 s.

### Still laxer than the letter

These have no argument that no protocol could do better. Each needs a sentence in the promises, or a stricter rule.

| reading | why it stands |
| --- | --- |
| An overload that lasts, with every tie out of reach | The cures are to drop the feeder's own customers, or to shed at each silence. |
| `normalize` refused while it carries another feeder's load | It would drop that load, and Restore would then undo the order. |
| Restore's margins apply to orders | The promises state them for Restore alone. |
| A temporary fault may be located in the dead time, then `cleared` with no `repair` | Both statements are true. Waiting for lockout would avoid them. |
| Isolate excused where a blind switch leaves two suspects | Both could be isolated. |
| A dead voltage sensor excuses every path through it | The promises have no such failure, and neighbours' sensors could stand in. |
| A stale reason while word is kept away | It could be replaced by `unreachable`. |

One report is open. On real processes, a close that a later open undid during a start was called falsely served. The same
records, scripted, are rightly excused, so the cause is not known.

`sensor` records are not judged, since no promise speaks of them. Dropped load, the 2 s for moved load and the net time
were read and stand.

## Wrong guesses

Swarm failures of the rebuilt controller were shrunk and read, about 80 of them. Most verdicts stood. These did not.

| guess | what was wrong |
| --- | --- |
| A served tag has locked its recloser out | That blamed the harness when the controllers had served the tag too soon. A lockout is now inferred from the reclose that never comes, and one that does come breaks Holds. |
| A stated shortfall may not exceed the section's own excess | Rivals that also wait would take more room first, so the true figure can be higher. |
| Fault current through a device means that its reclose failed | The current can be for a device further down. |
| An order that finds its switch in place is met for good | A paused controller finished its own close first, and then had to open after all. |
| With every path through a fault, only `no_path` is true | Where word of that fault can't arrive, the controllers see just what they would on a healthy path. |
| The last 2 s can be judged on the paths that there are now | A neighbour that has just come live hides the paths that ran through it. |
| A temporary fault that is gone leaves a healthy section | If no reclose has made it live, nobody can know that without risking a close onto a fault. |
| Only the current that a trip ends sets flags | A nearer fault can take the current over first, and the flags beyond it stand. |
| A path that is there now was there all along | Live load may only just have left it. |
| Only `unsafe` stops a `normalize` that carries another feeder's load | The hold that keeps that load from going home is the better answer. |

These stood, though they cost the controller work: `no_path` where the only path's controller is dead; `unreachable` where
there is no path to be unreachable on; a shortfall that leaves out losses; any reason but `busy` while the section's own
breaker is about to close.

## The amendments of 0.6.0

Each row is one change to the judge. Its tests are in `crates/check/tests/promises`, and hold the doctored trace that must still fail.

| change | way | the promises' words | what must still fail |
| --- | --- | --- | --- |
| A named suspect meets Locate | laxer | "If a nearer fault took its current before the outage ... A refusal that names it as suspected then meets Locate." | `suspects.rs`: a current that lasted until the outage or was given back; a refusal that is late, has another reason or names another section |
| A suspect counts as located | stricter | "It is isolated, blocked and repaired as a located one is." | `suspects.rs`: a close beside it, a `cleared` with no repair, a close after the repair with no `cleared` |
| A healthy suspect has a verdict's excuses | laxer | Right verdicts: "unless its repair has not yet been heard, or a flag on its boundary was wrong". A suspect claims less than a verdict | `suspects.rs`: a suspect that never had a fault |
| An open may be `skew_ms` later into a current | laxer | "unless the current began in the last 20 ms plus `flag_ms` and `skew_ms`" | `switchgear.rs`: 121 ms, with 100 ms of skew |
| A close may be refused `skew_ms` longer after a trip | laxer | "within 20 ms of one, plus `skew_ms` where the relay has no dated log" | `operator.rs`: 121 ms with no log, and 21 ms with one |
| `live_unseen` excuses Holds | laxer | "Holds alone rests on one thing: a closed switch whose line is live shows voltage on one side, or load current." | `bars.rs`: one sensor that works; 5 kW of load; a section above that switch; the held switch's own section |
| The rest of a held line is owed no Restore, and is `held_open` | laxer | "Once an operator's close has fed part of what a hold darkened, the rest comes back only by an operator's close, even after the hold ends." | `bars.rs`: no such close; a close of the held switch itself; a later outage; a sentence that names another switch |
| A dark close may be refused for a ring | laxer | "It may be refused if it would make a ring through a switch that opened in the dark, and doesn't yet know that no hold darkened it." | `bars.rs`: no ring; a ring 2 s after a plain fault's opening |
| A fault that comes live again behind a nearer one may be a suspect | laxer | The same sentence of Locate: the nearer fault has that shot's current | `suspects.rs`: the same shots with no nearer fault |
| A close behind a waiting `normalize` counts as in effect | laxer | True answers: "unless a fault, a handle or a later order undid it" | `true_answers.rs`: a close that came after the trip |
| A move within 250 ms of a kill, behind a driver, is the order's | laxer | Holds: "An operator's `close` of another switch may feed such a section". The plant takes a move that is 250 ms old | `holds.rs`: 251 ms; no driver; no order |
| An order counts for 2 s after its controller is killed | laxer | Ride-through: "Except for an order" | `ride_through.rs`: 2,001 ms; no order |
| Load that Relieve had to give up is not the order's doing | laxer | Beyond the letter. Relieve demands the opening, and True answers forbids both answers after it, so no protocol keeps both | `true_answers.rs`: the same moves with 1 kW less load |
| Answers are matched to orders by id | both | None changes. An overdue order is no longer taken for lost because a later one was answered. An answer no longer serves for a repeat, and a request during a start no longer makes `busy` true | `order_ids.rs`: the newer close refused; the older close carried out; one answer for two orders |
| A `close` or `release` may be refused for an `open` that overtook it | laxer | Holds: "A `close` or `release` ends a hold whose `open`, handle or trip came after it was first asked" is a break | `order_ids.rs`: the close that came after the hold |
| A controller that waited over 250 ms for a core was not up | laxer | "A run ... in which controllers were starved of a core, says so and exits 2." Shorter waits are not recorded, since each would excuse a whole deadline | `starved.rs`: another controller's wait; an earlier wait; a view that is still wrong 500 ms later; a parallel |
| A relay's own tag binds | stricter | "Until it is off, the controllers restore nothing that the device then fed, whichever device opened" | `relay_tags.rs`: a close 2 s after it was read |
| It excuses Restore, and makes `held_open` true | laxer | "For Restore and Operator a hot-line tag counts as a hold." | `relay_tags.rs`: 5 s after it is off; a section above it; a sentence that names another switch |
| No close onto a held-up island | stricter | One source: "A commanded close onto an island that generation still holds live." | `solar.rs`: a close 1 ms before the fall |
| Deadlines run from the fall, and a close may be refused until then | laxer | "Where generation holds an island up, Locate, Isolate, Restore and Refuse run from when its voltage falls." | `solar.rs`: each deadline, 1 ms late; a refusal after the fall |
| Export must fit, and a path where it doesn't is not owed | both | Capacity: "Generation earns it no credit, and the export, at `der_kw` with no load, must fit too." | `solar.rs`: 1 kW over; Restore where it just fits |
| Relieve and standing flows are net of generation | laxer | "A `load` event overloads a switch or source"; "flows which have stood for 5 s" | `solar.rs`: a net flow 1 kW over |
| An unreported dead voltage sensor no longer excuses Locate | stricter | "no sensor on its boundary has reported its failure" | `sensors.rs` |
| A `close` has no margins | stricter | Operator: "One that breaks no promise ... is done." Only Restore has margins | `operator.rs`: a refusal at 98% of a rating |
| A driver with a dated log may not lock out by itself | stricter | Ride-through has no such exception, and the log makes it needless | `reclosing.rs` |

Those last three changed no verdict in 1,500 runs of `all`, 800 of `sensors` and 400 behind a dated log, from seed 8100000.
Two excuses that have no argument remain. A `normalize` keeps its margins, since the controllers refuse a normal layout that is near its
voltage floor. Blindness still counts from a flat 160 ms before an outage.

One amendment needs the controller to be mended with it: a reason "that is still true stays, and doesn't fall back to `busy`". Its judge has
tests in `refuse.rs`, and landed with [the mend](reasons.md). The first rule blamed any `busy` while a reason of the same kind held, and failed 52 of those 1,500
runs. Some were false alarms, such as a `no_path` whose fault was repaired as its source went off. The checker knows what a `held_open` names.
For the other reasons it waits for an earlier sentence to return, which failed 34 runs before that mend, and 40 sections of a storm on 600 controllers with spells
of loss. It misses a fall back that a new sentence follows. A controller that has restarted may be `busy`, since it must work its reason out again.

A second reader then got four wrong traces past these rules. Each is now a test that fails without its mend.

| what passed | why it should not |
| --- | --- |
| A close below a relay's own tag, on a poor network or a slow link | Its only condition is that the sections are together. |
| `live_unseen` for a switch that fed only a capacitor | That draws current. |
| An export above a source's `capacity_kw` | Capacity names both limits. |
| A false reason after a late one | An outage was counted once, so the run seemed only late. |

"Comes back only by an operator's close" is read as what is owed, and not as a ban. The commit "Hold the checker to the letter of the amended promises"
made it a ban, which 4,500 swarm runs of the controller of that day kept. It was taken back for a case from the model. A trip darkens two sections,
the tie between them opens, and an operator feeds the far one from its own source. When the hold ends, the tripped switch can't know of that
close if the tie's controller is down, and without that close Restore demands its own. No crew can rely on a hold that has ended. The argument
doesn't cover sections that are together, and the checker doesn't tell the two apart.

The controller was read in each of five old alarms before the judge was changed.

| case | what the trace shows |
| --- | --- |
| `a-second-close-is-done-after-a-trip` | The breaker was closed when the second close came, and tripped 40 ms later. The checker had that close waiting behind a `normalize`. |
| `a-normalize-is-done-as-a-recloser-trips` | The layout was normal until 3 ms before the answer. The checker had taken the order for lost, and dated it from its answer. |
| `an-ordered-close-lands-after-its-controller-died` | The driver sent the operator's close 22 ms after the kill. |
| `a-handle-and-a-restart-cut-a-ride-through-short` | With no kill, the breaker is commanded at the same 1,848.8 ms, and the close is then served. |
| `normalize-is-done-by-shedding` | With no order, Relieve opens the same tie, 7 ms sooner on the case's own seed. |

## Figures

A path "for 5 s" in the time to restore is Restore's path, since the promises define no other. So a section that a dead
controller keeps dark lowers the on-time share and is not timed. Compare times only beside shares.

A fault's sections are claimed at lockout and not at the first trip. Claiming them early would let the planner "restore" load
that protection was about to bring back, and give its room away.

## Counting

Agree first counted one case for each move, excused if any controller in the domain was. One dead controller then
made every move near it look excused, though a hundred live ones had been checked. It now counts each controller.
