# Load above its plan

## The problem

Ledgers booked planned peaks alone, so a tie closed onto a backup that measured twice its rating. In 5,000 `switchgear`
seeds, 11 broke Capacity.

## What we chose

Taking the greater of the ledger and the measured flow is not enough. An escrow fills the trunk's ledgers to their rating
with load that isn't flowing, and hides any excess. So each switch tells its supply how much of its draw is idle. What it
measures beyond the rest, for 1 s, is **unplanned**, and comes off its own rating (`core/src/overload.rs`). The interlock takes
that as a forecast, which can only deny an ask. If bookings no longer fit, word goes down, and escrows and waiting allowances
are given up and asked for again.

Unplanned load is not added to the draw that a switch states. Every switch above measures the same excess, and would count
it twice until the news came.

If a switch is overloaded all the same, word goes down to the first switch off the normal layout. That picks the one cut with
the lowest priority beyond it whose planned load is enough, and opens itself if that doesn't do. The log says `overload`. The
planner then brings back whatever fits. Opening the tie at once would be simpler, but would blink the most important load.

## Measured

Capacity is now broken in 1 of those 5,000 seeds. Telling of idle watts costs 0.6% more datagrams in a storm where all load
is as planned (192,171 against 190,984, in 8 `faults` storms), with the same median time.

## What failed

- With only escrows told as idle, a booking that lingered looked like a fall in load, and load that had been given up was
  picked up again. A booking is now told after 1 s, and unplanned load falls slowly unless the flow has.
- Where the excess was in the picked-up load itself, it was given up and picked up again every 7 s, as long as only the switch that opened
  remembered it. Now each switch beyond keeps back what it measured, for 15 minutes.
- A restarted switch granted at once, before its excess had stood for 1 s. Taking its first measure for unplanned load was worse: stale word of idle
  watts made false figures, which stood for 15 s and broke Restore in one of 12 reboot storms. Such flow is now **unexplained**. An ask that doesn't fit beside it waits, and is not denied.
- The same goes for any flow beyond the ledger at the moment of an ask. An unused allowance had hidden the excess, and the ask came as that allowance went.
- A petition or a worst case in the ledger made an ask look as if it added no load, so it was never judged.
- A breaker with no key measured nothing. The source's holder now compares its flow with its entry.

## Capacity by its letter

Seven of 50,000 `switchgear` seeds still broke Capacity. That is too rare to sort by, so we ran 50,000 more (from 1,000,000) with the weight of `load`
events raised by 40 and of faults by 8, in a scratch build. Each cause has a regression.

| cause | rule |
| --- | --- |
| A branch was overloaded by its own load, and the ties elsewhere stayed closed | A switch that is still overloaded after the time for a cut (2.5 s) is **strained**. Word spreads along closed switches. Every tie that hears it opens, offers no room and refuses a close |
| The overloaded switch was silent | The switch above takes the worst case: the silent one carries all the unplanned load that no other member accounts for |
| The overload was under 1 kW, and a reading is in whole kW | With impedances a reading counts as 999 W more |
| Automation was off | That stops only closes, so load is given up all the same |
| A source's excess was acted on at once, before it had been booked, so the tie closed and opened every 1.3 s | It has to stand for 1 s, as a switch's does |
| The ledger's bound on losses hid a small excess from the breaker | A switch counts at least the sum that its members measure. That also sees past load below its plan on another branch |
| Unplanned load raised the losses of a pick-up | With impedances, 5% of the limit is kept back wherever there is any. The deadlines allow 10% |
| A restarted breaker got its key and an ask in one step, or a petition hid the excess | Its own unexplained flow counts at its source, and a petition is told as idle at once |
| A fault lowered the flow, and a run of bookings then hid the excess for 2 s | After an opening, each booking restarts that wait |

Giving up a tie for an overload on another branch darkens customers and relieves nothing. We do it because the promise says so.

The silent switch can't be got right. In `switchgear` 70019536 the same 400 kW could be on either side of it, with the same readings everywhere
else. On one side Capacity wants the tie open, and on the other Restore wants it closed. We keep the "always" promise.

Two more changes won back the refusals and deadlines that these rules cost. The cut is chosen knowing where the excess lies: by planned loads none
looked enough, so the tie opened and darkened sections that fitted. And unplanned load falls after 1 s if the ledger hasn't changed.

| on those 50,000 seeds, which were used for tuning | broke Capacity | false "too little room" | missed Restore |
| --- | --- | --- | --- |
| Strain, the source's 1 s, and first versions of the rules for the last kW and the breaker | 11 | 49 | 11 |
| All the rules in the table | 2 | 80 | 16 |
| And those two changes, with other work on verdicts and orders | 1 | 20 | 8 |

Restarting the wait at every booking, and not only after an opening, failed 14 more of those runs by a false reason or a late restoration.

`all` 17906 has no `load` event. A link failed as a tie closed, so watts that had been told as idle passed for unplanned load, and a refusal blamed a lack of room.
Nothing is now idle on the word of a member that is missing. Over other network seeds that run fails 2 times in 600, where it failed 5 in 300.

## Load that a restart hides

A restarted switch took its first measure from a ledger that held a member's worst case, and then one grant after another. So 25 kW above the plan never showed, and two closes passed a breaker's rating.

| option | outcome |
| --- | --- |
| Put the ledger's figure right, for grants and for worst cases | [Both fell short](second-reading-of-cold-load-and-loans.md#load-that-a-restart-hides). |
| Ask for idle room to be told, and grant nothing tight until then | Not built. It needs a new message, and nothing bounds "tight" but the whole flow. So most asks through a restarted switch would wait. |
| **Also compare the flow with the load that the view shows connected** | Chosen. The view has no worst cases, and no room that is only booked. |

That excess is unexplained, so it can only make an ask wait, and only until the ledger has been at rest for 2 s and a move. It counts again at each change for as long as the ledger has a worst case.
A view that has yet to show an opening hides that much load, but no more than the ledger did alone.

The shrunk input and three variants broke Capacity in 208 of 240 runs, and now break nothing. In 16 `whole` storms from seed 4,520,000 the on-time share went from 96.58% to 96.61%, with that day's changes to tags included.
We had assumed that views could have no part here, since no close may depend on one. But a measure that only holds a close back keeps that rule.

## What is left

- Two ties on one backup each give up the whole excess, and priorities are compared only within each.
- Load below its plan hides load above it in the sections on its own way to the source. If it returns to its plan just as a close lands, the checker counts
  a break, though the close did fit the flows that had stood. An allowance whose holder is silent hides load too, which is the one break above.
- An allowance or an escrow can be used while word of an excess is cut off from it. Asking afresh before each close would give up every restoration round a silent controller.
- Strain doesn't pass a silent switch, whose worst case covers only its own rating.
- Measured load counts against ratings and capacities, and not against the voltage floor.
- A refusal near load above its plan gives no figure, and can come 2 to 3 s after that load has fallen.
