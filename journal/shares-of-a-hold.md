# A job has no authority of its own

## The problem

In release 0.8.0, `return` gave the operator's own `close`, which overrules every older hold. Only the client's guesses kept it off line that somebody else had switched off: it read the events log to learn whose a hold was, and walked up its survey to find holds above.
Two testers, both models, found thirteen bugs in an hour, and six were wrong moves. A tag beside a hold, a controller that missed the survey, or a full disk was each enough for `return` to energize held line and say "Done".
Each had a small cure in the planner, and each such cure would have been one more guess.

## The rules

1. **A hold has shares:** one for each holder's work on each side, and "by hand" for every other cause. The dossier keeps them. A hold that they don't explain is by hand. The keeper lets a job end only its own share.
2. **A job's close passes no other switch's bar.** The interlock checks that, so held line comes back only through the switch that last fed it.
3. **A protection dates from the step that sets it,** and not from the start of its job.
4. **"Done" is a fresh survey that meets the goal.** For `return`, a new plan must be empty. For `isolate`, no load may be dark behind its switches that the sheet did not name.
5. **The sheet uses the controllers' own limits and cold loads.**

A wrong survey can now leave line dark, but can't end a hold. That deleted the reading of the log and four guesses in the planner.

| option | verdict |
| --- | --- |
| One share for each section, which the last holder of a tag takes over | It was built first, in a7d92ed1, since a further crew has only a tag and its `return` must still energize the section. A tester then ended a shutoff's holds with another crew's `return`, while the shutoff had no tag. Now a share is handed on by its own holder, and never taken |
| Orders that name the holds which they end | A plain `close` and a SCADA operate name nothing, so dating would have had to stay beside it |
| An id on each bar | It would let a job feed its own line from a tie. It changes the marks and the links, and was not built |
| A share that waits for its neighbours, as a second tag does | An `open` would wait for a dead controller. Not built, since a plain hold doesn't wait either |

## What a second reading found

The first version had tests only of single steps on kept stores. Each of these now has a test.

| what was wrong | the rule now |
| --- | --- |
| A step was judged only as it came. It could wait 5 s for a key, and then end a share that was taken or handed back meanwhile | The keeper judges each waiting step at every reading, and one that has not begun is refused |
| Only the whole hold was dated, so a delayed step could end its holder's newer share of a shared hold | Each share has its own date |
| An old store passed as current if the neighbours had missed the `open`, though the controller's own disk knew better | A note that is newer than the store puts the shares in doubt |
| A tie that a job had freed was held again, by hand, when a neighbour came back with its old deposit | That end of a hold counts as a lift, if the store had every share |
| A step that met its own switch's tag waited 5 s, and held up the `untag` behind it | It is refused at once. Only another member's tag is waited for |
| The refusal of a job's close advised a plain `close`, which would overrule the hold that had stopped it | It says to ask `why` |
| A kill between the latch and the dossier left a job's hold as one by hand, in 3 of 120 random days | The share is stored first |
| SCADA called an `open` done once the switch stood held, though its share might be unsaved | That outcome stays unknown |
| Once a plain `close` had fed part of a shutoff's load, another crew's `return` fed the rest | See [below](#a-hold-that-has-been-gone-round) |

So a share is lost only where a plain hold would be: the store passes as current, and the disk and every neighbour have missed the order.

## A hold that has been gone round

A switch that opened in held line sees its supply come back. It can't tell the end of that hold from a plain `close` of a tie.

| rule | result |
| --- | --- |
| The plan waits for every other hold on the supply's normal way | A tester broke it both ways within ten minutes. It missed a shutoff that had dropped load at a tie, and it blamed an unloaded breaker that had darkened nothing |
| The switch knows whose hold darkened its line, and a job's close waits for that one | Chosen. The interlock had the name already, for dating. The dossier keeps it while the switch is held for work, since nobody repeats it once the line between is live |

At first only the plan waited, and the checker let such a close pass. With the rule in the controllers and the checker strict, 2 of 1,500 seeds still broke Holds, and both are regressions now.
A switch that opened together with the hold above had only its own name, so it also takes the one that it is told. And a later hold above renamed the first, so the first name is kept.

If the name never came, the plan waits for every hold on the normal way, at the feeder's ties, and on the normal way beyond a closed tie.

## What is still open

**With no name, only the plan checks.** A tester showed that one dead controller keeps the name away, so the plan now looks beyond each closed tie too.
It still misses a hold that is two ties away, or beyond a tie that has since been opened and is not held. That also needs a plain `close` into that hold's line.

**The name outlasts its hold,** so a later hold of that switch stops a `return`: `a-return-is-stopped-by-a-later-hold-that-darkened-nothing`.
Dropping the name would not cure it, since with no name the plan waits for every hold on the normal way. The dossier and the status must be able to say that the hold has ended.

**On a relay with no `store_count`,** a restart of the driver leaves the store unproved, so a job's holds there count as set by hand.

**Some days need a plain `close`.** A `release` by hand inside held line leaves that line to an operator, and a job then feeds it only through that switch, which is not the job's.

**The model checker** has no keeper and no dated closes, so it does not play these steps.

## What it costs

A first count made `return` look much less useful: 30 of 71 were done, against 35 of 55 on 0.8.0. That was three rounds of `audit.work`, and it counted every repeat, so one long hold weighed five times.
The same three seeds, played again, gave 34 of 61 against 29 of 70. Over 21 rounds, by first tries alone:

| | 0.8.0 | with shares |
| --- | --- | --- |
| `return`s | 272 | 264 |
| Done at once | 148, or 54% | 140, or 53% |
| Stopped by another's hold or tag, as planned | 73 | 59 |

The standard error of the difference is 4 points, so there was nothing to win back. Release 0.8.0 guessed at holds in both directions.
In 26 of those 59, the switch that last fed the section was held for somebody else. A tie could have fed some of those, and the manual says to wait or to give a plain `close`.

`return` no longer ends a hold that was set by hand, and needs the holder's name. An `open` of a switch that is held for work waits up to 2 s for the store.

## The searches

`scripts/days_of_jobs.py` has three desks on real controllers, and judges by the plant's record.

| program | days | days that broke a rule | days that needed a plain `close` or `release` more |
| --- | --- | --- | --- |
| 0.8.0 | 12 | 6 | 8 |
| The first version | 120 | 0 | 5 |
| With a share for each holder, and the hold's name | 204 | 1, a false "Done" that is now mended | 9 |
| The last version, on fresh seeds | 200 | 0 | 3 |

Its rule on feeding also counts a job that goes round its own hold, which 0.8.0 did by design. These days missed all five bugs that a tester then found by thought, since their desks hang no tags of their own, and never `unload`.

The swarm's profile `jobs` gives steps blind, amid restarts and replaced stores. On the first version, none of 2,000 seeds broke an "always" promise.
With the interlock's check taken out, 8 of 60 did, and with any holder let at a share, 11 of 60.
Five gave a false reason. One was the held-up `untag` above, and the others show in 0.8.0 too, with plain holds. Most of the 284 that missed a deadline were a plain `release` at a tie whose store was lost.
On the last version, with plain closes of ties added and the checker strict, none of 3,000 seeds broke one. Seven gave a false reason, which were not traced.

## Formats

The dossier gained a field at its end, and zeros read as no shares, so it needs no new format. The new order is the last of its kind, so every old log reads as before.
The files that 0.8.0 left in the middle of a job are kept in `crates/larkspur/tests/field/work-of-0.8.0`. They open with their tag, orders and events, and their holds count as set by hand.
A log that has the new order can't be read by 0.8.0.
