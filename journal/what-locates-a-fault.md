# What locates a fault

**Problem.** Release 0.7.0 had 21 open wrong moves and false verdicts that all came from fault evidence. Each earlier fix had added one doubt for one case. A new swarm,
`islands`, then broke an "always" promise in 21 of 3,000 runs. The `solar` swarm had seen none of those, and passes even with the wait for an island's fall taken out.

**Rule.** Only whole, watched evidence locates a fault. Anything less is a suspect, and either blocks closes until it is taken back.
A suspect is isolated and repaired as a located section is, so calling one a suspect costs no load. It does miss Locate.

`evidence/announcement.rs` now holds all that a member has told, in private state. It replaces three flags in two other structs.

| clause | what it ended |
| --- | --- |
| A finding is told only once the driver has saved it. | A kill could lose the latch of a verdict that operators had heard. |
| A finding blocks until it is taken back, whatever the reports show meanwhile. | A breaker closed onto a section that still stood located. |
| A restart repeats only a suspect, until the members bear it out. | A restart confirmed a healthy suspect. |
| A way out with a dead voltage sensor makes only a suspect. | Healthy sections were located beside such a switch. |
| A reclose with no supply makes only a suspect. A dip with no current is not counted as a shot. | A fault that had gone was located. |
| With automation off, only a trip or a confirmed fault opens a switch. | Two openings in a lost source's outage. |
| Evidence expires only in time that was watched. | A freeze ran out the wait for a dead recloser's shot, and a breaker closed onto its fault. |
| A current is set aside only once the members have reported. | A breaker energized a section that a switch beyond a frozen one still suspected. |
| A clean shot ends only the doubt that came with it. | A nearer fault's shot wiped out a blind switch's older doubt, and a tie closed onto that fault. |
| Behind a relay with no log, every section that the current crossed is a suspect. | An approved close fed a second fault in 5 of 8 runs with two faults in one shot. It now does in none. Such feeders only advise, so the price is a patrol after each fault. |
| With no word from above, wait for the longest way through any one tie. | A switch that restarted on a backup opened in that backup's dead time. |

## What `islands` showed

Two mistakes lay under nearly all its failures.

**Each switch dates a current by its own sight of the fall.** In an island that sight is only the death of its sensors, so two switches' ages can be up to 2 s apart.
An exit then looked newer than its entry, and cleared the section. A branch's current looked newer than its neighbour's, and disproved it. Both ended in a close onto a fault.
Now an exit that is newer than every entry is a doubt, since no such current can exist. With generation, another branch's current disproves only records of earlier live spells.

**A line that reads dark may be carrying current.** A reclose renews the island, and only load shows that. A switch with no load below it kept its watch, and its 2 s ran out early, so a tie closed onto
a live island. Its watch now counts for nothing, and it takes the word of the section that it is joined to. Likewise no switch isolates under load, and a dead time runs from the end of the last current.

| `islands`, runs that break an "always" promise | seeds | runs |
| --- | --- | --- |
| The first three clauses of the prototype | 0 to 2,999 | 23 |
| With the ages and the watch | the same | 3, all Ride-through |
| With the dead time from the last current | 3,000 to 5,999 | 3, of three other kinds |

Of those last three, one was a shot that no sensor counted, so that a member's older word passed for its report. A switch with no sensors now names only a suspect. One counted a ride-through from the death of its sensors, and that too now runs from the last current. The third is a hold's date.

We then ran it behind the ordinary relay, where 11 of 1,000 runs located a healthy section. We had trusted an entry whose two sensors fell together, but both can die at once.
So beside generation a current that ended before its fall is now confirmed only if no current left the section, and its switch has both sensors. We had also tried to spare a switch with no sensors
unless its shot went uncounted. Fresh seeds and aimed stories showed three more ways for such a switch to be wrong, so it now never confirms a fault.

## Tried and left out

- **Naming only a suspect whenever the shots were counted and no lockout was heard.** That would miss Locate for every fault whose breaker has a dead controller. Not counting a dip ends the same case.
- **Joining a turned switch's fall to its supply's, and restarting its wait.** That would have added the key's travel to every restoration beside generation.
- **A word from the device that its reclose had no supply.** A dead time that passes in silence says the same, and needs nothing new on the wire.
- **Doubting every vague exit, whatever the relay.** A map that accepts `coarse_stamps` has chosen to close by itself, and would then never restore the line above a fault. The doubt binds only where the relay is unfit.
  The swarm's `--polled` counts each relay as fit, so it now stands for that waiver.

## Ages are not enough

Testers then found three ways to close onto a nearer fault, and `islands` behind the ordinary relay found two more in 2,000 runs. In all five an exit's age agreed with its entry's, though they were two currents.
Two trips can lie within the stamps' error, and sensors that die can date a fall anywhere in an island's 2 s.

**An exit accounts for an entry only if nothing else shows a second current.** Two things do.

- **The count.** More currents went in than left. Polled relays already had this rule. The recorder now keeps its count for as long as any relay can recall a record, and through currents that come after its sensors read dark.
  That deleted the entry's borrowing of its other side's count. It also cured a known issue in which a slow indicator lost the count, so that a recloser's supply stayed in doubt.
- **A recloser that the current passed.** It would have cleared that fault itself, so a trip above it may be a nearer fault's. That word goes up with the exits' reports, so no close waits longer for it.

| two faults in an island, at 7 spacings, 2 stamp errors and 10 seeds: closes onto the nearer | with a recloser | with none |
| --- | --- | --- |
| Before | 36 | 13 |
| With the count, and the recloser's word | 17 | 13 |
| No record is reset until that word can have come | 5 | 13 |
| The word outlasts the reset of the record beyond | 0 | 13 |

We first applied the count everywhere. In 3 of 1,000 runs of `faults` a flicker in a section, and then a fault beyond it, left that section in doubt. The count now binds only where the ages can be wrong:
beside generation, behind polls, or where their bounds have room for a whole shot.

### An exit must last until the trip

The recloser's word ended when the section beyond came live, and a breaker then closed onto the doubt above. With no recloser, a takeover in an island between two and four times `stamp_ms` before the trip left the logs of a single fault.
And a third fault hid the second: we had taken that for a matter of one poll, but behind the ordinary relay 47 of 400 aimed runs closed onto the middle fault, some after 60 ms of current.

**One rule replaces the recloser's word: an exit clears a section only if the logs prove that it lasted until the trip, within the time that the contract excuses.**

| where | the proof |
| --- | --- |
| No island | The exit's own relay dates its end by the fall. |
| An island, with stamps that err by 10 ms or less | Its age against that of the device that tripped. Both errors fit in the contract's 20 ms. |
| An island, with coarser stamps | It looks newer than the trip, and longer than its entry. Sensors that die can fake the first, but have no part in a length. [This now serves only after two currents](#winning-the-islands-back). |
| No voltage sensor, behind a driver | It looks longer than its entry. |

We looked for a way to keep the contract at no cost. In an island no relay beyond the breaker has a stamp for the trip, so every comparison takes two relays. The lab's sags would tell the worlds apart, but on a real feeder all the line sags, so we did not use them.
A first version asked for the longer length behind polls too. A poll can miss 20 ms of a current's start, so `solar` went from 2 to 21 dark runs in 500, and that was dropped.

This is the safer action, and it leaves [healthy line dark](../known-issues/core/a-section-that-may-hide-a-takeover-stays-dark/about.txt).

| 600 single faults on a line with generation: sections above the fault that are left in doubt | islands of 0.5 or 2 s | of 0.2 s or less |
| --- | --- | --- |
| No driver, or stamps that err by 4 ms | 0 of 132 | 0 of 212 |
| 15 ms | 32 of 81 | 30 of 76 |
| 35 ms | 97 of 209 | 67 of 249 |
| 48 ms | 45 of 72 | 34 of 114 |

| runs that miss Restore, from the last landing to this rule | runs | |
| --- | --- | --- |
| `faults` | 1,000 | 2 to 27, and 0 to 7 that miss Locate |
| `sensors` | 500 | 1 to 2 |
| `solar` | 500 | 0 to 1 |
| `solar` behind the ordinary relay | 300 | 2 to 32 |
| `islands` behind the ordinary relay, on other seeds | 3,000 | 8 to 72 |
| `dense` behind a driver | 300 | 6 to 8 |

[On storms](what-the-gate-cost.md#the-third-rules) it then cost `solar` nearly 40 points, which [the next section](#winning-the-islands-back) is about.

Aimed stories of dying and blind sensors then showed these. Each is a story under `crates/verify/tests/faults/stories/always`.

| rule | what it ended |
| --- | --- |
| A switch that senses one side is judged by that side: its trip, a current on line that read dark, and a member's early report. | Two healthy sections were located, and a breaker closed onto a fault. |
| Auxiliary contacts date no current. | A `release` closed onto a fault that its opening had ended. |
| An entry that outlasts a recent exit needs a trip, a second pickup or a longer length, with or without generation. A blind exit counts too. | Healthy sections were located when sensors died as a recloser below tripped, or in an island. |
| What went in for longer than it left, by more than the errors, is a doubt at any switch. | Sensors that died at a takeover hid it. |
| A missed current is accounted for only by an exit that the trip's fall has dated. | An old exit cleared a blind switch's new fault. |
| With no sensor, a new current outdates a reset that is on its way, word that no current came, and word that nothing will reclose. | A breaker closed twice onto one fault, a healthy section was located, and a switch opened in a dead time. |
| One sensor doesn't overrule a trip's indicator, and a recloser believes a member that sees its supply live. | An island turned a trip round, and a recloser with no net load opened live line. |
| An entry that shows load isolates nothing without a hint, and after a reclose the ride-through runs from the end of the load. | Two openings by reclosers whose sensors died just after a reclose that held. |

The third of these first counted an exit that agreed with its entry too. A restarted switch then took a verdict for a mere suspect, and dropped it with no `cleared`. The regression `killed-as-a-fault-is-announced` caught that.

### What remains

If a switch loses all its voltage within `stamp_ms` of a takeover, its exit seems to have lasted. A bolted nearer fault does just that, so on a real feeder it may be the usual case for two faults in a shot. It is [an open bug](../known-issues/core/a-bolted-nearer-fault-hides-its-own-takeover/about.txt).
Of 300 runs that aim dead sensors at that instant or kill them long before, closes onto the nearer fault went from 50 to 30 with the rule for lengths, and all 30 are of this kind.

| option | gain | cost |
| --- | --- | --- |
| Doubt an entry that is longer than its exit by more than the errors. **Built.** | With 4 ms stamps, a takeover 40 ms before the trip is caught on 20 of 20 seeds. | One 25 ms before is caught on 7, and behind the ordinary relay one 75 ms before on 2. |
| Ask every exit to look longer than its entry. Not built. | It would keep the contract behind any log. | About half the sections above every fault would wait for a patrol. That is argued from the islands' figures. |
| Tighten the first to the log's own error, without the 25 ms that polls need. Not built. | It should keep the contract with stamps of 5 ms or less. | Nothing, but the interlock would have to be told that error. It does nothing for the ordinary relay. |
| Compare the stamps of two relays on a common clock, or log the current's size at the entry. Not built. | A takeover steps the entry's current up, and one relay could date that. | It asks more of the relay. |

### Winning the islands back

We put each clause of that rule behind a switch, to see what it costs alone.

| clause taken out | what changes |
| --- | --- |
| An island with coarse stamps | The `solar` storm of seed 9950000 goes from 52.3% on time to 90.3%, and 99f3af49 has 90.1%. So this clause is all of that loss. But 31 of 500 aimed runs with two or three faults then close onto one. |
| No island: the section between two faults | All 15 dark runs in 800 of `faults` go, and 5 of the 10 in 1,500 of `sensors`. |
| An entry that is longer than its exit | 2 more of those 10 go. The other 3 are dark at 99f3af49 too. |
| A missed current needs an exit that the fall dated | Nothing. |

None of them explains the 5 runs of `faults` that miss Locate. Each names the nearer of two faults as a suspect, which costs no load.

**The section between two faults stays in doubt,** however fine the stamps. A third fault there, a moment before the nearest, leaves [the same records](bugs/fault-records/three-faults-within-a-poll.md), and the contract doesn't excuse that close.

**In an island,** two lengths that each err by `stamp_ms` bound a takeover to twice that only if the exit's looks the longer. For one fault that is a coin's toss, and the old rule needed two such tosses at every section on the way.
But every relay down the line has measured the same current, and any of them will do. And the length to beat is the tripped device's own, which rules out a third fault too, so no age is needed.

**Rule.** After a lone current, a section is cleared if a relay at or beyond its exit saw that current for longer than the tripped device did.
That device sends its length down the island. A switch whose current went right through the section beyond takes that exit's length for its own, if it is longer.
The fault indicator is a second stamp for the start of the current, so a current in takes the later of the two and a current out the earlier.

Each row has the same 200 single faults on lines of four to seven sections, all in islands, and the same storm.

| option | the lines, on time | the storm | |
| --- | --- | --- | --- |
| Before | 44.4% | 52.3% | |
| The age alone | 51.4% | 51.2% | Sensors that die can fake it. |
| The longest length down the line, against the entry's | 61.9% | | A third fault can fake it. |
| The old test, or the exit's own length against the tripped device's | 55.6% | 59.9% | |
| The old test, or the longest length down the line against the tripped device's | 70.6% | 75.0% | The old test clears first, with a shorter length to pass up. |
| That length alone | 72.3% | 75.4% | |
| With the indicator's stamp for a current in | 79.4% | | |
| And for a current out. **Built.** | 85.7% | 88.8% | None of 1,000 aimed runs with two to four faults closes onto one. |
| No doubt in an island | 97.4% | 90.3% | The contract would have to excuse four times `stamp_ms`. |

| one `solar` storm from each seed, on time | 9950000 | 9950010 | 9950020 | mean |
| --- | --- | --- | --- | --- |
| 99f3af49, which closes onto such a fault | 90.1% | 80.9% | 78.1% | 83.0% |
| Before | 52.3% | 34.9% | 49.5% | 45.6% |
| The longest length against the tripped device's | 75.4% | 61.9% | 70.3% | 69.2% |
| With the indicator's stamps | 88.8% | 66.2% | 77.4% | 77.5% |

The goal was 80%. The options were chosen on the first storm, so the other two are the fairer test. We have not traced what the second still loses.

What is left can't all be won. Of those 200 faults, 77 still leave a section in doubt. Where no relay's length passes the tripped device's, a takeover just beyond the contract's time fits every log.
The gain also rests on the lab's stamps, which err at random. Relays of one model will err alike, and we have not measured those.

**Left out.**
- *Good voltage in the island.* A faulted island sags throughout, in the lab as on a real feeder.
- *The start of the sag.* In the lab the line above a fault keeps its voltage until the trip, which would tell the worlds apart at no cost. A real feeder sags from the first current, so the gain would be the lab's alone.
- *Load at the exit.* It is not logged, and shows later than a whole shot lasts.
- *A known time to trip.* The lab's is always 80 ms, and a real one varies with the current.

Aimed runs with failing sensors found five older ways to close onto a fault, which 99f3af49 has too. Each is now a story under `crates/verify/tests/faults/stories/always`.

| rule | what it ended |
| --- | --- |
| Beside generation, voltage ends no record of a switch without sensors while the switch that feeds it still has one. | Recloses onto a nearer fault renewed the island for over 2 s. The switch took that for supply, and forgot its fault. |
| Such a switch's blind spell stands until the same proof. | Its fault sensor recovered in the island, and no doubt was left. |
| Beside generation, one live spell makes no current old. | Both sensors of an entry blinked in an island, and its fault passed for an earlier outage's. |
| A missed current is accounted for only by an exit that lasted until the fall. | A recloser with no sensors took an exit that had ended 75 ms early for its own current. |
| A recloser's doubt of its supply's fall lasts for that outage. | The doubt ended when a tie fed the recloser's other side. |

The third leaves one more run in 400 of `solar` dark. Asking it only where the switch's tally differs from its feeder's did not end the close, since tallies are lined up again while the island is live.
Two more are open, in which an exit's switch misses the spell of a reclose: [after a blink](../known-issues/core/a-blink-before-its-sensors-die-hides-a-missed-shot/about.txt), and [with no sensors](../known-issues/core/an-exit-with-no-sensors-passes-for-the-next-shots/about.txt).
On fresh seeds, none of 500 aimed runs with sound sensors then closed onto a fault, and 3 of 1,200 with failing ones did. One is that second case, and two are [sensors that die at a takeover](#what-remains).

Behind polls, a dip in a shot can put an exit in the live spell before its entry, and a healthy section is then located on 6 of 40 seeds. Commit 7b63d9ff made any polled exit of an earlier spell leave only a suspect. That also stopped true second faults from being located after a reclose, in three regressions, so it was taken out and the bug is open.

## Smaller rules that came with it

| rule | what it ended |
| --- | --- |
| A free key heads an outage only once that has stood, whoever holds it. | A census gave a tie the key in a dead time, and its hint opened a switch. |
| Beside generation, an opening that carried any fault current may have followed a trip. | A handle in the instant of a trip passed for the end of the outage. |
| A boundary opens with no notice only in the first 700 ms, and no repair counts in the first 950. | A frozen switch woke to old word of a fault, and opened into the close after its repair. Finding freezes would have needed a heartbeat. A lease needs none, and covers late datagrams too. |
| A device in its dead time does not stand back for a notice. A blind recloser waits for its own load to show. | Two openings by switches with no sensors, one in a dead time and one after a reclose that had held. |
| A switch that is closing from a section that reads dark may have lost its sensor, so a verdict gives it 700 ms. | The model's wrong verdict beside a dead sensor. 20,000 walks of `junction` showed it once, at seed 9450058, and no close onto a fault. |
| A trip vouches for a branch's current in an island only if no other branch shared the shot, or the stamps are fine. | A fault that went in the shot was located. |
| A trip or an indicator with no pickup in the log makes only a suspect. | A late trip, or a false pulse, located a healthy section. |
| Beside generation, an unfit relay's blind opening leaves a doubt. | With no sags, an order closed onto the fault that it had cut off. |
| A switch with no sensors counts its currents on whichever side has more. | A reset had zeroed one count, and an old exit then cleared a new fault. |
| Beside generation, an entry that outlasts a recent exit is confirmed only by a second pickup. | Both its sensors died at the trip, and a healthy section was located. |
| A suspect that ends with no repair report is not `cleared`. | `cleared` for a section that was never faulted. |

**False reasons.** 4% of the runs of `islands` gave one. Nearly all said "no healthy path" where a path was shut only by a suspect. The account that planners read still used the old test for a suspect.
One member's doubt now makes it one, and a route past a suspect is told ahead of one past a located fault or a dead source. Runs that break Refuse fell from 78 to 16 in 2,000. Those left name a hold or a silence.

**The checker** kept a passing fault if a hold might have locked its device out, though the trace showed that device reclosing. It now reads that latch. Four closes "onto a fault" were this.
It also went on counting the shots of a device whose fault had gone in mid-shot, while current flowed on to a recloser below, and then called the plant wrong.

## The cost

Runs of 500 that fail, from 0.7.0 to this rule. The rule for held line is in these too.

| profile | false answers | dark load | late |
| --- | --- | --- | --- |
| `all` | 0 to 0 | 0 to 0 | 0 to 1 |
| `sensors` | 0 to 0 | 0 to 1 | 2 to 8 |
| `switchgear` | 1 to 1 | 1 to 3 | 1 to 7 |
| `solar` | 1 to 1 | 0 to 1 | 11 to 16 |
| `worn` | 2 to 1 | 3 to 5 | 0 to 4 |

The late runs are mostly a lasting fault that is only named as a suspect. The last rule for sensors came after this table. With it, of 240 runs, `solar` goes from 5 late to 11 and `worn` from 0 to 3,
and 11 runs of `dense` miss Locate. In `islands` over a third do.

Telling only what is saved costs a turn of the driver. On the slowest line that is fit, that can be 200 ms, and one kept run with a plain fault now misses Locate on 11 of 200 network seeds, against none.
Behind relays that stall, we built the controller with and without that wait. On seeds 0 to 299 of `all`, 134 runs were late with it and 124 without, and on the next 300 seeds 126 and 112. Nearly all the difference is in Locate. Release 0.7.0 has about 106.

On 8 `reclosing` storms the whole tree, with every other rule of this release so far, is 0.46 ± 1.02 points worse on time than 0.7.0. On three storms a row from seed 9100000, `faults` stays at 99.66% on time
and `dead` at 89.00%, and `whole` goes from 96.39% to 97.59%, which three storms can't tell from chance. This rule was not measured alone on storms.

The reclose with no supply was tried before (67aac0bd), and dropped for this cost. Three kept runs meet it, and two more meet the rule for sensors. All five are now held to every promise but Locate.

Behind relays with no log, 15 of 500 runs of `all` give a reason that the checker alone rejects, against 2 in 0.7.0. Each new one is the presumed suspect that waits for a patrol. Replaying its remedy bears out all but one (seed 324).
Late runs there rose from 3 to 22. Of those, 16 have a `release` that is refused in doubt.
