# Bars and leave

## The problem

[Permits](permits.md) said why a line went dark, and named each outage by a count of voltage changes. That rebuilds history from sensors
that fail and controllers that restart. Every guard against a stale permit stranded load, and every guard that was left out fed a held line.
0.5.0 listed a dozen known issues of this one kind, two of them unsafe. In 3,000 runs that are dense in dead voltage sensors, restarts and holds,
932 ended with load stranded after every hold had been released.

## The design

Turn it round: keep no evidence that a line may be fed, and make every open switch owe proof. [The architecture](../docs/developers/architecture.md#bars-and-leave)
has the rules, and `crates/interlock/src/bars/` the code. A bar lives in the ledger, so the keys that keep sources apart carry it too. Nothing is dated.
Losing what a controller remembers costs one more question, where losing a permit cost an operator's visit.

The permit survives as a hint in memory that planning may begin. It moved out of the interlock's clearance, so the model check now tests Holds
with no hint at all.

## The hazards that permits met

| hazard | permits | bars |
| --- | --- | --- |
| A crew opens a dead controller's switch just before a trip. | No permit passed a silent switch. | No question passes one. Only a switch whose own voltage ended with the fault current needs none. |
| A dead sensor misses a live spell, and old evidence passes for new. | A tally modulo 15, leaps of the count, and forgetting hearsay at a restart. Two known issues remained. | An early answer stands only while the driver counts no voltage and no load current. Any other is asked after the contacts parted. |
| Several outages pass while a switch is held, or its controller is down. | Three remembered interruptions, and one bit from the driver. | There is no history. The question is about the present. |
| A restart loses the only witness of an outage. | The load waited for an operator. | The marks are in the driver, and the question is asked again. |
| A closed switch has lost both voltage sensors. | It passed no permit, and stranded all beyond it. | It relays questions like any other. |
| A hold must bind the side that it fed, whatever the sensors said. | The interruption's direction, and two bits to back it up. | Any side that has not been live since the switch trapped its key. |
| A switch turns, is opened by hand, and its controller dies. | The same two bits, written late. | The key that a turn frees waits until the marks are saved. The port saves them before a close. |
| An operator's close lands just after its supply has tripped. | The block stays booked above. | The same. |
| An operator feeds part of a held line. | The rest had no permit until the hold ended. | The warning. The rest then needs an operator, even after the hold. |
| A line is opened in a dip. | The permit waited for the ride-through. | The hint does. |
| Generation holds an island up. | Not met. | A side whose key is free is never supplied. Other unbroken voltage counts only after 2.5 s. |

## The rivals

A small abstract model came first, with keys, the census, late and lost messages, crashes, holds, trips and dead sensors. Holds and One source held
in 10 complete searches of 15 million states and in 180,000 random storms, and it caught all 19 of its mutations. Those that apply are now in
`scripts/mutants/bars.toml`, against the real interlock.

| rival or guess | result |
| --- | --- |
| Bar only the side whose key is trapped. | Holds breaks after a turn. |
| Keep watch on voltage alone. | Holds breaks when one switch has lost both sensors. |
| Warn only the open switches on the island's edge. | Holds breaks, since a closed one can open before the close lands. |
| A warned switch bars nothing once it is closed. | Holds breaks after a close in the dark. |
| Lock the line while an early answer stands. | It is safe with no load, but restores nothing past a dead controller, and `whole` was no better. |
| Keep no watch, and ask only after parting. | It trusts no sensor. On time fell from 89.4% to 86.7% with dead controllers, with 726 deadlines missed, and from 97.1% to 94.8% in `whole`. |
| Wait out an island on every grid, with or without `der_kw`. | Not built. It would add a quarter of a second and a round trip to every blink of moved load. |
| Let the voltage carry the warning, so that a close need not wait for a dead controller. | Not built. A switch that is down through the close and a later transfer would never hear it. |

**One limit can't be avoided while Restore stands.** A fault trips a breaker, and a controller between them is down. In one world the line stays dark, and Restore
demands a close. In the other the breaker recloses, the sensors below show nothing, and a crew opens the dead controller's switch. Only load current tells them apart.
0.5.0 closed in both. Now it takes a line with no load as well.

## From the first design to the prototype

The first design lost 1.5 points in `whole`. These steps won most of that back, on 18 storms whose noise is about 0.3 points. Permits gave 97.12%.

| step | on time |
| --- | --- |
| Holds that darkened nothing stop no question, with locked early answers | 95.75% |
| No lock, and a tie that closed and opened in the dark bars nothing | 96.27% |
| Leave is asked for as the line goes dark, since a later question meets dead holders | 96.72% |
| A hold that is about to darken nothing stops no plan | 96.80% |

The prototype is commit 7ebed525.

## The prototype's faults, by cause

| fault | cause | remedy |
| --- | --- | --- |
| Two switches were told to open under fault current. | With both voltage sensors dead the side read dark, and a hint made an old record harmless. | Flowing current bars an open, live or not. |
| Operators' closes went unanswered in `whole`. | Most were joins in the dark, stopped by an unrelated rule that overlooked a switch's own report. We had blamed the warning. | That rule was mended, and missed deadlines fell from 130 to 70 with the next change. |
| A whole island stayed dark after a warning. | The close landed just after its supply tripped, or its controller restarted, so nothing took the mark off. | A switch that has been closed throughout drops the warning once a free key answers it. The close then lit both its sides or neither. |
| Holds were named that did not bind, and their lines stayed dark. | A close in the dark ended the leave for good. A restart ended the watch. A switch with no key kept none. | A close or turn that fed nothing gives the marks back. The watch is saved with a hash of the driver's counts, and so is the sight of a trip. The first alone took Restore's breaks in the dense runs from 39 to 19. |
| A switch that opened under load had no leave after a restart, if a hold had come above since. | Only voltage seen at the time counted. | The driver's record of that opening counts, if the supply side was live and no close has come since. |
| Lines with no planned load were bound by holds that had darkened nothing. | The prototype kept no watch on them. | It keeps one unless it knows that both its voltage sensors have failed. That is the limit that Holds already states. |
| A ring stayed dark after its hold had ended. | A close in the dark brought a switch's own bar round to stop its question. We had meant to refuse such a close. | A bar that outstays its leave is shown to planners, who cut the ring. No close is refused. |
| A switch parted under a tie's close, to keep a late hold. | It opened at once, lest word of the hold be lost. | A holder that can't hear it already holds its closes back, so it has time to make the switches above stand back. |
| Whole islands stayed `busy` in storms with nested switching. | An operator closed a warned switch in the dark. It barred both its sides, and told no planner. | It bars only the side beyond, and planners cut that off. |
| The controllers fed a held line, once in 96 storms with nested switching. | A warned switch was closed in the dark and asked again. The operator's close had taken the hold's bar down by then. | An answer is no leave for a switch that was open under a warning. |
| An island stayed dark for good after a warned close had come to nothing. | Each warned switch barred what it fed. At a fork, two such bars each stopped the question that was to end the other. | A switch that has been closed throughout bars nothing until it opens. It parts no line from the hold's own bar, so its question could only have told what the ledger already does. |
| A tripped breaker waited 5 s on an imported grid with generation. | Spurs that had just opened still lacked leave, and their closes in the dark booked that bar up to the breaker. | Such a close waits for its leave before it asks. |
| After an upgrade, a tie carried one feeder's hold across to another. | It had no marks, so it barred both sides. | A side is spared if the old memo and the driver's last interruption agree that another switch fed it. |
| A switch opened inside a ride-through, after a hold or a census had freed a key in the dip. | Whoever held a free key gave the hint. | It first rides the outage through itself, unless a trip or its supply's hint says better. |
| The model fed a held line. | A panel trip overtook the switch's own command to open. It began a watch on the line that it had just darkened, and took its hold for one that darkened nothing. | Parted contacts begin no watch and pass no question. |
| A section was `busy` for good. | The key had been walked away from the hold, and the reason travelled only down. | It travels both ways. |
| A question to a source that was off got no answer. | A switch on watch let its own question stand for it, and a watch can't use a source's answer. | A question says whether it is an early one. |
| A breaker opened inside its ride-through. | A hint came through a close in the dark, and went up across an open switch. | It crosses only downwards. |
| A healthy section was located beside two dead sensors. | The switch's old "dark" lined up with the new outage. | A switch that carries load with no voltage makes no report. |

A wrong guess along the way: the checker briefly took "the rest comes back only by an operator's close" for a ban. No protocol can keep that. If the part that was
fed lies beyond an open tie, the held switch sees the same as if it had not been, and Restore then demands its close.

## Results

| 3,000 dense runs on one grid | 0.5.0 | the prototype | now, on fresh seeds |
| --- | --- | --- | --- |
| Load stranded after every release | 932 | 21 | 19 |
| Restore broken | 649 | 39 | 17 |
| Refuse broken | 91 | 40 | 32 |

No "always" promise broke in the last column. The goal of 10 stranded runs is missed. Eight of the 19 wait for an operator behind a warned switch, as the promise says. In the other 11 a switch with dead
voltage sensors can't date a fault record, and its section waits for a repair report.

On the same 27 storms of `whole`, bars as first merged were on time for 96.42% against 96.57% without them, and missed 20 deadlines against 9. The noise is about 0.3 points, and later remedies were not measured there.
In 96 storms with nested switching, misses rose from 82 to 113 before the last two remedies. What is left of that has not been sorted.

## Two later rules

Bars were undated, so [a late close overruled a newer hold](bugs/permits-and-holds/a-late-close-feeds-line-held-after-it-was-asked.md). And the ban that we called a wrong guess can be kept after all,
if Restore gives way where the two worlds look the same: see [the roll call](bugs/permits-and-holds/a-release-behind-a-cut-link-feeds-the-rest-of-a-held-line.md).
