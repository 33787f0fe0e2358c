# Reasons that stay, and answers that are kept

[refusals.md](refusals.md) says how a cause is found. This page is about when it is told, and about the answers to orders that a controller may have forgotten.

## A reason flapped

**The problem.** Ten faults struck 600 controllers, of which 3% were dead, on radios that lose 5% in spells of 300 ms. Long after the last move the dark sections
were still being refused again and again, often as `busy`. Each refusal is an alarm. The checker passed the run, until it was taught to blame a true reason that
falls back to `busy`. It then failed one swarm run in 44.

**The cause.** We printed one controller's answer each time that it changed. It changed about once a second, between `no_path` and the silence of whichever
neighbour had just lost a few datagrams. All of these answers were true. But a cause had to stand for 2.8 s without a break, and was taken back 1.1 s after one.
So the old reason lapsed, no new one was steady, and `busy` was all that was left. The first guess, that a route looked clear in between, was wrong for that storm.

**The rule.** `reasons/sightings.rs` keeps each recent answer with the time that it has shown in all. A silence hides a cause and says nothing against it, so a hidden
cause lasts 2.8 s. News that displaces a cause ends it after 0.7 s. `reasons/teller.rs` has four states for what the operators have: nothing, a cause, a cause that has
lapsed, and `busy`. It says `busy` over a cause only while a route looks clear. That replaced a dozen fields, of which six were timers, and the teller now has tests of its own.

| storms, same grids and seeds | refusals | of them `busy` | `busy` after 20 s | runs with a late reason |
| --- | --- | --- | --- | --- |
| 3 with spells of loss, before | 1,306 | 337 | 230 | 0 |
| The same, after | 259 | 2 | 0 | 0 |
| 12 ordinary ones on 600 controllers, before | 1,632 | 249 | | 0 |
| The same, after | 1,460 | 136 | | 0 |
| 48 on `case136ma`, before | 14,572 | 4,684 | | 5 |
| The same, after | 10,260 | 3,244 | | 4 |

None of these runs gave a false reason. The "after" rows are of the first form, in which `busy` waited 2.8 s after any cause. That left a repaired fault named for
as long, and a test of prompt withdrawal forbids it. So the long wait is kept only for causes that a clear route doesn't disprove: a shortfall, a jam, a silence and
advise only. The last two were added after the checker had caught each falling back.

Two rules of the old explainer went with no loss that these storms show: the separate wait for a supply's offer before the next best cause, and the longer wait beside
a source with a capacity.

## Smaller causes of false reasons

| cause | rule |
| --- | --- |
| A controller woke from a freeze, and told what its old view showed | A step that comes over 500 ms late forgets the sightings |
| A dead controller further up hid a lockout, and was blamed for a section that came back without it | A silence that is only relayed is no cause until the longest dead time has passed |

The second leaves such a section `busy`. To say that protection may reclose would be what the controller believes, but it is false from the lockout on.

## Reasons that came late

A section that a lost source darkens is owed no word until the ride-through has ended. The teller added that time whenever it heard of a lost source,
even where a hold or a fault had begun the outage. Now only the first origin counts, and only if word of it comes within 0.9 s.
That mended 8 of the 17 swarm runs in which no refusal named a dark section, and three sections of the audit's storm.
A member also left the key's holder 250 ms to speak when that holder was out of reach, which with a polled relay made it late. Not waiting then mended 4 more.

## Repair reports

**A report in memory cleared a later fault.** A reading of the code had suspected it, and nobody had shown it. A switch took the crew's word, and its voltage sensor
died unnoticed. It was frozen or cut off while the section came back and faulted again, so its own count never moved. The fault's controller restarted, lined the
counts up afresh, believed the word, and closed onto the fault. That happened in 44 of 80 scenarios drawn round this story, and 0.5.0 does it too. A first set of 80 showed nothing, because the switch with the dead sensor made the close itself and so
found its sensor out.

The word now ends when any member gives a count that the switch doesn't know. A member believes a switch only after that has answered its probe, so the word
is gone by then. None of the 80 fails. The shared tally was not used, because it comes round again after eight spells and a failed sensor has none.
A report that is held up on its way for the whole of such a story is not covered, and was not tried.

**A report that can't be dated is not told as done.** In one world a switch has never heard the fault's controller, takes a report, and restarts. In the other it
comes back with an old disk and a dead sensor, in a later fault. The note on its disk is the same, so it must not act. What was wrong was the answer. It is now `done` only once no
member has a record left or the dated note is synced, and otherwise "Outcome unknown" with the member's name.

**Full disks.** A report needed a record only because its id might come again with no date. The controller can't tell that, but the caller can. An order now carries
the controller's life that it was first sent to, unless its id was given by the user. Such a report is taken with no record. A script that repeats the bare id from an
answer that it has already had defeats this, as it defeats a lost disk.

## Orders older than the controller's memory

A repeat that a controller doesn't know may have acted before, if it was first asked before the controller's start or before the last 256 orders. A protection is set
again, and any other order is told as "Outcome unknown".

| option | why not |
| --- | --- |
| Trust a log of orders that is not empty | An old disk looks the same |
| Refuse every order that is older than the start | An order given during a reboot would fail, though it was never sent to an earlier life. The caller now says so |

## False reasons, sorted by cause

The teller above mended the flapping, and not the false reasons: 52 in 23,000 runs, against 48 before it. Those had been filed by their wording, and mended one at a time.
So we shrank the 128 runs that CI was known to fail for a reason, read nearly all, and printed each controller's answers beside the trace. Then we did the same twice on fresh seeds.
The wording had said little. `fell back to busy` had four causes, one of them in the interlock and two in the checker.

| cause | rule |
| --- | --- |
| A bar outranked every route, even one that the interlock heeds only in doubt. So a later hold, a new store's hold or one joined in the dark was named, past a located fault too. | An origin is **traced** only if each switch on its way says that the outage came through it. Any other is **presumed**, and gives way to what the routes show, except a shortfall. Presumed word counts its hops, since a ring kept it alive. |
| A route that looked clear took a true reason back. | Only word from the place that was named does that at once (`plan/fate.rs`). A reason whose obstacle is seen to stand is never replaced by `busy`. |
| The teller had five different waits before it believed a cause, down to none. Most false shortfalls were told under the shortest. | A cause must have shown unbroken for 0.9 s. Only 3.5 s after `busy` will less do. |
| A view shows a silence only once the member is given up, which takes up to 2.9 s. Until then the records behind it passed for fresh. | A dark section's members publish who is missing. And a view that feeds a section which reads dark supports no shortfall. |
| Room was missing beside a dead controller, which may or may not have closed. | "Too little room beside what it has booked" is true either way. `unreachable` was true only if it had not. |
| A failed sensor's count moved with no voltage, or a controller restarted in a ride-through, and the 6 s began again. | Neither puts off a word that is owed. |
| The only member that could see the section was dead. | The switch says beforehand that it can't tell whether the section is live, and who is unheard. |
| A shortfall on one route hid another that only awaited an approval. | The search is made again as if approved. |

Only the first three rules and the fifth were measured apart from the rest, with the first half of the checker's changes below: 9 runs of `all` in 10,000 failed Refuse or Operator.

### True reports of a needless obstacle

About a third of the runs had a sentence that said just what the interlock had met. The fault was that it had met it. These three were mended where they arose.

| cause | rule |
| --- | --- |
| A switch that saw the trip asked for no leave, and the trip gave none after 5 s. If the controller above had died, it was barred for good as soon as it opened. | The leave stays in hand for as long as the watch lasts, if there is load beyond. The switches below had always kept its answer that long. |
| An open switch had supply and leave, but gave no hint, because a bar lay further on in its island. So no plan cut that bar off. | It gives the hint once it has stood open for 2.5 s. |
| A tie stayed on automation off, because the switch on its other side had restarted below a dead breaker and said nothing. | That switch's last word stands, as it does while it is down. |

### What the checker had wrong

Each change has a test on both sides of its edge, except the last two, which have a saved run. [A second reading](second-reading-of-the-reasons.md) has since narrowed three of them.

| the checker said | why that was wrong | now |
| --- | --- | --- |
| A reason was "still true", though its fault had been repaired and had come again 67 ms earlier. The same for a source. | Until word of the second can have come, that world looks like the one with no second fault, where the reason must be taken back. | The new one counts from 2 s after it shows. |
| A released hold was still true, because the same switch could be named as one that an operator must close. Automation was still off while `automation on` was on its way. | It took "the controllers may rightly think so" for "it is so". | Those reasons have ended. |
| A silent controller that kept `automation on` from a switch was no reason. | The promises count one that keeps evidence away. | It counts while that order is unserved, on the normal way down to that switch. |
| A hold on a route was no reason, because of a fault on it that a wrong flag had hidden. | The controllers see the same with no fault there. | Such a fault counts once it is located. |
| A section must come back after its supply section has faulted twice, the second time as it came live. | See below. | It is in doubt until it is live or reported repaired. **This excuses Restore.** |
| A dark section must be refused after it goes dark, even by a switch whose sensor is dead and whose neighbours are. | That switch sees the same while the section stays live. It could only repeat an alarm every 6 s for ever. | Its word that it can't tell stands for the next outage. |
| Behind a driver, the silence of the device that tripped was no reason beyond a switch that carried the current. | A fault that goes by itself just before a person opens the line gives the same log, within the error of its stamps. That line must stay dark. | It is a reason. Restore is still judged broken. |
| A hold was no reason for a section that its switch closed onto just after losing its supply. | With a dead sensor it reads the same if the close came a poll sooner, and the hold then binds that section. | It is a reason, within 20 ms. Restore is still judged broken. |
| Local mode was no reason to refuse an `open` in a dead time. | The switch is open, but the order must lock it out. | It is a reason. |
| An order that came during a start was judged only on what stood in its way at first. | It had been set aside as lost, and was not looked at again. | It is looked at when it is refused. |

**The two worlds of the second fault.** In one, n1 is faulted and repaired, N1 closes to feed n2, and n1 faults again. In the other the fault was in n2 all along, N1 is blind and
doesn't say so, and n1 was wrongly located. Every reading is the same if the second current began within 55 ms of the close, which is what polls can part. If it began before the close, add a real fault in n1 to the
second world. There N1 has made the one close that a wrong flag excuses, so n2 must stay dark. The checker doesn't count a close behind a nearer fault, so for that last case the
argument rests on the letter of the promise.

### Wrong guesses

- That `busy` came back because a route beyond a tie looked clear. The route was clear. The switch had lost its leave by opening.
- That one wait of 0.9 s, and 0.3 s at the last call, would do after `busy`. On `case136ma` the best route changes every 200 ms, and 7 storms of 48 stayed `busy` too long.
- That the Modbus driver's case needed no change once relays had logs. It takes only its own trip for the end of a current, log or no log.
- Asking the obstacle itself, by a probe along the route, was not built. Stale records were the cause of only a few runs, and publishing who is missing mended those.

### Results

These are runs whose gravest failure was Refuse or Operator, from seed 52000000. Those seeds had prompted no change. "Before" is 795f1a34. "After" has the checker's changes
too, and other work on the interlock that landed meanwhile, so not all of the gain is the controllers' reasons.

| profile | runs | before | after |
| --- | --- | --- | --- |
| `all` | 20,000 | 38 | 18 |
| `all`, behind a fit relay | 3,000 | 10 | 3 |
| `dense` | 2,000 | 24 | 10 |
| `holds` | 2,000 | 3 | 0 |
| `sensors` | 2,000 | 7 | 8 |

Those 18 prompted two more rules, which the table leaves out. In 6, a silence on a poor link fell back to `busy` and then returned, so a silence now stays on record as a jam does.
In 3 the figure was too low. In the two that were read, a rival had closed and then died or frozen, so no figure is given beside a rival's ask.
With both, 7 of 10,000 runs of `all` from seed 53000000 failed. The storms on `case136ma` were not run again after the last call was shortened.

## A second sorting

Of 15,000 fresh runs of `all` at 5cfc4905, 11 failed Refuse. By their sentences, each was a needless doubt or suspect, told truthfully or as "the fault is in the way". So the reasons' own faults had to be sought in the
other profiles, in the 22 runs that CI knew, and in storms. Shrinking misled here: it keeps the promise and not the cause, and two runs slid into a needless doubt or suspect.

| cause | rule |
| --- | --- |
| A section that may itself be restored told nothing of the bar, or the tag from a lost store, that stopped its members' questions. The line beyond stayed `busy` for good. | Whatever stops a question in the interlock is told as an origin. |
| A dead breaker had tripped, so the view fed a dark section for good, and supported no shortfall. | The silence on that supposed supply is the reason. |
| Word of a released hold went round a ring through a tie with a new store. | An open switch says that the outage came through it only if it has a record of that. |
| Room flickered as rivals booked it, and the view showed no shortfall. | Once a word is owed, too small an offer stops its route, and the sentence says "booked". |
| A shortfall, or any cause from a view that was filling, showed for just over 0.9 s. | A shortfall must be steady, or wait for the last call. So must any cause while the obstacle that was told still stands. |
| A route that had only looked clear for 4 s took a shortfall back. | Before that, it must have been offered the room. |
| A backup's dead times came one after another, each too short to be told. | A switch that waits for one names it once a word is owed. |
| A figure was 3 kW low, since a tie doesn't tell the vars that it carries out of the view. | There is no figure then. |
| Only load current showed that an outage had ended and another begun. | That begins the telling afresh. |
| A record outlived 15 spells that a dead sensor missed, and located a healthy section with no refusal. | A switch that isolates on a record from before its start says so, once that verdict is steady. Told at once, it failed 2 runs in 15,000. The verdict is still wrong, and the checker excuses it. |
| A tie kept its booking for 5 s after its section was given up. | That ends the job, and the load beyond comes back. |
| A loan was repaid whole or not at all. | The borrower tells its balance, and the load comes back. The oldest loan shrinks first, or a late balance could take what a newer one needs. |

Each rule has a saved run or a test. The timing was chosen on 37 deep feeders cut from storms of `whole`, each on three network seeds. Every row but the first has the other rules of the reasons.

| form | runs in which `busy` outlasted 5 s | refusals | of them `busy` |
| --- | --- | --- | --- |
| 5cfc4905 | 3 | 8,455 | 2,261 |
| A shortfall is told after 0.9 s, unless it would replace a cause | 2 | 8,154 | 2,181 |
| The same, with "booked" | 1 | 8,188 | 2,177 |
| **"Booked", and a shortfall always waits** | 0 | 8,386 | 2,364 |
| The same, and a hold on a route waits too (53884eac) | 0 | 8,554 | 2,588 |

Those counts are small. The last form was aimed at the 7 runs in which a hold fell back to `busy`, and mended none. In the three that were read, the hold had really ended, and the operator had opened the same switch again
80 to 700 ms before the `busy`. [The checker has since been changed](bugs/lab-and-checks/a-hold-that-returns-is-called-busy.md).

"Booked" is true by the promises, but the checker doesn't yet count booked room as used. So it now blames that sentence in `room-kept-for-far-spurs`.

**A capacitor's help was not built.** The sentence now says that capacitors are left out, but the checker still finds a path. A credit is safe only if no opening can lower the voltage.
That holds if each section's leading vars count only up to the drop that its own watts cause on that line. It needs another sum in every need, which shrinks where the others grow.

## Limits of the controllers

Some refusals named a real thing that stopped the controllers, as if it were a fact of the line. The load was not restored in these, and the checker still counts them. Each sentence now says what the limit is:
a hold or an inherited tag that can't be ruled out, the reach of a relay's own tag, a join of two faulted islands, the bound on losses, and a `normalize` that found no way to move load.

One was mended. A relay's own tag forbids only what would energize the line, so it no longer stops a close between dark sections. That took 3 failures from 600 runs of `tags`.

**An `untag` in vain** was done, and one client turned that into a refusal by asking for the holders first. Batches and repeated ids went round it, so the controller now refuses.
It still says "done" where its switch has no tag at all. To refuse there too would log a refusal at every other member for each ordinary `untag`.
The checker accepts that refusal, or one that names a relay's tag above, only if the holder had no served tag at that switch.

## A third sorting

We read about 60 runs, unshrunk: most of those that CI knew, and fresh ones from seed 4300000. Sending each answer into the trace as a refusal changed the runs, so it was printed instead.
Well under half were the reasons' own faults. Each rule below has a saved run or a test.

| cause | rule |
| --- | --- |
| A section's own ask emptied every offer until its grant arrived. That was told as a shortfall, or as room booked for others. | An offer is no evidence while the route's own sections are asked for. |
| Room that was booked across a silence showed for a moment as the silence ended. | An unsteady shortfall is not told while a silence has yet to pass. With the first rule, `the-wrong-obstacle-is-named` went from 6 failures in 200 network seeds to 3. |
| On `case533mt_hi`, a switch with a dozen neighbours and the members below it gave each other up for a second, 1.8 s into an outage. None was down. A full radio is the likely cause. | A silence must be steady or wait for the last call, as a shortfall does. |
| After a repair or a release, any cause was told in 0.3 s, just as the rivals were booking room. | A lifted obstacle doesn't hasten a shortfall or a silence. So the old reason can stay on record about 2 s longer. |
| A shortfall lapsed while its supply had an outage, and `busy` followed. | It stands until some switch asks to feed its island. |
| A shortfall lasted 3 s, but on one route after another, so none was steady and `busy` ran out. | Unbroken shortfalls count together. |
| A source looked full by another breaker's word, which was stale or counted this breaker's own booking. | Such word gives no figure, and gives way to a silence. |
| An overdue close kept a section's key, and the section beyond stayed `busy`. | The switch publishes that bar. |
| A silence above a recloser with a dead time of 10 s was no cause until after `busy` had run out. | It is one at the last call. |
| Open switches with failed sensors took each other for witnesses. | They are none. |
| A section's own tag was only one obstacle on each route, so a fault or a silence outranked it. The checker accepts that, and the [outside check](outside-check-0.6.0.md) found it. | It comes before all but a possible fault there and the hold that darkened it. |

**The rates hardly moved.** These are runs that failed Refuse.

| runs | before | after |
| --- | --- | --- |
| 10,000 of `all` from 4340000, 4d988104 against 289d31b9, with other work between | 3 | 2 |
| 1,000 of `dense`, the same | 2 | 2 |
| 8,000 of five profiles from 4320000, most of 04806956 by itself | 11 | 11 |
| 5,300 of five profiles from 4330000, the rule for tags by itself | 6 | 7 |

The third row has one run mended and one new, which prompted part of the first rule. The seventh run of the last row names a tag that a controller had latched again.
The wait for silences took 12 storms on `case136ma` from 2,686 refusals to 2,721, and left one `busy` too long. That prompted counting shortfalls together.

**What failed.** Leaving out the figure for a device in a dead time changed nothing: the double count came from another breaker's word. Nor did having a `normalize` weigh its own route by the view.
In `sensors` seed 1194 it still names a tie's shortfall, though the bound on losses at its own breaker is what stops it.

## A fourth sorting

The 31 runs that CI filed under broad wordings were read unshrunk, and each cause that is left now has a folder of its own in `known-issues/`. Seven causes were mended in the controller, and two in the checker.
The largest group, six runs, called a suspect in the way a fault. That sentence is mended, but the runs still fail for as long as the suspect is needless.

**What failed.** Letting an unheard fault stand by its records, as a heard one does, did not help `bypass` 94: it failed on 1 of 20 network seeds before, and on 2 after. That was taken out again.

A section that waits for an operator's close was told that a hold had darkened it, though a silence is enough. It is now told that one may have. The reason is still `held_open`, so that bug stays open.

One run of `all` 1370 told a passing shortfall at the last call after `busy`. Other work then moved its timing, and none of 40 network seeds shows it, so it has no folder. Its cause is not mended.

## What is left

The goal of one false reason in 10,000 runs is missed. Most of what is left says just what the controllers heed, and the fault is that they heed it. In order of size:

1. A hold or tag that a controller latched again after a restart, often after a served `release`.
2. A needless suspect or doubt. A section beyond a suspect is also told that a fault is in its way.
3. A switch that was held on a dark line, and can't tell that it darkened nothing.
4. An order that the bound on losses makes a few kW short.

A close that is still waiting after 8.5 s, with nothing known to stop it, is told as `unreachable` with nobody named. No reason that the promises allow is true of it.
