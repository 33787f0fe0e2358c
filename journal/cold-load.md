# Cold load

**It is built in commit 1f2526be, and is not in the product.** A grid with `cold_load` is still refused.

## The problem

After an outage of four hours, a tie closed onto 140% of its backup's rating. Ledgers book `load_kw`, and a section that has been dark for long draws more.

## The design

| part | rule |
| --- | --- |
| Timing | Each member keeps upper bounds on how long its section has been dark, and on the voltage that it still lacks. Time that it slept through counts as dark. It takes the least bound that it hears, so a section is cold once all its members have restarted in the outage. Two bits of the memo carry this over a restart on a live line. |
| Booking | The section's own need grows 2 s and one move before it goes cold, and is told upwards as any other. It no longer counts as part of the normal layout. |
| Lost word | A warm need says how long an outage it is good for. An entry that has outlasted that blocks the close. Scaling it up was rejected, since a need's voltage and losses can't be taken apart again. |
| Plans | Two bits of each record say which sections are cold. Each fall is news in the view, so an island comes back in steps with no new machinery. |
| The wire | The new figures share a varint with old flags, so that a grid with no cold load should send as many bytes as before. Traces were not compared. |

## What failed

Its `cold` swarm is `switchgear` with sections that go cold in 0.3 to 15 s. The first build failed 48 of 1,000 seeds (from 1000), and 4 broke Capacity.

| failure | cause | change |
| --- | --- | --- |
| Capacity: 1198, 1498 and 1620. 1732 was not traced | Judging by the moves: protection's reclose lights cold load that nobody granted. The recloser trips again, keeps that draw as its allowance, and closes on it. | No allowance is kept where there is cold load. |
| A cold spur stays dark: 392 | The escrow held all the trunk's spare room. It assumes that no spur needs more than its plan. | It is given back while its feeder is cold. |
| A refusal's figure is wrong | It goes out of date as sections cool and warm. | No figure is given. |
| The checker sees a path that never was: 172 | It judged past moments by the present factor. | It keeps the factors' history. |

The last three changes together cut the 48 to 6, with the same 4 breaks. The first then left 4 failures, all of Refuse, and no "always" promise broke. Those seeds were used for tuning.
On real processes, a backup with 1,500 kW to spare took one section of 500 kW at a factor of 2, and the second once the first had warmed.

## What stands in its way

- The failures above, and no run on fresh seeds. A draw that grows in the dark is in the ledgers without having been judged, so every place that takes a stated draw for a grant needs reading.
- The checker counts a section as cold from 5 s before it is, at every moment of Restore's 5 s. That is looser than the promise.
- It has no tests of its own, no mutants and no pages in the manual. Folding it over manual switches has never been run.
- A few of its edits are kept in that commit as `cold-load.patch`, and it builds only with that applied.
