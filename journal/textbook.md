# The textbook protocol as a fair rival

## The problem

"Twice as fast as the textbook" means nothing if the textbook is built badly. It had to run on the same links, view and
checker, locate as quickly, and split islands among ties.

## What made it stronger

- **The poll starts when the voltage goes.** My first form (`7bf9ad4`) waited for the view, then polled, then locked:
  five crossings of the island. On 77 faults its median was 1,450 ms. With the early poll it was 1,272 ms on 227, against
  floors of 1,005 and 955.
- **All branches are polled at once.** A true depth-first walk would take the sum of the branches, not the longest.
- **The backup is locked by the kilowatt, not as a whole**, so that two islands, or an island and an operator, can use
  one feeder at the same time. Switches report what they draw, since a load current is too coarse for an exact fit.
- **The lock waits at the isolating switch**, so that it overlaps the 400 ms of travel.

Letting a tie act alone after 3 s and not 5 raised the on-time share from 97.3% to 97.6% and made p99 worse (9,185 ms),
so it stays at 5.

## The comparison

`sim` at `5d94d7f`: 28 utilities of 12,000 controllers (seeds 301 to 328), 40 faults each, 5% loss, 2% late, no
restarts or switching. About 1,020 faults had something to restore. The floor is 930 ms at p50 and about 1,700 at p99.

| protocol | locate p99 | restore p50 | restore p99 | on time | late sections | false or missing refusals |
| --- | --- | --- | --- | --- | --- | --- |
| Larkspur | 143 ms | 1,028 ms | 4,204 ms | 99.2% | 13 | 21 |
| Textbook | 142 ms | 1,400 ms | 8,122 ms | 97.3% | 64 | 21 |
| One pass | 143 ms | 1,065 ms | 7,890 ms | 98.0% | 142 | 71 |

Neither rival broke a safety promise. I had expected the textbook to keep every deadline here, and it doesn't: four
crossings of a feeder 35 hops deep take 4 s before any switch moves.

## A second look at its misses

The benchmark at a397402 had the textbook break 2,641 deadlines with 2% of the controllers dead, against Larkspur's 13, and the
one-pass form break Holds once. That was carelessness in our build, more than the method.

| cause | mend |
| --- | --- |
| A poll that met a dead controller waited out its 4 s, and the other ties kept leaving the island to that backup. | The controller before the dead one answers `unreachable`, and says so in its record, so every plan leaves that backup out. |
| Below a dead switch the view still showed the island as live, so its ties never planned. | A dark cell with a silent member ends the walk from the source. |
| A shortage was believed for 2.5 s, though it was often another tie's lock. | The tie keeps polling its backup. |
| The Holds case (seed 114873006, with switching). A tie's supply came back 26 ms before it opened for a hold. It took the side that it fed from its neighbours' draws, which lagged, and named none. | The side that its own opening darkens is the side that it fed. |
| A section that was still being locked was refused as `no_capacity`. | It is refused as `unreachable`, as Larkspur does. |

Before (d64ee08) and after (88876b6), on the 15 storms of [the trade-offs](trade-offs.md#method). Broken cases are all deadlines.

| storm | form | on time | restore p50 | restore p99 | broken |
| --- | --- | --- | --- | --- | --- |
| faults only | textbook | 97.21%, 97.41% | 1.49, 1.51 s | 5.93, 5.81 s | 2, 2 |
| | one pass | 97.89%, 97.96% | 1.12, 1.13 s | 5.71, 5.71 s | 26, 28 |
| 2% dead | textbook | 77.55%, **85.05%** | 2.33, 2.06 s | never | 1,761, **40** |
| | one pass | 75.12%, **85.73%** | 1.72, 1.51 s | never | 2,010, **17** |
| 800 ms link | textbook | 86.39%, 86.26% | 4.06, 4.09 s | never | 1,076, 982 |
| | one pass | 93.61%, 93.66% | 2.42, 2.43 s | never | 246, 102 |
| with switching | textbook | 94.23%, 94.10% | 2.30, 2.32 s | never | 404, 411 |
| | one pass | 95.80%, 95.74% | 1.90, 1.90 s | never | 186, 191 |

Larkspur at d64ee08 had 99.49% and 3.55 s with faults only, and 90.32% with 2% dead, so its lead there is 5 points and not 13.

The misses with switching and a slow link did not go. Those that we read are rounds in a row: four crossings of a slow link, a
lock that loses its capacity after the poll, or an island that holds have left in pieces. Mending those takes asking through
a dark supply and granting what fits, which is Larkspur's protocol. So is restoring a section beside a dead tie, which needs a
ledger to show that the tie can't be closing.

How long to wait for a silent member took three tries, each judged with the 800 ms link:

| wait | result |
| --- | --- |
| 450 ms everywhere | The textbook fell to 84.84%. A live backup's member speaks only to answer, so a slow link looks dead for a round trip. |
| 1,300 ms in a live cell, none in a dark one | The one-pass form fell to 92.02%, since locks that would have been answered were dropped. |
| The same for plans, but a poll waits 450 ms in a dark cell | Kept. |

## What the numbers do and don't show

- The median gap to the textbook is the second round trip. The one-pass form, which trusts the view in place of a
  poll, has nearly Larkspur's median. Keys are not what makes the ordinary restoration fast.
- The rivals' p99 is mostly second and third rounds: a hidden fault, a substation that turns out to be full, or a
  greedy plan that strands a section. A better planner would shorten some of those, so the p99 ratio overstates what
  keys alone give. It also rests on ten faults, and moved by a second or more between sets of seeds.
- What keys give beyond speed is safety through restarts. The textbook forgets its locks when a controller restarts,
  and then overloads breakers.
