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

## Every tolerance

Each false alarm added a clause to the manual, until its page on the checker could not be read without the code. [That page](../docs/developers/checker.md) now has each excuse and the main readings.
These three tables have the rules in full as of 0.6.0: the reasons, the excuses and the other readings. A † marks one that is laxer than the promises.

| reason | holds for a section if |
| --- | --- |
| `no_path` | Every path crosses a fault or a dead source, lacks a phase or runs backwards through a one-way switch. |
| `no_capacity`, `low_voltage` | A healthy path falls short. "N kW short" is at least its own excess, and adds no more than the margins and rival dark load, which excludes what lies behind it. |
| `unreachable` | A controller, link or disk is down, cut or slow on a path, holding the room, or keeping word of a fault, an outage or `automation on` away. For lost evidence, the sentence says "restart". Behind drivers, word of a trip has to come from the device that tripped. A controller whose voltage sensor has failed may say that it "can't tell whether" a section is live, and that stands for the section's next outage, unless a member with a working sensor is up throughout it. |
| `switch_failed` | A switch that must move is jammed, sluggish or in local mode, or a sensor has failed. |
| `held_open` | A hold, tag or automation off bars it or a healthy path. The sentence names that kind, no false kind, and the switch, tagged section or breaker. A switch that closed onto it within 20 ms after losing its supply may have fed it, so that hold counts too, if its voltage sensor there has failed or it is behind a driver. For line that is left to an operator, it names an open switch round that line. |
| `busy` | It has voltage or another reason within 5 s. Unless voltage follows, it may not take the place of that controller's own reason while that holds. This is judged where the reason was `held_open`, or where an earlier sentence then returns. A reason has ended once its hold is released, `automation on` is asked, its fault is repaired or its source is back. The next fault or loss there counts from 2 s after it shows. |
| `unsafe` | A fault on its way is not yet located, isolated or cleared, protection or the ride-through is still running, or a sensor is wrong. |

An order is done only by its `served`. A close that is commanded takes its room, and one that is booked doesn't. An order
is `busy` only if earlier ones take 1 s of its time. "Outcome unknown" must use those words.

| excuse | case |
| --- | --- |
| `news_kept_away` | A reason held earlier in the outage, and word of the change is slow. A silence is no excuse, since it can be told. |
| `disk_trouble` | A disk is full or takes over 400 ms: round a dark section (Restore), on an order's way, or the controller's own. |
| `lost_five_times` | Five datagrams were lost running on the way. Except for Agree, they count as needed. |
| `sensor_failed` | Locate and Restore, where a known blind switch leaves the fault's section in doubt. Isolate only for that switch, or if the fault left no trace. A dead voltage sensor excuses Restore through its own switch while that is open, and Locate beside it if it has reported its failure. Blindness counts from 160 ms before the outage, even where its current was shorter †, or before the first of several with less voltage than that between them. A spell wholly inside an earlier dead time counts only if that controller was down. |
| `wrong_flag` | A false reason, in the outage whose flag was wrong. A fault that such a flag has left unlocated doesn't make another obstacle on its path a false reason. |
| `like_a_wrong_flag` | Restore, for a section behind a `switch` (not a recloser) whose supply section faulted again within 55 ms of its coming live, before or after. It may be refused as `unsafe` until it is reported repaired. [The journal](reasons.md#what-the-checker-had-wrong) has the two worlds. |
| `hidden_fault` | Its earlier current tripped nothing, and only blind switches carried it into what went dark. |
| `superseded` | A repair, another fault or the run's end comes before the deadline. A controller takes back a verdict on an earlier, repaired fault. |
| `just_after_a_trip` | A section beyond the first is fed behind a held switch, whose opening ended a fault current, or went unheard within 1 s of a trip. |
| `commanded_before` | A held switch closes on a command from before the hold. |
| `new_hold` | A handle pulled on an open switch, or a hold renewed after an interrupted `release`, counts as one that darkened nothing. Loss above 5% on one link counts as a cut. |
| `controller_down`, `link_cut`, `jammed` | An overload from a `load` event lasts, where every tie whose load flows through it is out of reach or can't move. In a trace with no order ids, one answer comes for a request made during a start and its repeat. |
| `other_cause` | A section that an order found live stays dark, because Relieve had to give it up. |
| `false_report` | An operator reported a repair that had not been made. |
| `no_feeder` | A normally-open breaker refuses an order for its feeder. |
| `search_gave_up` | The 12 lightest paths through a section don't fit, and there are more. A reason is called false only after 240. |

| promise | reading |
| --- | --- |
| No close onto a fault | A repaired section stops being located once it is cleared, or live with no fault above it. A returning source covers commands for 160 ms. |
| Right verdicts | A temporary fault that burns clear may be `cleared`, and is owed nothing until live. Other controllers have 2 s to hear of a repair. A verdict beside a wrong flag is that flag's doing until a fault in the section has drawn current. A flag that a later current puts right still counts for 20 ms, plus `skew_ms`. |
| Suspects | A refusal names a suspect if its reason is `unsafe`, it lists the section, and its sentence says "suspected in" or "suspected on" before that section's id. If a nearer fault took that section's current, it then counts as located until it is `cleared`. A healthy suspect has the excuses that a verdict would have. |
| Wrong flags | An unreported spell of blindness makes one, if it missed the end of a current in the 140 ms up to an outage. So does a current that a nearer fault takes over within 15 ms before its outage or the end of that fault's current, or one that goes by itself within 20 ms of its outage, since [polls can't part the two](bugs/fault-records/k2-a-current-shorter-than-a-poll.md). A current counts as having lasted at least 20 ms, and a fault that goes by itself has 40 ms before another's begins. Each counts once, and is used up by a close from which that fault draws current. A report that is over within 20 ms may count as none. A `flag_reset` makes no wrong flag. The other outage or current must be on the same breaker. |
| Sluggish moves | Until one lands it excuses deadlines, and darkness after an order, for the sections that were joined to either end when it set off. Its room counts as a silent controller's. For a section in its island the reason is `switch_failed`. |
| Drivers | A hold that a driver sets where no person opened the switch, and no move was overdue, breaks Restore. |
| Replaced stores | Holds, tags and modes bind as before, and so does Versions. A store that is replaced in an outage has lost that outage's evidence. Until a section beside it is live, that may be refused as `unsafe`, or for that switch's hold. A new store may tag a section beside it, unless another controller there has been up and in touch throughout. Any other hold or tag that comes back breaks Restore, unless the controller's disk or a neighbour had under 2 s to hear of its lift, or an old store finds its cause in the relay's log. A new store may hold a switch that it finds open beside a dark line. A breaker may come back with automation off or advise only. |
| Killed orders | A neighbour may still move for an order until 2 s after its controller was killed. A driver may still send its move for 250 ms. |
| Dated orders | Two clients' orders within 250 ms of each other may count either way round. |
| Capacity | A close counts what it picks up at `load_kw`. Feeding a one-way switch backwards breaks Voltage and phases. |
| Holds | A hold stops binding when its `release` is asked. A tag, automation off or advise only binds from its `served`. An `open` of an open switch does too. An opening is not surely an `open`'s if the controller ran for 20 ms or less between that request and a kill, and both sides were then dark. A `close` that lands, and that a kill leaves unanswered, may have left its hold. A reclose past a served hold or tag breaks it. So does any unordered move under advise only, except beside a section that was dark at an `approve`, or to relieve an overload that stood then. That covers no close which a tag or the switch's own hold forbade when it was served. |
| Holders of tags | A tag may gain unknown holders if its controller loses its disk or store, or is killed before its disk has had 2 s for the last change of holders. `untag --unknown-holders` then frees every holder who has not tagged again since. |
| Holds, with nothing to show | If a switch had lost both voltage sensors and carried neither kW nor kvar when the hold opened, feeding the line beyond it is excused as `live_unseen`. The held switch still binds its own section, as a hold that darkened nothing does. |
| Line that is left to an operator | Once an operator's close of another switch has fed part of what a hold darkened, the rest is owed no Restore until it has been live. Any other close that feeds it breaks Holds, even after the hold has ended. For line that is not beyond the part that was fed, that is excused† if the sections between that part and the held switch had no 2 s together, with no slow or lossy link, between that close and the command. |
| A relay's own tag | It binds the sections that were live through its device when its controller could first read it. A close is excused if any section below was not together in the 2 s before its command. Nothing that the device has fed while tagged is owed Restore. An operator's `close` into those sections may be done, or refused as `held_open`. |
| Generation | An island that generation holds up counts as dark, but its deadlines and its ride-through start when its voltage falls. A commanded close that joins it to a supply breaks One source. Relieve, and the flows that have stood for 5 s, are net of generation. Export is the sum of `der_kw`, without losses, and is held against each switch's rating and the source's `capacity_kw`. |
| Cold load | A commanded close must fit the cold load on its way to the source, manual switches included. Voltage is judged at warm loads. Restore counts a section as cold if it is at any time in its 5 s, or if all its controllers have restarted in the outage. A reason, or the refusal of an order †, may also count one that will be cold within 5 s. |
| Ride-through | It also covers the 2 s after a dip or a reclose. An earlier outage is one beside the switch, in the last 10 s. The fault being retried is no exception. |
| True answers | "Meanwhile" means in the controller's domain, and includes standing jams and silences, a voltage sensor that fails from 2 s before the order, a change of load from 5 s before it while some is above its plan, a source that goes off and a handle on the switch that darkened the section. A section whose switch was already opening was not found live. A lost source undoes an order as a fault does. A switch that is travelling meets no `open` or `close`. |
| Own switch | The 500 ms start after any pause. |
| Bypasses | Deadlines in the domain are excused as `data_differs` for 10 s after a change, or after a controller gets its slice late. So they are while a bypassed switch stands out of its normal position, since nobody senses it. Neither excuses an "always" promise. |
| Deadlines | A hold excuses from its request until its end is served, and covers all that its switch last fed. A lockout by a hold or tag counts from the end of that dead time. |
| Restore | A lockout by a reclosing block breaks it, unless a tag hung in the last 2 s or word of its lifting was kept away. Each dark section on the path needs its evidence. Margins apply to the backup's whole tree. Each load counts as the greater of planned and real. A silent controller has booked what it fed, or could have asked for, from 2 s before it fell silent. |
| Operator | A dark close may be refused for a fault or tag at either end. It may be refused as `unsafe` for a ring through a switch that opened in the dark, until 2 s after that switch could know that no hold darkened it. A `close` has no margins. A `normalize` has Restore's margin on voltage †, and that on ratings unless the loads are as planned †. A `normalize` may be refused for what keeps another feeder's load from its own source, or for a tag on that load. It is `unreachable` if a dark section's evidence can't arrive. A fault that never drew current is no reason. |

## False alarms round lost stores and bypasses

On 99f3af49, 12 of 1,500 fresh `stores` runs (from seed 5100000) gave a false answer or reason. Eight of those were the checker's own mistakes, and so were three filed issues.

| what was called false | cause | change |
| --- | --- | --- |
| A tag that a replaced or unproved store had hung (6 runs) | Another member's tag on that section hid it, so it seemed to go with that one. The issue blamed slow disks, which had nothing to do with it. | Each latch is accounted for at its own switch. One with no cause at all is late under Restore. |
| "Lift its tag" while the tagged switch's store was being replaced (2) | The trace shows the latch going with the store. | The tag counts until that start is over. |
| The remedy for a bypass's tag (3 of 1,500 `bypass` runs) | The replay lifted it on only one part of the merged section. | It is lifted on every part. |
| A tag beyond an open manual switch, on another feeder's way (1 of those) | The merged section seemed live. | It counts as being on that switch's feeder, while its latch stands. |
| The remedy for a lost store's tag (5 of the next 1,500) | The replay skipped the sentence's first step, so a crew's own tag stayed. | Known holders lift theirs, in both runs. |
| An `untag` that found its holder's name lost (1 of those) | The doubt of that name was forgotten as the latch went. | It is kept until that holder tags again. |
| A `normalize` with two obstacles (1 `bypass` run) | Its next try named the other, with the remedy or without. | None. Bearing it out on the section that it keeps dark passed a remedy that doesn't end the refusal, so it is an open bug. |
| `busy` after a tag whose holders' names were lost (1 of a third 1,500) | Their claims outlived the lift of the unknown holders. | They go with the latch. |
| The tag of a controller that took its new boundary after 10 s (1 `bypass` run) | An outage put its new start off. | Its first start counts, however late, but a late tag excuses no Restore. |
| A shortfall that was told just before a tie's bypass (1 `bypass` run) | It was judged on the grid without that tie. | It falls in that bypass's 10 s. |
| A `release` below a switch that was bypassed later | An era is told without its manual switches' moves. A merged grid has no way to tell them. | The real switches must bear it out. |
| A blink whose slow move was cut off meanwhile | The cause was sought only in the island as the contacts parted. | Line counts until word that it is cut off could have stopped the command. |

The controllers were wrong in four ways. A held switch left out the patrol of a section whose verdict waited for a silent member, though its own record had a gap.
A held tie promised that its `release` or `close` would end a doubt, though it had no room for that line. And a mode was given as a second cause behind a presumed hold, on a route with a fault.
So was a presumed hold, behind a source that was off. The first guess was that the source's return hid the remedy in the replay. With the source left off no order ended the doubt,
and with it back the line needed none. Such a hold, or a tag elsewhere that stands for one, is now told only once there is a route.

The trip that the outside check of 0.6.0 saw misdated did not show on the bench, over Modbus or DNP3. Behind slow disks its stamp was about 0.2 s late. After a freeze, a kill or a cut wire it was up to 3.3 s late, and was never called timed.

## What a second reading took back

Each of these had let a false answer pass. Each now has a test in the strict direction.

| the judges accepted | now |
| --- | --- |
| Any tag that was named on the feeder of an open manual switch, even an invented one | Its latch must stand. |
| A figure of kW that would do only if rival sections came last | They keep their priorities, unless no figure is given. |
| "Close another switch that can", for which the replay searched | Only the orders that a sentence names are tried. One kept run became an open bug. |
| A `normalize`'s remedy that only fed a section | It must end the refusal. One `bypass` run became an open bug. |
| A tag that was inherited after the bypass's 10 s, as an excuse for Restore | It may only be named. |
| Any `unreachable` beside a worst case | It must name that silent controller. |

A trial rule also asked that the controller in "the controller of X does not answer" had ever been down, or had a link cut, slow or lossy.
It found nothing in seeds 0 to 499 of `all`, or in the kept true answers.
