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

## What is left

The goal of one false reason in 10,000 runs was missed. With bars in place, 25,000 runs of nine profiles from seed 31000000 gave 55 before this work. Of the 23,000
that were run again with the first form of the teller, 52 were false, against 48 before, which is within the noise. So the teller mends the flapping, and not the false reasons.
On fresh seeds from 32000000, 8,000 runs of `all` gave 12 false reasons and 7 that fell back to `busy`. They were sorted by their wording, and a sample was shrunk.
Behind drivers, 1,000 runs each of `all` and `sensors` from seed 33000000 gave 3 false reasons and 2 that fell back, against a goal of 1 in 1,000.

| kind, in those 8,000 | runs | known issue |
| --- | --- | --- |
| A suspect, or a sensor that may have missed a current, is named where the checker finds no doubt | 4 | |
| A hold or a tag is named that doesn't bind, or on a route with an unheard fault | 4 | `a-hold-is-named-that-does-not-bind`, `a-reason-is-older-than-a-silence` |
| A dead controller that is off the way | 1 | `a-dead-controller-off-the-way-is-blamed` |
| A voltage, a fault or a return to normal, with nothing in the way | 3 | |
| A reason falls back to `busy` | 7 | `a-reason-falls-back-to-busy` |

A close that is still waiting after 8.5 s, with nothing known to stop it, is told as `unreachable` with nobody named. No reason that the promises allow is true of it.
A section on `case136ma` still stays `busy` for over 5 s on about one network seed in 12.
