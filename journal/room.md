# Room on a backup while operators switch

## The problem

The goal is that a section is back within 5 s whenever it can be. Our own storms keep each operator's job apart from the rest, and there 0.5.0 missed
a deadline in about one storm in eight. With jobs inside each other, of uneven length, on the struck feeders and their backups, it missed one in over half, with no controller down.
That storm is now the benchmark's row `mixed`. The goal was 10 storms in 96. **We did not come near it.** This entry says what was tried, and what stands in the way.

The usual miss is a leftover piece of 56 kW, with 25 kW to spare, 27 hops from its source. In 113 misses of Restore, 78 spent most of their 5 s waiting for an earlier piece's close,
17 for their own ask, 16 for an offer of room, and 2 for an operator's close. On such a feeder an ask and its grant take 1.3 to 2.9 s. So the first close lands about 2.2 s after the fault,
a second plan's at 3.5 to 4.5 s, and a third is late.

## How we measured

All figures are from the simulator, and ± is one standard error of a paired difference. A miss is a feeder that breaks Restore, Refuse or Operator in a storm.

| set | what it is |
| --- | --- |
| `mixed` | 96 storms from seed 20000. One takes about 6 s of a core. |
| `whole` | 64 cut-down storms, from seeds 20000 and 21000 |
| The hard set | The 145 independent groups of feeders in those `mixed` storms that missed Restore by a deadline of 4 s under an early variant, on new network seeds. It is a quarter of the switches. It is only for exploring. |

A change has to remove about a quarter of the misses to show in one run. We also judged Restore at 4 s, to have more misses to count. That only doubles them, so saving a second ends about half.

## What an opened switch keeps

In 0.5.0 a switch that a person opened kept its allowance for a second, in case it was closed again. That hid the room from everybody else. Spurs that were switched in turn could hide it for good,
and a safe close was then refused with a false shortfall.

| design | `mixed`: storms that miss; misses | MW on time | `whole`: storms; misses | MW on time | datagrams in `whole` | commit |
| --- | --- | --- | --- | --- | --- | --- |
| Keep it for 1 s | 51; 90 | 3,495 | 8; 8 | 5,483 | 54.7 M | |
| Keep nothing | 46; 71 ±10 | +70 ±14 | 16; 22 ±6 | −33 ±15 | +15% | |
| Keep it, leave it out of offers, and recall it for an ask that waits at the limit | 46; 75 ±10 | +67 ±13 | In 24 storms, 17 ±6 misses against 3 | +1 ±7 | +9% | 56b7abef |
| Keep it only while the view shows no tie of the feeder closed or dark | 43; 65 ±10 | +103 ±11 | In 24 storms, 17 ±5 against 3 | 0 ±10 | +11% | 996f431e |
| Keep it for 0.3 s | In 51 storms, 47 ±9 against 56 | +18 ±8 | 12; 16 ±5 | −39 ±22 | +4% | 75645c3d |
| Keep it for 1 s only if the switch's last close came that quickly | 50; 86 ±10 | +49 ±13 | In 30 storms, 7 ±2 against 5 | −12 ±9 | +4% | 75645c3d |

An earlier 96 storms, from the generator's prototype, gave 81 misses for 0.5.0, 47 ±9 with nothing kept, and 53 ±9 with the recall. Keeping nothing, the recall and the next two rows each mend `close-asks-three-times`,
`room-kept-for-open-spurs` and `safe-close-refused-for-kept-room`, which failed on every network seed.

**Every way of freeing that room sooner makes `whole` worse.** Its operators close a spur again 0.2 to 0.6 s after it has opened, five times running. With the allowance kept, that close needs no trip, and the offers stand still.
Without it, the offers flicker. Plans chase room that is about to be taken back, and each close races them to the limit. In the late closes that we read, the first ask was denied after a trip,
the second waited 2.5 s at the limit and was withdrawn, and a third or fourth was served. A spur that loses its race stays dark, and is one more piece to restore. Keeping the allowance is a bet on when the switch will be closed again,
and the two storms reward opposite bets.

We first chose to keep nothing (18d8a529), since it ends a wrong answer and a person seldom closes a switch within a second of opening it. **That was a mistake.** The storm round the hard cases, which has one very long feeder under constant switching,
then missed Operator on most network seeds. There a close waited 6 s for its grant. Closes that could not fit waited at a rating for the asks before them to be answered, a round trip each, and every ask behind waited too.

| design | network seeds on which that storm breaks a promise |
| --- | --- |
| Keep it for 1 s | 0 of 12 |
| Keep nothing | 5 of 6 |
| And a close never withdraws its waiting ask | 5 of 6 |
| And a close that doesn't fit is denied at once if others wait behind it: unless it is first; always | 8 of 8; 5 of 8 |
| Keep it for 0.3 s | 6 of 8 |
| Keep it only if the last close came quickly | 4 of 8 |
| **Keep it for as long as a new ask would take: 75 ms a section, up to 1 s** | 1 of 12 |

We chose the last. It mends the three cases, whose spurs are near their source. Far spurs still hide their room (`room-kept-for-far-spurs`). **It has not been run on `mixed` or `whole`.** The misses there are mostly on long feeders,
where it is the same as 0.5.0, so we expect little gain and little loss. Operators' closes that queue behind one that can't fit are the best case that we found for a grant for each ask. With that, keeping nothing might do.

On 96 fresh `mixed` storms from seed 30000, with nothing kept and against 0.5.0, 44 storms missed a deadline in place of 53. Counted for each promise, the misses fell by 28 ±14 from 110. The share on time went from 94.2% to 95.0%, or by 54 ±13 MW.
Operations for each fault rose by 4%, datagrams by 9% and the median by 0.13 s, and no untouched customer was blinked. Dropped load rose from 6 to 19 kW a storm, which we did not trace.
Once bars had replaced permits (e3fba36b), the same storms gave 54 and 121 misses, 39 ±12 more. In the largest, an island stayed `busy` after an operator had closed a tie, opened it and released it. We did not trace that either.

## What a new ledger could give

We first bounded it, on the hard set with nothing kept.

| network | misses | MW on time |
| --- | --- | --- |
| The storm's | 69 | 730 |
| Every feeder that is not struck, and every tie to one, is on fiber | 24 ±9 | +22 ±7 |
| Every radio hop takes a third as long | 8 ±8 | +68 ±11 |
| Every hop takes under 1 ms, and nothing is lost | 0 | +107 ±12 |

The last two rows had the recall's code in as well, and are paired with its 72 misses. **The planner is good enough, and the misses are trips.** The second row stands for a perfect ledger on the backups that are not struck themselves,
whose offers, asks and grants take no time. It would end two thirds of the misses. A real one saves at most two of those three trips, and only some of the time.

We then built the part that seemed to hold most of that: **a tie keeps room in hand for the pieces beyond it** (4ba95102, `TRY=res`). Each dark piece tells the least and the most that it could use, and that is added up on the way to the tie.
The tie keeps what its close left over, asks for more whenever the offer has room for a piece, and grants from its own hand. It gives the room back when no piece has asked for 1.2 s.
That needs no new rule in the interlock.

| hard set, on top of the recall with nothing kept | misses | at 4 s | MW on time |
| --- | --- | --- | --- |
| None | 72 | 116 | 731 |
| The tie keeps room | 70 ±9 | 123 ±9 | −2 ±6 |
| A tie asks for a sixth more than its plan, for joins that come before the key | 79 ±9 | 126 ±7 | −5 ±5 |
| Both, with no foreseen denial and no giving way | 74 ±10 | 113 ±8 | +2 ±7 |
| No giving way and no ceding | 60 ±7 | 107 ±7 | −6 ±5 |

It takes `cut-off-pieces-come-back-one-by-one` from 6 failures in 6 to 1, and gains nothing in storms, so it is not kept. In the runs that we read, the tie's own ask took the same trip as the piece's would have, and began only when the tie closed.
It may also hold room that another tie of the same plan is waiting for.

**A grant for each ask was not built then.** It [has been since](a-grant-for-each-ask.md), and lost. What it would allow, an ask that stands at the limit and holds nobody up, was tried in two weaker forms below, and neither gained. We would not start the redesign for the misses of Restore alone.
If it is started, the figure to beat is the fiber row, and asks must be able to stand before their pieces are cut.

## Zero is out of reach

Take a backup with 100 kW to spare and 40 spurs of 30 kW, and an island of 40 laterals of 30 kW. After the fault, crews open a spur by hand every 0.3 s. A close may use only room that is free when it is commanded,
since in a world that looks the same so far, the crews stop. It takes 0.4 s to land, and by then another spur is off. So at every moment each dark lateral would fit, and Restore owes all 40 within 5 s.
By then there is room for 20. With hops under 1 ms, the checker counts 21 broken cases. No safe protocol does better.

`mixed` has milder races of this kind. The checker counts only load that flows, but a close takes its room a second before that, and an opening elsewhere can hide it.
`bench quick` sorts the misses of Restore by this. These are the fresh storms.

| beside the closes under way, the room was | 0.5.0 | nothing kept |
| --- | --- | --- |
| Always free | 25 | 18 |
| Free in time for an offer, an ask and a grant | 8 | 5 |
| Free in time only for an ask that already stood at the limit | 12 | 11 |
| Taken until too late for any grant | 35 | 23 |

So a grant for each ask is aimed at 11 of 57. We added no excuse. If room counted as used from the grant of a close that then lands, only the first row would remain.

## Giving way on long feeders

Several misses began with a tie that had its key and its grant, and gave way to a rival. It cut its island into five, and the pieces came back in turn. With no giving way at all, the hard set
had 119 ±8 misses on two network seeds against 133, and 217 ±8 against 247 at 4 s, with the same load. But giving way is worth half a point in `gusts`, and is how priority wins between islands.
Giving way for load alone only while the slowest restoration would still be in time gave 128 ±4, which is within the noise. It was one condition, and was not committed.

## Earlier tries that gave nothing

These ran on 2,000 storms of one to three faults, or on the 117 of those that had failed. Differences under 25 are noise in both.

| try | the 117, from 158 misses | all 2,000, from 126 |
| --- | --- | --- |
| Keep nothing | 79 | 83 ±13 |
| No foreseen denial; a closer gives back what its plan won't use; no setback for watts | 168; 159; 157 | |
| Cut pieces plan at once; no giving way or ceding; no escrow | 154; 150; 172 | |
| Operators never wait for booked room; they wait from their first ask | 154; 183 | |
| Plans wait for idle room; and recall it; and operators wait too | 126; 94; 99 | The last, 146 ±17 |
| Plans pass operators | 102. Restore's misses fell from 83 to 65, and Operator's rose from 21 to 45 | |
| Nothing kept, and each dark piece leaves a wish that stands at the limit | 82 | 96 ±13 |
| Nothing kept, and plans avoid leaving small pieces | | 78 ±13 |
| Nothing kept, with four of the single conditions above | | 90 ±14 |

Wishes failed because each link carried only one, so the second piece needed another trip. In 96 large storms they gave 85 ±12 misses, against 47 without them.

On 0.4.0, in the `switching` storm, these were all within ±11 MW of nothing: a tie books headroom for held spurs; plans count held spurs as present; no join is granted while a plan has the key;
the key waits beside a held tie; and a join feeds the held side. Keeping an opened switch's share for good lost 18 ±11 MW, and making joins wait for a restoration lost as much.
Nearly all that switching costs there is transfers that hold a tie. Taking out escrow lost 12 ±6 MW, and taking out the kept allowance 39 ±9 MW.

The executor is not the limit either. In a model, a plan that every switch works out for itself has the same trips as today's tasks, and gained 0.2 ±0.3 points at 5 s. About 0.6 s of the median in `whole` is controllers
that are rebooting, and 0.2 s is operators' closes. Hurrying the records of orders gained nothing. Two quicker rules were unsafe: a spur that keeps its room in the dark closed beside a located fault, and a close that doesn't wait for an operator's open may part contacts under a fault.

## Reading the late runs again

The published table had 98 late cases in `whole` against 0.5.0's 46, and 34 against 9 in `gusts`. A case is one section, so one late feeder can make 50.
We ran both versions on fresh storms, judged both with the newer checker, and counted feeders. These are the independent groups that are at least 24 sections deep, chosen by depth and not by failing.

| row, storms | version | Restore | Operator | Refuse, over room or `busy` | MW on time |
| --- | --- | --- | --- | --- | --- |
| `whole`, 96 from seed 100000 | 0.5.0 | 5 | 2 | 31 | 5,433 |
| | 5cfc4905 | 10 | 2 | 8 | −28 ±17 |
| | With the first two remedies below, on 395 of the 395 groups | 6, from 10 | 3, from 2 | 6, from 8 | −13 ±14 on 5cfc4905 |
| `gusts`, 64 from seed 300000 | 0.5.0 | 4 | 0 | 5 | 9,511 |
| | 5cfc4905 | 5 | 0 | 1 | −6 ±17 |

**In `gusts` we found no regression.** The three runs that we read were chains of cuts and closes, of the old kind. In `whole` the checker has a share: it now breaks Refuse when a true reason falls back to `busy`.
That is 4 of the 11 groups that break Refuse for any cause, and most of 0.5.0's, which its own checker passed. The rule for Restore has not changed. Its ten misses had these causes.

| cause | feeders | what was done |
| --- | --- | --- |
| A close was put off for 1.5 s, and its ask withdrawn, because some tie had "let go" of load. That rule is for a return to normal, but any opening by command set it off. 0.5.0 has it too. | 5 | A tie says so only after a return to normal, or after a restart that may have hidden one. |
| [Two warned switches kept each other's bars up](bars-and-leave.md) for good. This is the regression, and it made 64 of the 158 broken cases. | 2 | Mended. |
| A small piece raced operators' closes for room. | 1 | Nothing. |
| An operator's close of a tie could not fit, and kept the island's key for 1.8 s while it waited for room. | 1 | Nothing. |
| Load was moved for a rival, and did not come live when its new tie closed. The old tie kept its allowance for 4.5 s, and asks on that backup waited for it. | 1 | Nothing. Our small copy of it did not fail. |

The two remedies and [urgent asks and grants](a-grant-for-each-ask.md) then ran on `mixed`, in which neither remedy had been found. These are the deep groups of 144 storms from seed 200000.

| version | storms that miss | misses | Restore, Operator, Refuse | MW on time | datagrams |
| --- | --- | --- | --- | --- | --- |
| 5cfc4905 | 83 | 153 | 101, 20, 32 | 3,166 | 42.7 M |
| The two remedies | 83 | 162 ±9 | 100, 33, 29 | +4 ±3 | 42.6 M |
| And urgent asks and grants | 71 | 111 ±14 | 81, 15, 15 | +10 ±8 | 43.2 M |

**So the gain in `mixed` is all the urgent signals'**. The two remedies do nothing there. The last two rows also have four commits of other work.

The rise in Operator's misses in the second row was partly ours: 6 of the 16 new ones went when the remedy for bars was taken out. Those bars had delayed closes in the dark, and that hid an older fault.
A switch that had leave when a warning came, and then closed in the dark, never took the warning again, so the operator's close waited for good. It is now warned as it closes, which mended three of the four such runs that we tried.
No row above has that remedy.

The remedies were found in those `whole` storms, and have not been confirmed on others.

## Five more tries

We read 28 of the misses that were left in `mixed`, and built what they suggested. All are in fc8acf61, where `TRY` in the environment picks one. Each is paired with the last row above.
Runs were stopped early for want of processor time, so the rows have different numbers of groups, of 765. **None is kept.**

| `TRY` | what it does | groups | Restore | Operator and Refuse | all misses | MW on time |
| --- | --- | --- | --- | --- | --- | --- |
| `spare,outage` | **One ask for a whole outage.** A close asks for all the dark load that it could lead to, takes what there is, and keeps it for the pieces. | 175 | 12, then 28 | 4, then 15 | +27 ±9 | +1 ±3 |
| `spare` | A close keeps only what its plan left over, for up to 0.9 s, while the view shows a piece that would fit in it. | 550 | 42, then 47 | 13, then 18 | +10 ±9 | +7 ±5 |
| `trunk` | An escrow goes by the view until the trunk has told its room. It used to cut down a plan that fitted, whenever a spur of the trunk was off. | 765 | 81, then 87 | 30, then 29 | +5 ±8 | +3 ±5 |
| `wanted` | An opened switch keeps no allowance while the view shows a dark section that would fit on its feeder or source. | 675 | 66, then 53 | 19, then 27 | −5 ±11 | +31 ±8 |
| `yield` | A piece that is cut off waits only for the part of the plan's way that its own task has not come. | None | | | | |

The ask for a whole outage is a plain form of the idea. Every close of the outage makes one, so the same load is asked for several times over, and a rival or an operator finds no room.
A form in which only one tie asks would still have to know which tie the later pieces will use. It also took `restored-after-5-s` from 2 failures in 10 to 9.

`spare` takes `cut-off-pieces-come-back-one-by-one` from 10 failures in 10 to 2, and `wanted` takes `room-kept-for-far-spurs` from 10 to none. `wanted` is the only one that gains load.
But Operator's misses rose from 11 to 20, since a spur's close then races the pieces, and each earlier form of it made `whole` much worse. We did not run it there. `yield` took `restored-after-5-s` from 2 failures to 5, and was run on no storm.

**Our wrong guess was `trunk`.** The false shortfall began at least 6 of the 28 runs, and cost each a second plan. Taking it away changed nothing. We think that the tie then waits a round trip for room that the trunk may have lost again.
A cause that is common in late runs may be just as common in the others, and we had not looked at those.

## After the roll call

With the rules that followed 0.6.0, the broken deadline cases rose from 12 to 30 in `whole` and from 20 to 81 in `mixed`. The storms that miss hardly changed, since a case is one section.
We read about a dozen late feeders on 857342af, and did not bisect. One cause is the roll call's, which [peeled an island](bugs/switching/a-roll-call-peels-an-island.md). Another left [a withdrawn ask in the queue](bugs/capacity/a-withdrawn-ask-stays-in-the-queue.md).
In two of the four `whole` storms that miss, a warning kept line dark for good, though the checker owed it. Most of the rest were chains of pieces and races for room, as before.

Each cell is the runs that break a promise, and then the cases. The last three columns are CI's generated storms on network seeds 1 to 24, the first without the hard cases in it.

| version | `mixed`, 30 storms from 7310000 | 1,500 controllers | case533mt_hi | case136ma |
| --- | --- | --- | --- | --- |
| 857342af | 14; 64 | 1; 2 | 1; 50 | 4; 46 |
| With both mended, and [a late look for priority](bugs/switching/priority-is-lost-when-room-comes-free-later.md) | 16; 59 | 2; 3 | 0 | 3; 21 |
| And `wanted`, with crossed closes dropped | 14; 61 | 7; 15 | | |

**The fixes mend their own runs, and don't move the share of storms that miss.** The run on case533mt_hi was `opens-in-the-dark-starve-a-close`, which is not mended. Two more tries are not kept.

- **`wanted` does sink the 1,500-controller storm**, mostly by operators' closes. It gained 12 MW of 1,183 in `mixed`.
- **Crossed closes.** On case136ma, two dark islands can each count on the other's plan just as that is given up, and send their keys to the tie between them. Both then wait 2 s.
  Dropping both jobs at once took the runs that miss from 10 in 60 to 8, with two other changes. That is within the noise, and we made no small case of it.

## What stands in the way of each goal

[A later entry](awaited-signals.md#where-each-goal-stands) has newer figures.

| goal | what stands in its way |
| --- | --- |
| `mixed`: 10 storms in 96 miss a deadline. About 47 do. | On a path of 30 to 45 sections the first close lands at 2.3 to 3 s. A piece that fits afterwards needs a round trip of 1.4 to 1.9 s and a close, so it lands within 0.5 s of the deadline either way. Giving way to a rival adds a round in about one miss in five. The tries that hold room for the piece made more operators' closes late. Only quicker hops have ended most of the misses. |
| `mixed`: 96.5% on time | The ideal controller has 95.3%, so the goal is above the roofline. |
| `whole`: 97.6% on time, and a median of 2.1 s | About 0.6 s of the median is waiting for rebooting controllers, and going round them gained no load. Nearly all that switching costs is transfers that hold a tie. |
| `whole`: 1 storm in 50 misses a deadline | The causes above that were left, and the misses of Refuse. |
| `gusts`: 98.1% on time | [Half of the loss](contests.md#how-much-of-the-rest-needs-a-drop) needs live load to be dropped. The other half needs several live islands moved at once, with nothing booked first. |
| `faults`: 99.7% on time, and a p99 of 3.4 s | [Load that is moved for a rival](contests.md#what-bounds-the-p99) raises both figures, so each goal is had at the other's cost. |

## What is left

| case | what stands in the way |
| --- | --- |
| `cut-off-pieces-come-back-one-by-one` | A tie that keeps room mends it, and nothing else that we could measure. |
| `order-unanswered-in-5-s`, `restored-after-5-s`, `late-on-oberrhein` | We aimed nothing at them. |
| `the-normal-layout-is-a-kw-short` | The breaker would have to know that each capacitor is connected. One that comes with the very close can still be cut off after the grant, and the smaller need is then covered. |
| `crossed-feeders-never-normalize` | Whichever tie opens first, the second close may find its switch jammed after the first has taken the room. Only moving load off its normal supply again would bring that section back, which [a swap](return-to-normal.md) now does. |
