# Lateness and silence permit nothing, and relief waits for neither

## The problem

Release 0.7.0 had eleven known or suspected ways to pass a rating, or to open under fault current. Each earlier fix had added a case: one for a
frozen tie, one for a frozen escrow, one for a silent trunk. No swarm profile aimed at overloads, so we wrote one first. `overloads` picks a feeder up through a tie, raises a load
past some limit, and adds sluggish switches, an overdue close, or controllers that die or freeze.

## A switch that was overdue stays open

A sluggish cut lands late, so the tie opens in its place and then picks the load up again in steps. The cut's late close brings the overload back, and the tie hunts.

| 4,000 runs of `overloads`, from seed 0 | No hunting | Restore |
| --- | --- | --- |
| 0.7.0's controller | 3 | 2 |
| Every switch stays open for a minute after an overdue move | 0 | 12 |
| Only beside load above its plan | 0 | 11 |

The wider rule also left a sluggish breaker's whole feeder dark for a minute after its repair, which a regression caught, and `worn` failed 8 of 500 runs against 4.
An allowance answers for planned load however late its close lands, so we tried the narrower rule. It let three more closes pass a rating.
The cause was another bug: the booking of an overdue close counted as flowing, and so hid as much load above the plan. That booking is now told as idle.
On 8,000 runs the two rules then broke Capacity once each, and we kept the narrower.

The minute is forgotten in a restart. A restart is an event, so that is no hunting.

**Wrong guess.** We first counted 45 breaks of Capacity in those 4,000 runs. All but a few were the checker's: the contract judges a sluggish close at its command, and the checker judged
standing flows when it landed. Nothing can call such a close back. The checker now follows the contract.
It also took relief for another cause of darkness only where the tie itself opened, and not a cut beyond it.

## Escrow is deleted

[Escrow](escrow.md) let the switch above a feeder's ties grant room with no word from the trunk, and it had twice overloaded a breaker in tests. The last commit that has it is 71599177.
We ran `larkspur bench quick --rows faults,whole,gusts,dead --runs 25 --seed 9700000` with and without it. ± is one standard error of the paired difference.

| without escrow | on time, points | median | storms that miss a deadline, before and after | datagrams |
| --- | --- | --- | --- | --- |
| `faults` | -0.01 ± 0.03 | +0.01 s | 0, 0 | -4% |
| `whole` | -0.24 ± 0.26 | +0.14 s | 2, 6 | -1% |
| `gusts` | -0.01 ± 0.09 | +0.02 s | 3, 2 | -2% |
| `dead` | +0.74 ± 0.28 | +0.01 s | 1, 0 | -6% |
| All 100 | +0.12 ± 0.10 | | 6, 8 | |

So it gained no load. It did buy some speed amid reboots and switching, and it cost load beside dead controllers, since a dead fork kept the whole spare.

## Hails

An allowance had no age. 0.7.0 relied on negative evidence: it gave room up on word of an excess, probed each supply every 1.5 s so that a silence would soon be known, and watched for its own freezes.
Nothing covered a grant that lay in a frozen controller on the way. We froze a trunk controller for 7 s at 45 moments while load rose above it, and the tie overloaded the breaker in 11. With a frozen lender it did so in 1 of 56.

| option | why not, or result |
| --- | --- |
| Date the allowance from its grant | A frozen controller on the way passes an old grant on as a new one. |
| Date it from its ask, and ask again when it is old | Kept allowances and spare room have no ask. A handover would lose its room in the gap. |
| A hail with each ask, which every switch on the way answers (chosen) | 0 of 45, and 0 of 56. It rides in the ask's datagrams, and only the hailer's clock dates it. |

The design asked for an answer within 2 s. But Restore binds for ways that take up to 4 s, with both moves, and those could then never close. Capacity allows 5 s from a rise of load to the close's landing.
So an answer is good for 4.5 s less the switch's travel, and for 2 s at least. We argued that, and did not run the shorter limit.

Being awake is not enough. An allowance that is not in use hides as much load above the plan, so a switch that has just thawed would be answered by a trunk that knows of no excess.
So a hail carries the allowance's watts, and a switch that they would overload holds its answer. A loan's hail goes round the silent controller in the records.

On 10 `whole` storms, with hails switched off and on in one build, the on-time share changed by -0.04 ± 0.35 points. The median rose from 2.50 to 2.67 s, datagrams by 8%, and the feeders that miss a deadline from 5 to 14.
`faults` and `dead` did not change: +0.04 ± 0.04 and -0.05 ± 0.05 points on 10 storms each, though other rules landed between those builds. `reclosing` was not measured.

**Where that time goes.** We timed each close that was ready but for its hail, in three `whole` storms with 5,081 closes, after the two changes below.

| the close | how many waited | in all | median |
| --- | --- | --- | --- |
| An operator's, on the allowance kept from an open just before | 613 | 232 s | 259 ms |
| An operator's, after an ask | 303 | 32 s | |
| The controllers' own | 27 | 4 s | |

So restorations hardly wait, and no timer or loss is to blame. The kept allowance was there to save an operator one trip to the source, and the rule demands that trip. In `whole` such a close often brings a fault's last section back.
The hail now sets out as the open does, and is sent as an awaited signal. On the same 10 storms that gave +0.46 ± 0.41 points, a median of 2.62 s, and 12 feeders that miss: a third of the loss at best, and within the noise.
Taking a fresh grant for an answer could save only the last two rows, and is unsound where the grant comes from spare room. To win the rest back, supplies must be probed at rest again, or a switch must hand on a recent answer with its age. We built neither.

It replaced the watches for freezes and thaws, the probes of a supply at rest, and four waits. One case stays: a kept allowance is given up at once behind a known silence, which is quicker than waiting for no answer.
The check stands in the closer and not yet in the interlock, so the model checker doesn't cover it.

## Relief that waits for nobody

**Above an overdue close** no plain switch may open under load. [Two earlier tries](bugs/capacity/an-overdue-close-on-a-spur-stops-all-relief.md) blinked the breaker and made the chosen cut in the dark. They ended 193 of 303 overloads, since that cut closed again or was not enough.
Now the switch that chose the cut opens itself, so one blink is always enough. It then picks up what fits, as after any relief.
The checker no longer excuses Relieve for a sluggish close in the tie's island. Of 2,000 runs of `overloads`, none breaks Relieve or an "always" promise.

| what failed | why |
| --- | --- |
| Leaving the load alone for a minute after a blink | It was refused for lack of room, which was false. It now waits only until its supply has been back for 2 s, and has been measured again. |
| Blinking only if the line has no block at all | The overdue close's own hold is booked as a block, so the blink came only when that close landed. Only a tag stops it now. |

### The blink as a handshake

The first blink inferred each step from voltage and timers, and a tester found three holes in a morning. The tie took any darkness for its blink, and stopped asking as soon as the excess ended, which is when the device opens.
So a relay that read load for a moment longer, or an island of 2 s, let the device close again first. And a device that had just tripped was told to open, which cancelled its reclose.

Now each step is a word. The tie says `Asked` while it carries the excess, and `CutIsOwed` until it is open. The device says `Made`, the tie opens only under that word, and the device stays open until no cut is owed, or for 3 s of darkness.
A device in a dead time neither blinks nor passes the ask on.

A blink must never become an outage, so the checker now judges "No other load is given up" (rules/other_load.rs). An open that nobody ordered, and that darkens the backup's own load beside an overload, must be a breaker's or a recloser's,
with a move held up or the tie silent. That load must be back in 5 s, and lack of room is no excuse. That and the wider `overloads` showed four ways to leave a healthy feeder dark:

| how | the rule |
| --- | --- |
| The tie, as it opened, booked its whole load from the dark backup, and could not use it. The breaker then had no room, for good. | A switch that may not close books nothing. |
| A recloser blinked for load that had risen above it, and was then denied. | The ask carries the planned load that the cut frees. A device blinks only if that covers the excess above it, and what its own load may gain by going cold. Otherwise it passes the ask up. |
| The tie was sluggish itself, and no close may meet its open. | A switch whose move was overdue in the last minute doesn't ask. The first slow move can't be foreseen, and the checker excuses it, as the contract does. |
| A silence lay on the device's way to the source, so its close could get no answer. Argued only. | It doesn't blink. |

Our first figure for what the cut frees was the tie's booking. That includes the overdue close, which draws nothing, and a test left a section dark by just that much.
A device may now blink twice in a minute, where it was once, since only a third close is hunting.

**The device keeps its room.** It gave up its allowance as it opened, and competed for it again like any dark line. A tie elsewhere on the source took that room, and the healthy backup stayed dark for good on 10 of 10 seeds.
Now it keeps the allowance until it has closed, or until 3 s after its wait for the cut, and gives back only what the cut frees. Word that the allowance doesn't fit holds its close, where it would take any other allowance away.
Our first form kept the whole allowance until the cut was made. The breaker above then called it overbooked, and if that controller died the word stood: 5 more of 350 aimed stories left the backup dark. So the device trims it as it opens.
In those 350 stories a rival left the backup's own load dark in 6 before, and in 1 now. There the rival's tie is on the blinked line itself, and the plan that ends the blink prefers its load. That is a known issue.

**A cut that has jammed asks for no blink for a minute,** unless it opens meanwhile. A jam was remembered for only 1.5 s, and the limit of two blinks is each device's own, so two devices made four. The switch above the tie hunted on 4 of 10 seeds, and now does on none.
The first blink can't foresee the jam, and on 1 of those seeds it still lasts too long for the section beside the tie. That is a known issue too.
With both rules, 500 runs of `overloads` fail 6 times with no driver and 8 times behind a relay, as they did before. Neither rule acts without a blink, so we ran no bench.

**Where no device can blink,** as with automation off, two worlds look the same: the overdue close lands on healthy line, or on a fault just as the tie opens. The tie waits, and `ask why` says so and names the `open`.

### A blink holds its end before it begins

Each fix above left another way to strand the backup, because restoration ended the blink: it needed a plan, an answer from the source and the word of the switches above.
We weighed deleting the blink, which the contract only allows. That would bring back an overload that lasts as long as a motor sticks, and dark line is the lesser harm, so it stays.

Now the device opens only once a hail has been answered, and that answer serves its close. It keeps its whole allowance until the cut shows in its ledger, and closes by itself, with no plan.
For 3.5 s a made cut overrules word from above that there is no room, since the device worked that out before it opened. Each switch on the way stops the ask for a tag on its own side of the cut, so a tag beyond the tie stops nothing.

| 2,500 aimed stories, a third behind the ordinary relay | before | after |
| --- | --- | --- |
| Stranded by a death or a cut link (916 stories) | 103 | 0 |
| A rival is fed in the backup's place (442) | 17 | 0 |
| No relief beside a tag (226, about half with the tag on the backup) | 174 | 102 |
| The tie jams, often with another trouble (234): own load is dark for over 5 s | 9 | 10 |
| No relief beside a silence on the device's way (916) | 3 | 13 |

The last row is the price: a silence that is not yet known now stops the blink, where it used to strand the backup.

**A third overload got no blink.** Only the tie remembers what it gave up, so a switch beyond it brought that load back after each blink (1 of 2,000 runs of `overloads`).
Load that has needed two blinks is now left alone for a minute, the part that fits too.

**A jam is not cured.** It shows only after the device has opened. We first trimmed the allowance at the opening, as before: every jam then cost two more moves, and 2 of 24 seeds were late.
Keeping the jam in plans for 2 s longer cut the worst from 7.5 s to 5.8 s, and left 8 of 120 late. The whole allowance also leaves 8 of 120, but 101 need no other move, so we kept that alone.
A breaker whose open lands late is still held. That reads the same as a crew's opening.

### Amperes and kVA

Relief went only by `rating_kw`, and the checker asked no more. Both now count the other two ratings. The relay's own current shows the voltage, and the kvar are the ledger's.

| try, on 12 small grids under `overloads` | result |
| --- | --- |
| Relief alone, with rounding against the load and a margin of 5% on kVA | Of 1,200 runs at least 3 hunted, since a close admitted what relief gave up. At least 2 broke Capacity, one of them just after a restart |
| Doubt goes to the load, and the same limit binds room, hails and asks beside load above its plan | Of 1,800, 1 hunted and 1 was not relieved: plans used room that given-up load didn't leave |
| A tie that has given load up also offers only what its view shows to fit those ratings (kept) | Of 1,800, none broke an "always" promise or Relieve. On other timing 1 hunted: the rounded current made too small a cut seem enough |
| A sure overload is also sized with the rounding against the load (kept) | Of 4,500 on 30 grids, none hunted. 1 broke Capacity as a frozen tie thawed, as it did before: its idle kvar made the voltage seem 10% high |
| Known idle kvar are left out, which alone cured nothing, and the voltage is capped at the best source's (kept) | Of the same 4,500, none broke an "always" promise. 1 was not relieved, since its tie had been overdue and could ask for no blink |

### Two ties on one backup

A tester found five wrong moves where two ties share a backup. We wrote a generator of such stories: eleven sections, one limit in kW, kVA or amperes or at the source, one or two loads above their plan,
and then a dead controller or overdue closes. A third run behind a driver. It showed three more.

**Load that was given up is booked at what it drew.** The switch used to test that load against the room that it was offered, and then book only the plan. That test missed the load's losses, and a rival could take the same room.

| step | result |
| --- | --- |
| The ask carries the figure, so every ledger judges it | Cured the source's capacity. In amperes a rival still closed within the second before the load had stood |
| Keep that booking after the close | No effect, since the interlock drops the allowance as it closes. Keeping it there would lend it to the asks behind. Dropped |
| The closing switch tells the figure as load above its plan, until it can measure it (kept) | Cured that. Going by the measure at once failed behind a driver, whose power lags its voltage |
| A reading of no current doesn't change the figure (kept) | Behind a driver the opening had wiped it out |
| Every switch beyond the cut remembers its own measure | No hunting in 1,000 stories with blinks, from 5. But line between the cut and the load stayed dark, on seed 540 of `overloads` |
| Only the chooser and the switch nearest that load do (kept) | No hunting either, and that line comes back. Such a note must not count as an overload of its own, or a third blink is needed |

**A silence hides load.** A member that dies just after relief keeps a booking that no longer flows, and the figure above it falls. When it came back, two closes could pass before the load had stood again.
Comparing the flow with the view for a while, as after a restart, cured only a silence beside the overloaded switch. Now the old figure counts for 2 s and a move after the silence ends. A breaker that had restarted also judged its first ask in kW alone.

**The figure fell late** because its wait began again at any rise in the ledger, even a few hundred watts of losses. It now takes 2%.

| stories with no dead controller and no blink | runs | No hunting | Restore | Refuse |
| --- | --- | --- | --- | --- |
| Before, from seed 0 | 500 | 3 | 78 | 123 |
| After, on fresh seeds | 800 | 0 | 15 | 49 |

Nor did 800 fresh stories with a dead controller, or 800 with blinks, hunt or pass a rating. The false reasons that are left were not sorted.

**Capacitors.** A booking gives them no credit, and relief took its kvar from the ledger, so it shed load that fitted. It now nets them. A device on a feeder with capacitors or cold load keeps no allowance in a blink,
so a plan ends it, and that preferred a second tie's load to the backup's own. Each tie that has a cut to make now opens in the dark. We did not let the device keep its allowance there, since only an ask checks the voltage without a capacitor.
About 1 story with blinks in 1,000 still leaves the backup's own load dark. In the three that we read, that load alone passes its limit or is within 3% of it. That is a known issue.

**A jam.** If all the excess lies beyond the device, its planned load fits whether or not the cut is made, so word from above no longer holds its close. Of 120 seeds 2 are late, where 9 were. On those the open shows as overdue before it shows as refused. Nothing changes where the device keeps no allowance.

### A silent tie

If a tie died as it closed, a switch beyond it took its own load for the normal layout's, and never relieved its overload. A tie that has been given up now counts as closed for that question.

Nothing relieves the backup. We first opened the switch above the tie, and kept it open until the tie answered. That gave up the backup's own section, which Relieve doesn't allow, and behind a relay the tie's load could even come back in its place.
The last commit that has it is 2211d41c. Its first form remembered only the measured excess, and the breaker hunted in 53 of 4,000 runs.

The contract grants a blink there, but we found no use for one. The only cuts that spare the backup's own load are the tie and the switches beyond it, and no word reaches those. They would see only darkness, which a dead time or a dip also brings, and Ride-through forbids them to move in those.
Nor can the switches above tell that load from their own feeder's, if the tie has been opened meanwhile. So the overload lasts until the tie answers, which Relieve's conditions excuse. `ask why` tells of it for the section that feeds the tie, and names both remedies. Word could go round the tie in records where there is another route, and we did not build that.

### A source's other breakers

Three finds had one cause: a close passed a source's capacity as a cut link healed, another as a slow one recovered, and load that had been given up came back until the tie hunted.
Each switch judges an ask by its own flow at that moment. But a source's asks are judged by one of its breakers, which heard of another's load above its plan only once that had stood for a second. A stale booking had hidden it until just before the ask.
A breaker now tells the others of that flow at once, and asks that it would not fit wait until it has stood or gone. **Our first try changed nothing:** the word came in the same datagram as the ask, and the interlock judged that by the forecast of the step before.

### Generation two hops down

The wider profile broke Capacity once in 5,000 runs. Solar two sections below a breaker hid load above its plan, and word of it waited at each hop: 1 s for the excess to stand, and then 2.5 s for the generation.
Beside a known excess a switch told its generation at once, but only as far as its flow was below its booking. It now counts the excess too.

### A tie with a new store

It has no setting until it has heard both its feeders, and so gave up nothing beside a dead controller. To relieve on one feeder's word would open it unasked where the other only advises.
Its neighbours now remember whether its last setting let it give up load, and hand that back. That is as old as a kept store would be. If they have all restarted too, the tie waits and says why.

### Reasons beside an overdue move

A switch whose close was overdue stopped showing its sides as dark, so the search for a route took its far side for a supply, and blamed a hold on the way there. With two overdue closes in a story, that was 17 of 2,000 runs. It now shows them.
Line beyond an overdue open stayed `busy`, since its route left that switch closed and so met no obstacle: 7 of those runs.

## Opens that could meet a close

An isolating switch opens without waiting for its notice. If it was trying again after a jam just as the closer heard of the repair, it parted under that close's current: 15 of 60 aimed runs.
Making every isolation wait would cost each restoration a round trip. It now keeps a notice up for as long as it would open so, which costs nothing while the fault stands.
**Left:** a switch that is frozen from just after the trip until the repair has given no notice, and can still open as it wakes. The promise doesn't bind then, and it is a known issue.

The open for a late handle already waits for its notice. We swept the handle across the tie's close in 430 runs and found nothing, and kept the sweep as a test. Nor did any mix of two revisions hide an overload.

## Advice

Each controller of a feeder that only advises planned the whole restoration again for each side, each purpose and each change of its view, and every reason that it published changed the others' views.
It now remembers each island's plan by a hash of what plans read, which leaves the reasons out.
On 120 real processes and three cores, the 10 s after a fault took 22 s of processor before and 4.6 s after, against 0.7 s with automation on. Those are single runs on a busy machine, and the later two are of a development build.
In the simulator it went from 7.3 s to 2.5 s, against 0.5 s. Each of the feeder's 30 controllers still planned every island twice, and the first plan, from before the ties had offered their room, could name other switches than the second.
Advice now waits until the line has been dark for a second, unless an approval is on its way. The simulator then took 1.1 s, against 2.0 s just before, and the real processes 1.5 s, against 0.5 s with automation on.
Only one controller would need to plan, if the others could hear its advice. We did not build that, since it needs a list of moves in the records, and a second way for when that controller is silent.

## The grid file

A merged section that keeps its floor only by a capacitor's credit is refused by `provision`, by name. Such a grid still opens, since a fleet may be running on it.

A soft busbar's capacity allowed for load on top of its own, but not for worse load in place of its own. The import now bounds that too, and keeps ties from bringing load to a busbar that can't take it.
Our first bound replaced all of the station's load, and cut a test's spare from over 1,000 kW to 121. A section matters only while it is live, so its own load now stays. The first bound changed none of 11 public models, and the second is looser.

## What the handshake and its companions cost

On `larkspur bench quick --rows faults,dead --runs 3 --seed 9810000`, against 2211d41c and with other work merged between, `faults` stayed at 99.99% on time and `dead` went from 90.29% to 90.24%. `whole` and `reclosing` were not measured.
The wider `overloads` is not yet clean. Of 1,500 fresh runs with no driver, one broke Capacity as a frozen tie thawed, one gave a false reason, one missed Locate and 22 missed Restore. The false reason is a known issue.
The frozen tie's unused booking had stopped counting as idle, and after 15 s the switch above took the load that it hid to have fallen. Beside a silent member's booking, that figure now falls only if the flow does.
In 1,500 more, none broke an "always" promise, 22 missed Restore, one missed Relieve, and one refused an order that fitted, for the margin on losses.
