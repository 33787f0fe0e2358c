# Faults that compete for a backup

In 0.3.0 the first island to ask kept a backup for good. Our own storm hid what that cost, at 99.3% on time. With faults in
gusts round shared backups the share was 95.0%. Charging each close in hindsight put 1.3 points down to a rival that was
already dark, 1.6 to a later rival, 0.9 to a tripped backup that reclosed while a rival waited, and 0.6 to one fault's own plan.

## What was chosen

The switch that closes decides, because a tie's view holds both the rival and its own load's other backups. The planner
beside the fault sees only the second. One function, `plan/contest.rs`, plans every dark island in view together with that
switch's own, and compares the result with leaving its own alone. It acts for 100 kW more, or for a higher priority.

- **Giving way.** Just before a close or a reclose, in the first 2 s of an outage, it may plan again and leave load dark.
  This is where priority and size win between islands.
- **Ceding.** Until the outage is 8 s old it may move load that is back, if all of that load fits. The new supply is booked
  first, only the part that moves opens, and the old allowance is kept until the new close. Moved load, and load that an
  operator's close feeds, is marked in the view and is not moved for a rival.

The order covers the switch's own island only. Each rival's planner sees the room come free.

## Result

Simulated, on seeds from 7000, which nothing was tuned on. Each cell gives d400840 without the call to `Ceder::step`, and
then with it: `larkspur bench quick --seed 7000`, on 3,000 controllers but for faults only, which has 12,000.

| storm (runs) | on time, % | p99, s | operations a fault | kW blinked a storm | kW dropped a storm | thousand datagrams | broken deadlines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gusts (80) | 95.36, **96.96** | 4.31, 5.44 | 5.54, 5.91 | 7, 1,794 | 0, 4 | 148, 161 | 7, 9 |
| Faults only (135) | 99.26, **99.53** | 3.37, 4.24 | 4.29, 4.35 | 0, 432 | 0, 0 | 185, 189 | 40, 41 |
| Gusts, limited source (25) | 92.32, 93.94 | 6.42, 8.99 | 5.72, 6.11 | 0, 949 | 0, 0 | 173, 189 | 22, 43 |
| Gusts, backup struck (25) | 95.71, 96.97 | 4.52, 6.27 | 5.30, 5.75 | 0, 1,449 | 0, 0 | 136, 150 | 8, 7 |
| Reboots (25) | 99.39, 99.51 | | 4.50, 4.60 | 0, 214 | 0, 0 | 65, 66 | 0, 0 |
| 2% dead (25) | 91.57, 92.35 | | 4.34, 4.37 | 0, 53 | 0, 0 | 50, 50 | 0, 0 |
| Slow link (25) | 98.59, 98.49 | | 4.34, 4.36 | 38, 166 | 0, 13 | 52, 53 | 0, 0 |
| Reclosing (25) | 95.21, 95.03 | | 4.38, 4.47 | 3, 28 | 0, 0 | 224, 225 | 18, 14 |
| Whole (15) | 96.29, 96.52 | | 4.63, 4.66 | 0, 179 | 3, 3 | 214, 214 | 18, 6 |
| Slow radios (15) | 90.27, 92.17 | | 4.70, 4.72 | 0, 154 | 0, 0 | 165, 167 | 0, 6 |

The last six rows time under 250 faults each, so they give no p99 and their differences are mostly noise. No row blinked an
untouched customer or broke an "always" promise. The goals of 98% and 99.7% are **missed**. On the seeds used for tuning the
two shares were 97.6% and 99.69%.

The p99 is worse, and the median is the same to 0.05 s. Load that lost a contest used to stay dark and was not timed. Now it comes
back about 2.5 s after the decision to cede, and is.

## What else was tried

The first group is on 0.3.0's controller, over 945 faults in gusts, where it scored 95.02%. Runs differ by about 0.1 by chance.

| variant | on time | commit |
| --- | --- | --- |
| Ceding, booked first, with only the moved part opened | 97.14% | 1021585 |
| And every plan is for all dark islands in view; and may run through them | 97.05%; 97.10% | 39bc628 |
| And six times the search; or priorities ignored | 97.21%; 97.22% | 39bc628 |
| And moves to backups beyond the view, blindly | 96.75% | 39bc628 |
| Ceding, with no count taken of closes still to come, and no wait for a steady view | 97.24% | 17c2018 |
| And a price on backups that have many dependants, low or high | 97.11%; 97.30% | f428fe4 |
| And giving way | 97.37% | f428fe4 |

On 1,714 other faults, ceding gave 96.59%, giving way at recloses 96.82%, and at every close 97.06%. Counting other switches'
restored load as movable added 0.03 and more than doubled the tries (c7f5cbd).

| on the present controller | on time | commit |
| --- | --- | --- |
| Gusts, as chosen | 97.46% | b77692d |
| Every close waits until 1.2 s, to see more rivals | 97.09%, and the median 0.6 s later | b77692d |
| The old allowance is given up on opening | 97.56%, with five times the load dropped | b77692d |
| Faults only, as chosen | 99.69%, p99 4.20 s | ee68024 |
| Only for 250 kW; only for priority | 99.67%, 4.06 s; 99.39%, 3.25 s | ee68024 |

An earlier prototype opened the whole island and then planned. It blinked 7.7 MW a storm and dropped 340 kW.

We expected joint plans and a better search to matter, and neither did. Two mistakes cost more. An island whose tie had
asked, but whose cuts had not opened, looked live and overloaded, which hid the rival for a second. And a close was booked for
the rivals that the plan fed through it, so it seemed cut to size too early, and its cuts then dropped live load.

## What bounds the rest

| points lost, on the fresh seeds | gusts | faults only |
| --- | --- | --- |
| The capacity went to less load than would have fitted | 2.56 | 0.32 |
| Back after 5 s | 0.37 | 0.16 |
| Dropped, left dark, or the checker's bound | 0.12 | 0.00 |

We read the checker's best plan beside ours for the worst storms. These are the kinds, which we have not counted.

- **A drop.** A small load is back before a large rival appears, and has no other backup.
- **A swap.** Two islands would each take the other's backup, so neither can book first.
- **A chain.** A third feeder's load has to move first, and its switch can't see the rival. Each link takes about 1.7 s, so it would be late.

An offline policy with perfect plans, and with all interrupted load in one view moved at once, was estimated at 97.8% to 98.3%.
Reaching that needs one order across several live islands, without booking first. Ties that publish their room while both
sides are live were not built. With limited sources, about two thirds of the loss is the checker's own unproven bound.

Load is still dropped, rarely: 320 kW in one gust of 80. In the cases that we traced, a new fault struck the receiving backup during the move,
or load joined the island after the planner's view. The switch that opened now takes its load back if it still has the key, and
declines a move that its closes don't cover.

## How much of the rest needs a drop

We solved each lost contest again with the checker's search, keeping every section that had come back on time. That is what any
number of moves could gain with hindsight, and no drop.

| corpus, from seed 7000 | lost to a better plan | of it, with no drop | in points |
| --- | --- | --- | --- |
| 120 storms of faults only | 44.1 MW | 23.6 MW | 0.2 |
| 10 storms in gusts | 69.7 MW | 34.3 MW | 1.4 |

So half of it is out of reach by our own rule. In the 14 largest gusts of the other half, nearly every better plan moves several live islands at once.
Our first figures were 8.8 and 4.3 MW. We had multiplied the kept sections' values by 100, which broke the search's bound on capacity. Dividing the others' doesn't.

## What bounds the p99

The same 120 storms time about 4,450 faults, so the p99 is the 45th slowest. We kept the independent groups of feeders that had a slow or lossy fault, and changed the network.

| network | over 2.5 s | over 2.8 s | over 3.3 s | over 4 s |
| --- | --- | --- | --- | --- |
| The storm's | 158 | 112 | 79 | 47 |
| With nothing lost or late | 160 | 113 | 78 | 46 |
| Every hop in 0.1 ms | 43 | 35 | 23 | 16 |

Loss costs nothing, and processor time is not on this path. With instant radios the p99 would just reach 2.5 s, because room that another fault frees, or a hidden
fault, comes late whatever we do. All the rest is trips along deep feeders at 25 ms a hop. In the 40 slowest that we read, a second plan followed a change of room
nearly every time, and each costs a cut, an ask and a close: 1.5 to 2.5 s. So 2.8 s needs fewer hops, as with a radio that reaches the fork, and no timer will give it.

## Giving way in earnest

A close that gives way keeps its whole allowance until it lands, and the pieces that it cuts off plan again after 0.1 s. They often took the room back before the
rival saw it. We expected a gain from mending that. These are 40 storms in gusts, as 487 groups of feeders, on one network seed. Two redraws differ by about 10 MW.

| change, each by itself | on time | lost | faults over 2.8 s |
| --- | --- | --- | --- |
| None | 9,723 MW | 304 MW | 425 |
| The allowance is trimmed to the new plan at once | 9,715 MW | 307 MW | 427 |
| A tie whose backup trips waits 0.5 s for news of it | 9,724 MW | 303 MW | 421 |
| Both, and the pieces wait 1.5 s (794d52a) | 9,740 MW | 286 MW | 447 |

The pieces' wait by itself gave 96.87% against 96.86%. The last row looked like a gain, and on two network seeds it was none: 19,435 MW on time with and without,
and 913 faults over 2.8 s against 830. The loss had fallen only because the divisor had. It was taken out.

Also tried, and not committed, since each is one condition: every cut piece waits 0.3 s (96.91% against 97.02%); a plan's ask never waits for relief at a source
(112 MW lost against 118 in 10 storms with limited sources, and nothing elsewhere); nor anywhere (a little worse); and asks pass a waiting one at a source (no change).

## An ask is withdrawn only for a better one

With a limited source, twenty ties followed one figure of room. Each asked when it rose, saw the others' bookings take it, and withdrew before its own answer came.
The room then rose again. Two more rules threw away an ask or a plan that was good.

| rule now | by itself |
| --- | --- |
| With no better plan, an ask waits for its answer | Groups that miss Restore with limited sources: 12 of 18, then 9 |
| A job that times out on a dark supply keeps its ask for the next plan | Mends 3 of the 13 misses of Restore in 120,000 swarm seeds |
| A denial ends no plan that the granted part covers | Faults over 2.8 s in gusts: 425, then 418, which is within the noise |
| All three, in gusts on two network seeds | Groups that miss Restore: 13 of 974, then 8. The same load is on time |

Six more of those 13 misses are one conflict in the promises. A closed tie has automation off on its other feeder, and the source is lost. Restore counts on
opening that tie, and Ride-through forbids it. In some of them the tie could be turned round and both feeders fed. We left them dark.

## Two ways to drop moved load

| what happened | rule now | by itself |
| --- | --- | --- |
| A quick switch opened before a far cut had heard the word to go. The near tie found the island too large, and sent it back | A cut counts as coming from the moment that it is ready | 1,400 kW blinked in the test, then 1,200 |
| The new backup tripped. The view still showed the old supply's switch as opening, so the plan left it out | Between a live section and a dark island it has opened | In ten groups that had dropped load, on six network seeds: 9,144 kW dropped, then 4,522 |

What is left is a backup that trips as its tie closes, and an old supply whose room the view has already given to the rival.
