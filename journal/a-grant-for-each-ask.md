# A grant for each ask

## The problem

With no controller down, over half of the `mixed` storms miss a deadline: 54 of 96 at 795f1a34, with 94.5% of the load on time. The goal was 10 storms and 96.5%.
[room.md](room.md) left one large design unbuilt. Each link answers its asks in turn, so an ask can't wait at a limit without holding up all those behind it.

**We built it, and it lost.** One small change in the links helps operators' closes, and is in. [The work since](room.md#reading-the-late-runs-again) found faults outside the ledger.

## How we measured

Each storm was split into its independent groups of feeders, and we ran those that are at least 24 sections deep. They were chosen by depth and not by failing, and hold about nine in ten of the misses.
So the shares on time here are lower than a whole storm's. A miss is a feeder that breaks Restore or Operator, or breaks Refuse over room or a long `busy`. Each promise counts apart.
± is one standard error of a paired difference. The harness is in `crates/verify/examples` at 9f10fa12, and `TRY` in the environment picks a variant.

Even 216 storms resolve only a change of a sixth. Twice the best of several variants looked like a gain in Restore. The one that we ran again on fresh storms was chance.

## What the late runs show

We read about 40 misses of Restore, step by step. These counts are rough, and several runs have two causes.

| cause | runs |
| --- | --- |
| A small piece races operators' closes for room that comes and goes | 15 |
| A close between dark sections makes the island larger than its plan, so the tie cuts again, far away | 8 |
| The first plan goes to a tie that never closes. Where we followed that, its backup had been struck too | 6 |
| A piece's key is at its far end, so an offer has to reach the planner, and a task has to come back | 3 |
| A switch that the controllers opened keeps its bar, with no hold left | 2 |

Only the first is the ledger's. **Our wrong guess, and the earlier one, was that the misses have one cause.**

## The new ledger (8dc162bd, 63a7c416)

A grant names the asks that it answers, with one total. An ask that fits passes those that wait, and their totals are raised by what it took. Each switch tells how much of its draw is booked and not yet connected.
An ask that fits beside the connected load waits at the limit, and later asks must leave it that room. A tie offers its first section's load whenever that would fit so. Operators' closes need no `InTurn`.
Setbacks and the foreseen denial stayed.

These are 144 `mixed` storms from seed 50000. Each row after the second is the new ledger with one change.

| variant | storms that miss | misses | Restore, Operator, Refuse | MW on time, ±10 | datagrams |
| --- | --- | --- | --- | --- | --- |
| The old ledger | 74 | 145 | 106, 19, 20 | 3,173 | 42.8 M |
| The new ledger | 79 | 181 ±21 | 119, 23, 39 | 3,167 | 46.2 M |
| Only operators' asks wait | 78 | 152 ±18 | 108, 18, 26 | 3,154 | 45.5 M |
| A waiting ask keeps no room from others | 78 | 167 ±20 | 111, 21, 35 | 3,167 | 46.2 M |
| A plan waits for all that it asked, and takes no part | 75 | 158 ±21 | 106, 17, 35 | 3,154 | 46.0 M |
| The same, and offers count all booked room as free | 84 | 205 ±22 | 130, 30, 45 | 3,163 | 47.0 M |
| A plan's ask stands even where it doesn't fit | 80 | 187 ±22 | 117, 27, 43 | 3,165 | 46.2 M |
| No foreseen denial | 74 | 166 ±22 | 111, 21, 34 | 3,163 | 46.1 M |
| An opened switch keeps nothing | 79 | 177 ±20 | 108, 30, 39 | 3,170 | 47.5 M |
| A switch asks as soon as it has an offer, ahead of any plan | 83 | 177 ±18 | 108, 34, 35 | 3,164 | 46.5 M |
| Closes between dark sections wait for 1.5 s after a trip | 85 | 185 ±22 | 113, 31, 41 | 3,175 | 46.2 M |
| A piece that is left dark waits 0.4 times as long to plan | 78 | 159 ±19 | 107, 18, 34 | 3,170 | 46.2 M |
| No giving way | 79 | 163 ±20 | 105, 23, 35 | 3,170 | 46.1 M |
| Every signal is urgent | 78 | 138 ±16 | 110, 13, 15 | 3,179 | 47.8 M |
| And every record | 74 | 132 ±18 | 91, 18, 23 | 3,177 | 51.4 M |
| The six rows from "keeps nothing" to "every signal" together, with half the wait for a dark supply | 69 | 113 ±17 | 72, 24, 17 | 3,215 | 49.1 M |

The last row is the only one that moved Restore beyond the noise. We did not confirm it or take it apart. It gives up priority between islands, it dropped 1.7 MW against 0.7, and keeping nothing is known to make closes late in `whole`.

All those rows had a deadlock, so they understate the design. A plan's ask waited at an escrow for room that a later ask had been granted further up, and that ask could not pass it lower down.
With that mended, the new ledger still lost, as the next table shows. An earlier fault is worth remembering too: an escrow counted as booked room that would soon be used or freed, and asks waited for it for ever.

Why doesn't waiting help? We think that room which is kept for one piece is taken from a close or from the next piece, which is then late in its place. We did not show that.

## What is left of it

These are 216 `mixed` storms from seed 60000. Each row adds to the one before, except the last.

| variant | storms that miss | misses | Restore, Operator, Refuse | MW on time | datagrams | commit |
| --- | --- | --- | --- | --- | --- | --- |
| The old ledger | 118 | 214 | 135, 38, 41 | 4,793 | 64.7 M | |
| **Asks and grants are urgent** | 108 | 195 ±17 | 135, 29, 31 | +16 ±9 | 65.5 M | 9f10fa12 |
| The two shorter waits | 98 | 172 ±17 | 124, 23, 25 | +16 ±11 | 65.6 M | 9f10fa12 |
| Asks ahead of the plan, and closes in the dark that wait | 116 | 203 ±17 | 138, 31, 34 | +48 ±12 | 65.9 M | 9f10fa12 |
| The third row on the mended new ledger, with plans that wait for all | 116 | 249 ±20 | 162, 39, 48 | +21 ±11 | 70.5 M | 5d8003b6 |

We then ran a tidied third row (7e3d9abc) on fresh storms from seed 70000. It left a rival's 1.5 s as it was. Each cell has the figure before, and then after.

| row, storms | storms that miss | misses | Restore | Operator and Refuse | MW on time | MW dropped |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 216 | 107, 101 | 212, 178 ±18 | 135, 145 | 77, 33 | +24 ±10 | 3.2, 5.7 |
| `whole`, 96 | 19, 19 | 35, 30 ±7 | 14, 13 | 21, 17 | −5 ±19 | 1.6, 5.7 |
| `gusts`, 96 | 7, 7 | 10, 14 ±5 | 8, 14 | 2, 0 | +3 ±18 | 1.9, 1.9 |
| `faults`, 96 | 1, 1 | 1, 1 | 1, 1 | 0, 0 | −2 ±8 | 1.1, 1.1 |
| `slow-radio`, 12 | 0, 1 | 0, 1 | 0, 0 | 0, 1 | +7 ±12 | 0.3, 0.2 |

Datagrams rose by 1.5% at most. The shorter waits were meant for Restore, and did nothing for it. Dropped load rose, which we did not trace. So the waits went back.

**Only the urgent asks and grants are worth keeping.** They were held back at first. With them, seed 994 of the first thousand swarm seeds met a miss of Locate that existed without them, after a live spell shorter than one poll. Once that was mended it met a false doubt there. That is mended too. But on newer code the kept case `the-wrong-obstacle-is-named` gives `no_capacity` for `unreachable` on 3 network seeds of 10 with them, and on none without. That reason has since been mended, and the change (956c3967) is in.

A routine signal is sent once, and costs about 16 ms a hop more than an urgent one. Signals used to become urgent once their controller had waited for 0.6 s.
But the step that sends a grant also ends that wait, so outside an alarm a lone grant never went urgently. Now a signal is urgent from the step that begins a wait to the one that ends it.
Misses of Operator and Refuse fell in all three sets of storms that had urgent grants: from 62 to 28, 79 to 60, and 77 to 33. Only the second set had this change alone, and there the fall in all misses is within the noise.

## What `whole` lost since 0.5.0

In the deep groups of 40 storms, 0.5.0 had 2,356 MW on time and 3 feeders that missed Restore. 795f1a34 had 2,312 MW and 7. We read six of those. One was a bar that never lifted, which 0.5.0 could not have, and `mixed` had two more.
Three were races for room of the old kind, and we found no cause for two. [The rest was traced later](room.md#reading-the-late-runs-again).

## What stands in the way

Restore is owed to any section that fits beside the flow at every moment, and a second or third round of cuts and closes on a feeder 30 sections deep doesn't fit in 5 s. Each cause in the first table adds such a round, and none is more than two fifths of the misses.
One ask for a whole outage [was built later, and lost](room.md#five-more-tries). Two leads remain: the last row of the first sweep, and the 48 MW that asks ahead of the plan and waiting joins gained together.
