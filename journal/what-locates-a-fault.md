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

## Two worlds that remain

Sensors that die at just the right moment can make a wrong age look right. The nearer of two faults is then closed onto once. Behind the ordinary relay that took 1 run in 1,000,
and is [a known issue](../known-issues/core/sensors-that-die-in-an-island-make-two-currents-look-like-one/about.txt).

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

On 8 `reclosing` storms the whole tree, with every other rule of this release so far, is 0.46 ± 1.02 points worse on time than 0.7.0. On three storms a row from seed 9100000, `faults` stays at 99.66% on time
and `dead` at 89.00%, and `whole` goes from 96.39% to 97.59%, which three storms can't tell from chance. This rule was not measured alone on storms.

The reclose with no supply was tried before (67aac0bd), and dropped for this cost. Three kept runs meet it, and two more meet the rule for sensors. All five are now held to every promise but Locate.

Behind relays with no log, 15 of 500 runs of `all` give a reason that the checker alone rejects, against 2 in 0.7.0. Each new one is the presumed suspect that waits for a patrol. Replaying its remedy bears out all but one (seed 324).
Late runs there rose from 3 to 22. Of those, 16 have a `release` that is refused in doubt.
