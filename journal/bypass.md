# Bypassing a dead controller

## The problem

With 2% of controllers dead we restored about 87% of the kW that was restorable with nobody dead. No question passes a silent controller, since a crew may have opened its switch.

## The options

A study on 0.5.0 compared them on 32 storms from seed 5,100,000, over that fixed divisor.

| design | kW on time |
| --- | --- |
| None | 86.8% |
| A rule for dead laterals, which weakens Holds | 88.8% |
| Stand-ins that pass no permits, at `reach` 1 and 2 | 88.4%, 91.2% |
| Stand-ins that pass permits, at `reach` 1 and 2 | 92.3%, 97.6% |
| The dead switches and ties merged out of the grid file; the reclosers too | 96.7%; 97.1% |

We chose the merge, because it leaves the interlock alone. The study also tried new slices for the members only, which missed Restore 63 times, and
restarts for everyone, which cost 8 to 17 points in five storms. So the whole domain gets slices, and only the members begin a new incarnation.

## What it gained

| 32 storms, `bench quick` | dead | bypassed | nobody dead |
| --- | --- | --- | --- |
| From seed 5,100,000. Crews make ties and reclosers safe | 86.52% | 95.86% | 99.64% |
| From seed 7,300,000. Crews also visit switches that have no running witness on one side | not run | 96.74% | 99.53% |

The rows have different seeds, so they don't show what the extra visits gain. The goal of 97% is not met.

## What is still lost

We ran 24 storms from seed 8,100,000 with only one kind of controller dead at a time. They restore 99.32% with nobody dead, and 96.79% with all.

| dead | points lost | what bounds it |
| --- | --- | --- |
| Closed switches and reclosers, bypassed | 0.24 | A fault takes the whole merged section, and a folded rating also limits flow the other way |
| Ties, locked open | 0.61 | Nothing can close them |
| Breakers, which can't be bypassed | 1.53 | One that trips can't close again, and no key leaves its first section. As a backup it can't tell of load above its plan |
| Of those, the breakers of sources with a `capacity_kw` | 1.10 ±0.69 | If one kept the source's ledger, no feeder there gets a grant. One storm lost 0.7 points so |

We had suspected refused bypasses, and ratings and impedances that the fold charges twice. No lost section lay beside a refused bypass, these grids have no impedances, and the whole fold costs a quarter of a point.
We also guessed that a bypass did harm by restarting a breaker beside a dead one. Leaving those bypasses out changed one storm in 96, by 0.7 MW.

The checker's own planner, which may use only running controllers, got 98.65%. The remedy that is left is to mend breakers' controllers first.

### A dead breaker that doesn't keep the ledger

We meant to let the other breakers grant among themselves when the ledger's keeper is dead. Working out what they could safely assume showed that the rule already assumed too much:
any other dead breaker's last word stood, so load that rose above its plan on that feeder was never counted. That broke Capacity (the regression `a-dead-breaker-hides-load-from-its-source`).
The other breakers read the same whether or not that load has risen, so we take the safer action. The split above was measured before this.

| option | verdict |
| --- | --- |
| Count the source as full once any closed breaker is given up | On those storms it cost 2.75 ±1.45 points more. It broke Refuse in 7 more of the 24. |
| **Treat any missing closed breaker as a missing keeper of the ledger** | Chosen. Asks wait, and are refused as `unreachable`. The breakers now probe each other at rest, to notice a death within 5 s. With other changes between, the row fell from 96.79% to 94.26% (±1.3), and no promise broke. |
| Charge the silent feeder its breaker's rating | Not built. Slices don't hold that rating, and real load can pass it. |
| Meter the source | Not built. It is the only one that loses nothing. |

## A second fault on a bypassed branch

If two faults strike before one trip, and one is behind a bypassed switch, the merged section's current has left it and it counted as healthy. Seed 750 of the `bypass` swarm closed onto that fault once.
Every running controller reads the same with one fault as with two (`verify/tests/unsensed.rs`), and Restore asks for the close in the first world.

At first we kept the close. An offline count for dead laterals gave 2 such closes in 1,000 storms, against 2,000 onto faults that struck in the dark. But an "always" promise outranks Restore.
These are 24 `dead-bypassed` storms from seed 4,530,000, over the fixed divisor. The storms are the same in each row, and we did not work out the errors.

| option | on time | operations a fault | verdict |
| --- | --- | --- | --- |
| Close | 95.55% | 4.25 | Unsafe. A grid can still choose it, with `accept_hidden_faults`. |
| **Give up the merged section when the current has missed one of its parts** | 93.86% | 4.36 | Chosen |
| Refuse each bypass that has two other members on one side | 89.02% | 4.21 | A dead controller costs more than the doubt does. We measured it by leaving those orders out, which also changed the cut a little (99.73% with nobody dead, against 99.80%). |
| Doubt every merged section that current passes through | not run | | It gives up all that the chosen rule does, and chains too. |

No safe rule can restore more. Wherever the chosen one doubts, a fault in the missed part gives the same readings. Which parts are missed depends on the direction of feed, so one flag for a section would not do.
A slice has a bit for each manual switch between each member and the first part, and the way between two members is the exclusive or of theirs.
The checker works it out another way: the parts make a tree, so the current missed one only if it missed a leaf.

These 24 storms had 40 closes onto faults with the rule and without it, so they show only its price. In 3,000 `bypass` seeds from 4,500,000 it excused 127 cases, and no "always" promise broke.
The doubt ends with a crew's report, so the crews of `days-bypassed` now patrol the merged sections near each repair. The rule covers switches that were built manual too, since the grid file can't tell them from bypassed ones.

## Manual switches

A `Grid` is the folded one, so that `study`, `provision` and the pages needed no change. The cost is that a switch which is manual in the file can't be moved in a scenario.

On paper we tried to put the merged section at its load's centre, which is exact for a chain. It understates the drop where two branches share the manual switch. So every boundary switch takes the whole
impedance, and load that passes through is charged twice. That is why import keeps only the manual switches that are named.

At first a closed manual switch could have no `ratio`, since we took a ratio for a regulator. But the import also uses ratios to fit each long section's drop, so 75 of the 78 closed line switches of IEEE 9500 have one.
Only 1 of the 78 could be bypassed or named in `--manual`. We had tested on grids with no ratios, and found this by following the manual on public models.
Ratios now move to the boundary, and 39 of the 78 can be made manual, one at a time. A test compares the folded and the real power flow in both directions.

That leaves 39. Three are `one_way`, and two lack the rating for their export. For the other 34 the folded lines take the normal layout below its floor, or collapse it, and so it is for 3 of IEEE 123's 5.
The fold is very cautious there: with Sw3 manual, IEEE 123 reads 0.80 p.u. We have not tried a tighter bound.

## The checker

Teaching each deadline about merged sections would have touched a dozen rules. We tell the trace again on each era's folded grid instead, at the cost of one pass for each era.

It first excused Ride-through and True answers during a change, and a whole domain for good once a bypassed switch had moved. A second reading found both too lax. They now excuse only deadlines, and the second ends
when the switch is back. In 1,200 runs nothing more failed. That excuse is still wider than it need be, since it covers the domain and not only the paths through the switch.

## What the swarm found

We had assumed that the keeper already passed every tag, hold and fault to the members. It did not.

| found | the rule now |
| --- | --- |
| A member with an old disk forgot the dead controller's tag, and closed into it. | A side is tagged unless one of its members has run since it heard that controller. |
| A fault that only the bypassed switch had a record of was closed onto. | A dark section whose boundary changes is tagged. |
| Versions fell, because new neighbours vouched for a view that they had not supplied. | The old incarnation marks itself as ahead, so the new one asks the owners. |
| An `unbypass` in the dark located the healthy half. | It needs both sides live, whatever a crew says. A fault within the change can still do this. |
| In seed 4,540,785 a member reset its record of a current that left, and only then got its new slice. The switch that had come back saw that current go in, and located its section. | A record that was reset under the old boundary counts as a current that may have left. |
| An `unbypass` took a reclose onto a fault for a live line (4,545,561), and a `bypass` blocked a recloser during its shot (4,542,327). | Both are refused while a member carries fault current. |
| Seed 4,560,932 merged two sections that had gone dark in different outages. A current that had left one was taken to have passed the switch that fed the other. That cleared a located fault above it, which was closed onto. | A current that left under the old boundary only may have left. |

Without the notice, a controller that woke opened for a fault below it, as the study had found. The model checker has no waking yet.
