# Line that a person darkened comes back only by an order

## The problem

Up to 0.7.0 a `release` was a standing permission: once a hold had ended, the controllers could feed what it had darkened. But they could not if an operator had fed a part of that line meanwhile, since a crew may be beyond an open switch there.
To tell those apart took warnings, roll calls and memories of part feeds: 820 lines, and seven of the eleven marks that a side latched. Word of a part feed could be lost, and then held line was fed. It could be stale, and then line stayed dark for a false reason.
Each fix added a case. Of 0.7.0's known issues, 27 were of this family, and three of those broke Holds.

In a utility nothing comes live by itself after a person has switched it off. With that as the rule, no such word is needed.

## The rules

1. Every open switch bars what it may have fed until it has leave, as before.
2. Voltage that comes back is never leave. A switch that still lacks leave then is **left** to an operator, and bars its line until that has been live, or until the way to the source has been vouched for.
3. An answer gives leave only if it is about this outage. The key's holder and whoever answered must have counted the same changes of voltage, unless the controllers opened the switch a moment ago.
4. A switch that carried the fault answers during the dead time.
5. The end of a hold frees nothing. A `release` is a close of its own switch that overrules no other bar. A hold that darkened nothing is only lifted.
6. A close of the held switch that lands in the dark makes its line part of the outage that it joins. The switch gives up the leave that it had, so a hold above binds that line too. Line beyond another open switch is not joined.

Dating stays. Deleting its call up the line saved 250 more lines, but late closes then overruled renewed holds.

## What was tried

| option | result |
| --- | --- |
| A manual move makes its feeder "not ready" | 95% of the faults in `whole` strike such a feeder, or 61% with instant resets. |
| No rule 6 | On time fell from 96.7% to 95.3% in `whole`, and from 94.4% to 91.7% in `mixed`. |
| Rule 6, keeping the switch's leave | A dispatcher who opened a switch and then its breaker, and closed the first in the dark, saw a tie feed the line. |
| Rule 6 for every left switch too | It won back reclosing, at 98.3%, but broke Holds in 41 of 3,000 stories. |
| Rule 2 without rule 3 | A switch with a dead sensor misses the voltage while it is away, and takes leave from a later outage. That broke Holds in 112 of 672 aimed stories. The swarms and the model had both missed it. |
| No rule 4 | Spurs that opened in a dead time were left when the next shot came. On time in `reclosing` fell from 98.7% to 90.9%. |
| Rule 4, from the recloser alone | 96.3% on the storms that were used in tuning, against 97.1% from any switch that carried the fault. |
| Rule 4, with the hint given at once | It broke Ride-through where a driver had latched no fall. The hint now waits. |

Rule 3 took five tries before it held, and two more holes came with rule 4: a freeze hid an opening's age, and a stale holder vouched for another member's answer. Both are regressions now.
The same search found that a switch which had been turned in the dark, and then restarted, dropped the hold from its worst case. 0.7.0 has that too, in 9 of 500 aimed stories.

### The prototype

It was built on 0.7.0, and took the family from 2,439 lines to 1,803. Each build was judged by its own checker. "Doubt" counts runs that first failed by leaving line in doubt to an operator, which the prototype's checker excused and ours does not.

| swarm, from seed 9400000 | runs | 0.7.0 failed | the prototype failed | doubt |
| --- | --- | --- | --- | --- |
| `all` | 2,000 | 3 | 5 | 10 |
| `holds` | 2,000 | 3 | 4 | 14 |
| `dense` | 2,000 | 12 | 25 | 50 |
| `solar` | 1,000 | 25 | 27 | 18 |
| `stores` | 1,000 | 19 | 19 | 3 |
| `holds`, behind a driver | 500 | 3 | 4 | 10 |
| `dense`, behind a driver | 500 | 1 | 9 | 19 |

In 4,000 stories of nested switching it broke Holds once against 4 times, Restore 21 times against 67, and Refuse 31 against 72. But 1,890 ended with line dark, against 714, since an operator must now close each switch that opened inside held line.
**Two cases were looser than in 0.7.0.** After a part feed, a `release` still closed its own switch, in 122 of those stories, and rule 6 still applied. With rule 4, `reclosing` was 99.07% on time, against 0.7.0's 98.72%.

## What a `release` does

The first form closed only where the controllers could have: with automation on and the supply live. It was refused otherwise, and the checker had to allow any refusal while a side was dark. That hid five known issues.
It also broke a script that turns automation off, opens, works, releases and turns it on again. So a `release` is now an operator's close in all but one thing, and is judged as one. The interlock itself refuses it over another bar.

A switch can't always tell whether its hold darkened anything, as when it was opened while its controller was down. The choices were tried on 500 runs of each profile.

| in doubt, a `release` | result |
| --- | --- |
| Always closes, or is refused | It closed ties whose only hold came from a new store, and cut rings to do so. |
| Is lifted, and the line left to an operator | "Done" was said with the line still dark, where the hold had darkened it. That is a false answer. |
| Closes if the driver latched this opening as the cause, or if the controllers would be free to close. Is otherwise refused | Chosen. The hold stays, and the answer says to give `close`. The checker counts each such refusal as a miss of Operator. |

## What aimed stories found next

The story generators became the profiles `held-line`, `dead-times`, `missed-spells` and `turned-line`. With late closes and second restarts added, 6,000 runs broke Holds in three more ways, and another profile found a fourth.

| break | cause | rule |
| --- | --- | --- |
| A late close fed line that had been joined to a newer hold | The line's bar was dated from its own, older outage | An answer that crosses a switch whose sides did not fall together keeps its own date |
| A late close overruled a renewed hold beyond live line. 0.7.0 has it | The call up the line stopped at voltage, and a switch made no call for its own close | The call of a left switch follows the normal layout, and counts only holds that have been given again |
| A turned switch restarted twice, and its bar was dropped | The second life's first status overwrote the ledger | A member that can't tell which way it feeds ends no bar |
| A late close overruled a hold after a sensor had died | The closer dated the outage from its sensor's death | Its own sight may take off only the time that the answer was on its way |

A first try counted every hold above a left switch. That refused 13 sound closes in 3,000 runs, for holds that had darkened only its supply.

A wrong guess: line that stayed in doubt after a bypass was put down to lost counts, and a mark was built for that. The cause was that a switch with the key in hand could never find a holder to vouch for it. All who have spoken must now agree instead.

## Rule 3 in the model

A free walk never told the story that rule 3 is for: 60,000 walks passed without the rule. `larkspur-model aim` steers each walk through it, with free moves between the steps. Without the rule it breaks Holds in 14 of 300 runs.

It also broke the rule as it stood, in 10 of 30,000 runs. If every sensor round the supply is dead, all the members agree on a count that has missed the spell. But the switch that fed the section has seen load, or voltage on its other side, so it now latches that, and no answer is vouched for beside such a member. A first try dropped its count instead, and so located a healthy section, since fault records are dated by that count.
After a restart it assumes the same if it had set off to close or its watch has ended, unless the driver saw both sides fall together. None of 45,000 runs then broke.

With all three sensors dead in a third of the `missed-spells` stories, 3 of 2,000 broke Holds another way. An answer that nobody had vouched for still counted as leave in hand, which is meant for a closed switch on watch. The open switch then forgot when its supply had fallen. None of 4,000 break now.

## Two sentences that had never been played

**A switch that had long had no key can be turned by a census in an island.** The first 1,200 stories never turned it, since such a switch soon presumes which way it feeds, and claims no key. It must also be cut off from the switch above. Then 152 of 600 stories broke Holds.
A switch that a census has turned on live line with generation now bars the side that it fed, until any island has had time to fall. None of 600 break, and the story is in `turned-line`.

**A hold can be missed if a close lands as its supply goes,** with no load and one dead sensor. That did not show in 1,800 stories, nor in 600 on 0.7.0. Three in four were behind a driver, and the hold came up to 40 ms after the landing. Relays with no log were not played.

## What an outside tester found

The tester wrote a generator and an oracle of its own. It told about 16,000 stories, with dead sensors, freezes, lost disks, slow links and generation, and 55% ran behind a relay whose stamps are 35 ms late.
The oracle found no wrong move that the checker missed. About one story in 1,100 broke Holds, and the table has the causes. After the cures only 420 shifted replays and 400 fresh stories were run. One gave a false "done", which is a known issue.

| break | cause | rule |
| --- | --- | --- |
| A tie fed line whose recloser a person had opened just after a shot | A shortcut took any recent trip as proof that the hold had darkened nothing. The shot had come between two polls | Only a device that can't reclose may conclude that, from its own trip |
| A tie that was opening took leave after a crew had opened its supply | Load showed for a poll after the voltage, and was taken for a dead sensor | The sensor must have been dead before the command, and must still show nothing |
| A blind switch took its own opening for a dark line | Its load fell a poll before its contacts showed | A watch that begins with no sight of the voltage must last until the driver has told all |
| A switch that had just been opened and released needed no witness | The exception for the controllers' own opening ended only while a hold stood | Any hold ends it, and a feeder that has missed voltage overrides it |
| A `release` closed with automation off, though its hold had darkened nothing | An opening in an island looks like the cause | With generation, that record counts only while the supply has not changed |

## What CI found

The model's interlocks never came to rest on a dark ring, where the names of holds chased each other. An outage now takes only 16 names from above.

In the audit's two storms, a switch opened during a 600 ms dip and was left in doubt, on 4 of 8 network seeds. Two other storms were late, since a join travelled through a shot. The way, and the rule for joins, cured all four.

## What it cost at first

| on time, 4 storms from 9410000 | `faults` | `whole` | `reclosing` | `dead` |
| --- | --- | --- | --- | --- |
| 0.7.0 | 99.93% | 97.07% | 98.27% | 81.24% |
| With this rule, and the other safety rules that came with it | 99.93% | 96.63% | 99.26% | 81.24% |

That is `larkspur bench quick`, before the tester's finds were mended. Four storms resolve about half a point. The median rose by 0.15 s in `whole` and 0.19 s in `reclosing`, and how much of that is this rule's was not measured.
The first form, alone, gave 96.40% against 96.42% on ten storms of `whole`.

| more runs in 1,000 that fail, from 500 seeds, or 300 behind a driver | a false reason | load left dark | an order not done, or late |
| --- | --- | --- | --- |
| `all`, `holds` | 0 | 0 | 2 |
| `solar` | 2 | 4 | 10 |
| `dense` | 2 | 10 | 56 |
| `dense`, behind a driver | 3 | 13 | 80 |
| `stores` | 2 | 0 | 330 |

Nearly all of the last column is a `release` that is refused in doubt, after which a `close` works. A new store knows nothing of its switch's past, so every `release` beside its dark line is in doubt.

**Behind a driver it costs more load.** In CI's swarms, runs with load left dark rose from 0 to 7 of 300 in `faults`, and from 1 to 22 of 1,000 in `switchgear`. All 13 such runs that were replayed name a switch in doubt, and why it had no leave was not traced.
They rose from 2 to 14 of 1,000 in `sensors` and from 3 to 7 in `all`, and by 4, 3 and 2 of 300 in `worn`, `failures` and `reboots`. Those were not replayed.

## Winning back the line that was left in doubt

Tracing the runs showed four causes. Only the first is the rule's own.

| cause | cure | what it gained |
| --- | --- | --- |
| The supply came back before the answer did | **The way.** Each key's holder says for how long it has had that key without opening under a hold, and the question climbs to the source. If that reaches back to when the line was last live, no hold darkened it | The dip, the short dead time, and both of the audit's storms |
| A relay showed a shot's load 90 ms after the trip. The breaker took that for a spell that its sensor had missed, so it vouched for no answer | Load that comes within 250 ms of a spell which had shown none belongs to that spell | All five `faults` runs behind a driver that were traced had this. With the way, 7 of 300 became 0 |
| A join was in travel while its supply had a shot | Line that was behind no hold as the close set off joins whatever outage it lands in | The storm on 600 controllers, which had failed on 34 of 40 seeds, and the one on case533 |
| A lost source gave no leave to a closed switch, so a tie could close before the first answer | A source that has been ridden through answers as a trip does | One run in 300 of `dense` |

The way uses no count of outages, so dead sensors can't fool it as they did rule 3. It fails safe: a restart above, or a key that has changed hands, vouches for nothing.

At first a holder vouched only from the end of its hold. In the audit's storms the line is live for 126 ms between a close and the dip, which the answer's own delay used up on some seeds.

Three other designs were weighed, and not built.

| design | why not |
| --- | --- |
| No close may pass a bar until its outage is 2 s old, so a shorter outage is no person's | It needs no message, but delays every quick `close`, and covers no longer dip |
| Each live spell says whether an order began it | A shot is over before the word has run down, and it rests on counts |
| The way, over a fixed window | The window must be longer than a dead time, and shorter than the time since the last restoration |

The guess had been that a driver's lag made the answers late. It did not: in every traced run the answer came in time, and was thrown away.

### A `release` in doubt

| cause | cure | what it gained |
| --- | --- | --- |
| A new store has lost its leave | A member of its supply repeats what it last said, if that supply has been live ever since | With the next row, 63 of 200 `stores` runs became 8 |
| The close would have been refused anyway | That obstacle is named first, as the contract allows | With the next row, 16 of 300 `dense` runs became 9 |
| A hold came in a recloser's dead time | The relay's count of openings shows that no shot came between | 21 of 1,000 `dead-times` runs became 7 of 500 |
| The source failed just as the switch opened, so a late relay latched neither as the cause | With leave and automation on, it closes in the dark if its marks show which side is its supply | 22 of 40 network seeds became none. One of those is still left dark, by a switch below that opened as the close landed |
| Load outlasted the voltage by a poll, so the watch had to last 250 ms | A member of the supply that has seen the same fall proves the watch at once. Every watch behind a driver now needs that proof | It also ends a false "done", where both sensors died in an opening |

A `release` that several sections in doubt stopped named only its own, and after that report said "a fault at or beyond" it, with no remedy. It now names the nearest that is still in doubt.

What is left is a switch whose sensors are both dead, one that opened in an island, a tie with a new store, and a new store on a feeder whose automation is off.
The neighbour could also repeat that the hold had darkened the line. That was not built: it can miss a close and a second opening, and a `release` would then close with automation off.

### A takeover

CI's `growth` check failed in 3 runs of 8, each time with feeder S2F1 left in doubt after nothing but faults, repairs and `normalize`. We suspected the rule for a feed by hand, and the bars that have just ended. It was neither.

The controllers moved a section from one switch to a tie, with a blink of 414 ms, and a switch below opened in that blink for another plan. The key had gone to the tie within 14 ms, and a holder that is closing answers no question.
So only the way was left, and a key that had changed hands vouched for nothing. That gap is as old as the way. We did not find which change of timing brought the two plans together.

**A switch that takes over a section now vouches for the time before it had the key.** Its own sensor must have shown the section live until this one outage, and the key must have come straight from the last feeder, with no bar and no join.

| other design | why not |
| --- | --- |
| A closing switch answers as a free key does | Its reading may be older than its landing. And the answer must still cross every hop within the blink, which a breaker ends in 60 ms |
| The key carries the time that its last holder vouched for | It would cover any number of handovers, but changes the wire |
| The key waits for the questions | It lengthens every blink |

None of 40 network seeds now leaves a doubt in that scenario's first 64 s. A second takeover before the answer has come still would.

**The memory was no planner's.** We had guessed that the feeder's controllers planned without a rest. With the doubt forced on real processes they used about 1% of a core each, and their messages all but stopped.
A walk of one heap showed a single block that had doubled to 58 KiB, full of orders. The lab's crew reports a repair every 250 ms until its section is cleared or live, which a section that was dark before its fault and stays dark never is. A controller remembers its last 256 orders, at 232 bytes each.
So that growth is bounded, and neither the crew nor the desk was changed.

### What is left of the cost

These are `.ci/compare.py`'s counts, from 0.7.0 to this tree, with every other rule in. The late runs of `dense` and `driver-switchgear` include verdicts that come late.

| swarm | runs | dark | late |
| --- | --- | --- | --- |
| `all`, `holds` | 500 each | 0 to 0 | 0 to 1 |
| `dense` | 500 | 0 to 2 | 0 to 31 |
| `stores` | 500 | 2 to 2 | 4 to 27 |
| `driver-faults`, `driver-holds` | 300 each | 0 to 0 | 0 to 2 |
| `driver-all` | 500 | 0 to 0 | 0 to 2 |
| `driver-switchgear` | 500 | 1 to 3 | 1 to 9 |
| `driver-dense` | 300 | 0 to 2 | 1 to 24 |
| `driver-sensors`, `-worn`, `-failures`, `-reboots`, before the cures for `release` | 300 each | 1 to 3 | 2 to 7 |

## Joins

A close in the dark changes no voltage, so nothing told the switches below that their outage had become another. That was three wrong moves.

| wrong move | cure |
| --- | --- |
| A switch that stood open in held line took leave from the outage that had been joined | The closer latches that a hold had darkened its line. That word runs down the closed switches with the answers, and a switch that stood open is left |
| A switch that opened in joined line dated its bar from the first outage, so an older close overruled the newer hold. This had only been read, and the first story that was aimed at it broke Holds | The same word dates the bar |
| [A tie joined held line on an old allowance](bugs/lab-and-checks/a-join-in-the-dark-meets-an-older-close.md) | That allowance goes with the key |

A first form left every switch that lacked leave once it had heard the word. That stranded one which had been closed at the join, and whose question a bar below had stopped.
A storm on starved controllers then found that a switch which had restarted closed, and had no key yet, took leave without passing the word on. It now goes to every side that is not spared.
The word also outlasted a live spell that its switch had been down for, until the saved count of changes ended it.

That word was one flag, and [it failed in four more ways](bugs/permits-and-holds/line-beyond-an-open-switch-takes-leave-after-a-join.md). The rule is now this.
**Each join has an id, which takes the place of the hold's bar on every side that the hold darkened. A switch that hears a new id bars its other side and takes no answer, until a reading as new as that word shows it closed.**
Only the fact of a join is saved, with two bits of the driver's count. A restart tells of it under a new id, which can only leave more line to an operator.

| other design | why not |
| --- | --- |
| An open switch takes no leave in joined line at all | It needs no ids, but is the first form again |
| The word crosses a switch only once that is shown closed | A switch that has been turned drops the bar from its draw at once, so the free key would answer before the word arrived |
| A count of joins in place of ids | Two closers choose the same number, and a switch that adds one as the word crosses it counts for ever once it has been turned |
| The saved count has a place for each side | The port tells drivers which bits to exchange when a switch's ends are swapped, and other people's drivers would not know of these |

The checker was not changed. On 600 seeds each of `held-line`, `turned-line` and `holds`, and 300 of `held-line` behind a driver, no more load was left dark, and two more runs were late.

## What nobody saw

| wrong move | rule | cost |
| --- | --- | --- |
| A person fed dark line by closing a tie at its panel, and opened it again, with its controller dead throughout. The switch at the other end kept its leave | No controller can feed a section while its key is free. So a holder that sees voltage come then leaves the line to an operator, and vouches for no way through it. Only a reading that is as new as the key counts, or a late driver's news of a recloser's shots would pass for it | Such line also stays dark if it was a fault that darkened it again |
| The handle of an open tie was pulled and raised, and the relay's queue lost both events | A switch that stands open is held if its log may have lost events. A stepped clock loses none, so it holds nothing | A `release` for each open switch whose relay has restarted or overflowed |
| A switch set off to close in held line, and was down while an operator fed its supply and the controllers darkened that again. It landed in the later outage, and forgot the hold. One walk in 120,000 | While such a close travels, the saved marks say that its line is left | A restart in that travel leaves the line to an operator |
| An operator's close lit held line. One driver showed that 60 ms before another, so its bar ended while the key's holder still read the line as dark, and that holder gave leave. `missed-spells` behind the ordinary relay, seed 5200269 | A bar stops questions until the holder's reading is as new as its end | Such an answer waits for the driver's lag |

Searches of `islands` broke Holds in three more ways, each on one seed. What these rules cost in storms was not measured.

| wrong move | rule | cost |
| --- | --- | --- |
| A tie's sensor died 200 ms before a `close`, and an `open` followed that order. The tie took the death for the hold's outage, so the hold seemed the older | Only a switch that carried the line's load may date a bar by its own sight | A `close` of a tie within one hop's delay after a handle is refused, and must be given again |
| Switches whose sensors died in a held island took it for dark, and were turned. When they learnt of the voltage, a ledger took that for supply, and dropped a pulled handle's bar | With generation, voltage ends another member's bar only when a sound sensor has shown it for 2.5 s. A handle's block stays booked on live line | A dead controller's bar can outlast a live spell there |
| A blind switch with no load missed a close onto a fault, and vouched for the count of a switch below, which then closed in the dark | A closed switch that the members on one side tell of a spell vouches for no count on the other, until its own has moved. Nor does one beside a section with no load, if a member has missed a spell. An answer to a switch that has closed in held line must be vouched for | None that was measured |

For the first, that rule alone refused a `close` that followed the `open` of a quick switch at once, 18 sections away. An answer now says how long the order preceded the fall, which covers the last hop.
For the last, a first form left the line whenever the count was in doubt, with or without an answer. That refused a `release` in 2 of 400 `held-line` runs.
Four thousand stories with one to four blind or one-sided switches in held line, 60% of them behind the ordinary relay, broke no hold even before these rules.

The rule for a feed by hand needs the holder's own sensor, and [is missed without it, or while the key is in transit](../known-issues/interlock/a-feed-by-hand-is-missed-if-the-sensor-has-failed/about.txt). Taking the members' word was weighed, and not built: a slow link can bring news of an earlier shot, which would strand restorable line.
Holding every open switch after any gap was not built either, since a relay's clock may be stepped at each synchronization.

## Starved controllers

On 0.5.0 the checker had counted seven breaks of Holds on 12,000 starved processes, which read like late orders that it had matched wrongly. Orders now have ids.
`crates/verify/tests/orders/starved.rs` plays storms on 120 controllers in virtual time. Each is frozen about half the time, for up to 8 s, and one switch in six is held. Its first four storms found the hole in the rule for joins, and nothing else.
About 1,100 such stories on two small feeders broke no hold.

## Holds that had ended, and were still named

A switch behind a hold hears of its end only from a neighbour, and an idle controller took 7 s to find that neighbour silent. One that names another's hold now probes every 1.5 s. In `missed-spells`, 9 of 2,000 runs had kept the old reason too long, and none of 1,400 do.
A switch that wakes to find that its members have counted a later outage also starts its reason afresh.

Two cures for a `release` that is done after an unseen spell were tried and taken out, since its known issue still showed. They were a wait of 250 ms for a late load, and no proof of a watch from a stand-in's count.

## One place for a close's checks

`interlock/closing.rs` lists every check on a close, and each names its `Hindrance`. The bars give a fourth token, and their state is private to `interlock/bars`. Their methods are still the interlock's, since they read most of it.

## The checker

Doubt is a true reason, and no excuse: a section that is left in doubt still counts against Restore. A `release` that is served must have closed its switch, if its hold darkened line.
The excuse for a `release` that could not hear of a part feed is gone.

It still grants more than the promises do:
- `hand_back` forgets all left line beyond a manual switch, whichever hold darkened it.
- `judge_release` lets "done" pass after any trip within 1 s, even if the controller was running.
- The 2 s excuse for a new hold covers joined line, with no dagger.
- `may_leave_in_doubt` accepts any open switch that fed the dark line, and no replay tries that remedy.

A join frees only the line that it reaches through closed switches, or that a second close in the dark then adds. The audit's judge does the same.

## Stores

The word of marks has a new format. One from 0.6.0 or 0.7.0 opens with its marks, and a warning or an unanswered roll call in it becomes "left". A permit from 0.5.0 becomes leave.
