# Every changed section is tagged

## The problem

A tag or a hold is about real line, and a controller knows only its two sections. When the grid changes, line can pass to switches that never heard of its protections.
Release 0.7.0 worked out which sections might have been given such line. `orphans.rs` and `first_tags.rs` did so from the two grids, `beside_trouble` did so after a restore, and each
controller did so from its note, its latches and its neighbours' deposits. That was about 520 lines. Each round of testing found one more edit that slipped through:
a piece renamed as it moved, a piece deleted across an open point, a jumper that a restored `fleet` never had. Ten rows of the gate were of this family.

## The rule

**A section whose switches or pieces change gets a tag of unknown holders, and nothing works out whether it needs one.** `provision` compares two sets for each section: its members,
and the manual switches in it and beside it. If they differ, its folders get the revision as the tag's date. The date is part of the boundary's digest, so a controller hangs the tag once.

The one exception is a bypass of live line, where the command has asked the dead switch's neighbours what stood there. A bypass is for a fleet in trouble, and must not stop healing.

Three smaller clauses keep a controller from acting while it is out of step.

- A bypassed controller blocks its reclosing as soon as it is told. It takes only the folder that names its return, and not just any later one.
- A folder that asks for a tag, or brings a switch back, no longer waits up to 8 s for healing to end. An order to close that meets it is not taken.
- `--revision` asks the controllers. It refuses a grid with other members, or a switch with no neighbour that answers, and tags each section whose date differs from the copy's.

## What was tried

All figures are failed runs of `larkspur verify swarm --profile bypass --from 9580000`. Nearly all are reasons that the checker calls false, and most are the same seeds in each build.

| build | failed runs | breaks of an "always" promise |
| --- | --- | --- |
| 0.7.0, 3,000 runs | 32, or 10.7 in 1,000 | 0 |
| Every new shape is taken at once, 4,000 runs | 47, or 11.8 in 1,000 | 2 |
| Only a folder with a tag or a new switch is taken at once, 4,000 runs | 47 | 2 |

**A wrong guess.** On seeing the 47, we blamed restarts in the middle of a fault, and narrowed the rule. The count did not move, since 0.7.0 fails as often. The narrower rule stays for another reason:
a member that restarts in the dark must hang a tag, and the checker counts a tag as a true reason, so these counts can't show that cost. The wider rule is commit 2f4c74f0.

**Both wrong verdicts were the harness's.** One also shows on 0.7.0. For 10 s after an `unbypass` the checker took a section's name to mean both halves, so a true `cleared` for the sound half counted against
the faulted one. We first blamed a slice that was never delivered, and that change did nothing. In the other, the lab's crew went on reporting a repair for both halves for as long as any slice anywhere was on its way.

**The inference had hidden a blind spot of the lab.** Behind a driver, the lab's operator never saw a dead switch's tag, or a relay's own. With the inference gone, a test broke Holds. It now goes by what the controller last told, as `ask` does.

**An earlier restart exposed a wrong verdict.** A crew pulled a bypassed switch's handle in a recloser's dead time. The recloser read dark while a member across the handle read live, so it blamed its own sensors, took the line
for live and cleared its fault. Beside a manual switch, a controller with the record of a current now believes its own sensors. If they really have died, the verdict stays until it is reported repaired.
We first did this only for a closed switch. Then 8,000 fresh runs from seed 9600000 showed three more wrong `cleared`. In the one that we traced, which 0.7.0 has too, a thawed controller opened its bypassed switch, and a tie fed the far half.
With the wider rule all three hold.

Those runs broke four other "always" promises. Three were a `release` below a pulled handle at a bypassed switch. The controller rightly only lifted its hold, but the checker judges answers on the merged grid, which has no handle.
While a manual switch is out of place, a false answer must now show on the real switches too. The fourth breaks Ride-through with no bypass in it (seed 9602523). It was not traced, and stopped showing with later changes to other rules.

**The first comparison was too narrow.** It listed each manual switch with its near piece alone. A test from 0.7.0 showed a piece that is deleted while its open switch stays, which may have been written into the section
across that switch. So the far piece counts too. Ids that exchange poles needed their own ten lines, since both sets can stay the same.

**A restored `fleet` needs no digest of its pieces.** We had planned to put one in each folder. But every changed section has a date, and a copy from before the change lacks it.

**A start was left as it is.** The design had each start count as out of step until a neighbour confirms its revision. It already does, where that matters: neighbours with other shapes are silent to each other, a close needs its
sections' members, and a block on reclosing is lifted only once all are heard. To block reclosing at every start would turn each passing fault beside a dead neighbour into an outage.

**A move that is under way.** `ask bypass` now waits until the controller has been silent for the switch's `operate_ms` and a second. A sluggish move can outlast that.

## What it costs

Each change of sections costs one `untag` for each section, and an `unbypass` costs two. A section that is dark as its manual switches change also waits for a repair report, where 0.7.0 could sometimes rule a fault out.
A plain restart runs no new code. The checker now accepts the tags that follow an `unbypass`, so Restore is not judged through those two sections until they are lifted.

## 20,000 fresh runs

| `bypass`, from seed | runs | commit | failed | breaks of an "always" promise |
| --- | --- | --- | --- | --- |
| 9700000 | 12,000 | 2211d41c | 149 | 0 |
| 9712000 | 8,000 | 0a8077a5 | 90 | 1, and 1 run that the harness called invalid |

No verdict was wrong, of 52,979. The break is of Capacity, by 0.1 kW, on seed 9712599. Release 0.7.0 has it too, and it is a known issue.
On seed 9713612 the checker and the plant disagree on which dead time a breaker is in, after a fault that is repaired and strikes again within 50 ms. No bypass is needed for that, and it was not traced.

## What a lost disk forgot

Only notes on the controllers' disks knew of a bypass or of a later folder. The [dossier](the-dossier.md) now has the switch's highest revision and its bypass too. That store is proved current, and if it is lost with no witness the sections are tagged.
So an old folder is known by its own store, or shunned by a neighbour, or stands behind tags. A controller on an old folder still runs, since it must take the push. It gives its links a digest that no neighbour has, so the wire is unchanged.

## A setting that a change would lose

A switch takes its feeder's automation setting, so a moved open point could turn a pilot's line on.

| option | verdict |
| --- | --- |
| The switch stops its new feeder, as one that was turned off alone does | Not built. That gives "off", which is laxer than advise only, and it would stop a feeder with no word to whoever made the change. |
| **`provision` and the push ask both feeders, and refuse** | Chosen. Nothing is lost, and the engineer decides which setting both are to have. |

## A tag that nobody saw

A relay's own tag that is set after its controller has died shows nowhere. To tag every bypassed section would stop the healing that a bypass is for, and its `untag` would say no more than a `--yes` does.
So `bypass` is refused, with that doubt, until it has `--yes` or `--made-safe`.

## What is left

Folders that are provisioned while the fleet is out of reach, and installed by hand, get only a warning about settings. A bypassed controller that has never been told can act for one round trip when it wakes.
