# A second reading of the gate's checks

No check may be less strict than in 0.7.0 (fefd4f80), unless a promise changed with it, or the plan for a steady CI called for it. A changed promise is marked † below.
A model that wrote none of the changes read them, up to about 8329ed2f, so **every verdict is model-labelled**. It could not confirm the rule: several checks are laxer.

## What bad luck was hiding

A regression could fail on 8 of 40 network seeds. Each of the 786 was played on 5 to 12 seeds, and only four ever failed. Those were then played on more.

| regression | seeds that fail in 0.7.0 | at 62fb33f3 | how |
| --- | --- | --- | --- |
| `a-sensor-that-dies-in-a-current-keeps-no-record-fresh` | 0 of 200 | 37 of 200 | The second fault is only a suspect |
| `a-fault-is-located-late-on-an-ordinary-line` | 0 of 200 | 11 of 200 | A plain fault is located late, by 77 ms in the run that was read |
| `a-log-dates-a-trip-before-an-order` | 0 of 200 | 2 of 200 | A false `held_open` |
| `skew-close-onto-fault-slow-flag` | 0 of 100 | 2 of 400, at b55abfcc | Locate is missed |

The first two are no luck: the controller had got worse there. The last two are too few to tell. The first guess was the relay's new counter, but the counts are the same without it.
The first fell to 2 of 200 with 03a77b8e. The second is put down to a verdict's wait for the driver's save, and is now a recorded cost. The last two were not traced.
Going back to no failure in five seeds was weighed. Two rare failures in about 9,000 runs mean about one in every whole test, so that would fail by chance at most changes of timing.

## The verdicts

| what changed | verdict | what was done |
| --- | --- | --- |
| Swarms and storms are compared with the last landing. About ten new false, dark or late runs pass, and a new swarm is held only to the "always" promises | Called for by that plan | No swarm or seed was dropped |
| The tree's checker judges the landing's runs, so the landing seems to break promises that it never had. A run that is "cured" so offsets a new one | Laxer | Left |
| A regression may be late or false on some seeds, and `retry` compares nothing below 7 of 40 | Laxer | 8 of 40 became 3, but for the second above |
| The first 1,000 seeds may have 4 lesser failures. A slow indicator may be missed on 7 seeds, not 2. A walk may break 4 times, not once. A rare known issue can't report its cure | Laxer | Left, since each was a list of seeds |
| A false answer on real processes passes if the landing gives one of that promise | Laxer | The landing's own checker must now find it. The tree's would have found one in any old answer to a `release` |
| The costs were sums of figures that each measured the whole tree: `stores` allowed 470 late runs in 1,000, and showed 332 | Laxer | It is 340, `solar` no longer counts held line twice, and no cost allows a false answer |
| The cost of held line in `all` | Called for by that plan | Added. Dark runs went from 2 to 18 of 20,000 at 62fb33f3, and all 16 new ones are line left in doubt |
| The costs for `tags`, `cold` and `export`, and the verdicts' costs behind drivers | Laxer | Left. They were copied, and `tags` showed no rise in 300 runs |
| Held line, `release`, and the end of the excuse for a part feed, in the checker, the audit and the model | Granted by a †, and partly stricter | |
| "It stays dark until an operator closes X" passes for any open switch round the dark line, with no replay | Laxer | Left. It still counts against Restore |
| A `release`, or a `close` older than the outage beside it, that is refused in doubt counts as late, and not as false | Laxer | Left. It is most of the cost in `dense` and `stores` |
| A presumed reason is replayed with its remedy | Granted by a † | What replaces it must now be true, and a shortfall gets only the room that it names |
| A presumed shortfall with no figure is replayed with no limits at all. No replay has a control without the remedy. A presumed second cause is never judged | Laxer | Left |
| Two faults in one shot, and `stamp_ms` in an order's date | Granted by a † | |
| A masked fault also excuses Locate and Isolate. Ride-through had a floor of 20 ms that its † lacks | Laxer | The floor is gone |
| An old store may hang the tags and holds of a new one. A move whose store is lost counts as sluggish. A breaker that lost its store may stay off after `on --all` | Laxer | Left. The safety rules need them, and no promise says so |
| The end of a bypass may hang tags. While a manual switch is out of place, the real switches must bear out a false answer | Laxer | Left |
| A switch that was overdue within a minute is a true `switch_failed`. Any sluggish open under the breaker excuses Relieve. A `normalize` accounts for an opening in its domain | Laxer | Left |
| A sluggish close is judged at its command. The excuses for a bad disk, a stalled close and a merged section's cold load are ended or narrowed | As strict, or stricter | |
| `busy` for an order follows the promise, but takes every hop for 100 ms | Stricter, but laxer on a way of over 13 sections or so | Left |
| The audit of histories takes `left_off` on trust, and no longer requires an unconfirmed `automation on` to spread | Laxer | Left |
| The plant gives every relay `store_count`, and no swarm runs without it | Laxer, for relays that lack one | Left. The plant is otherwise no kinder |
| Five regressions are held to every promise but Locate, by a test that a panic would have passed | Laxer | A panic now fails it |
| Three regressions became known issues of dark load, and `a-new-store-strands-the-line-beyond` was deleted with no heir | Laxer | The last is restored, with an edit. As it was, it fails on 13 of 20 seeds, and the run that was read refuses a `release` in doubt |
| Five regressions give `close` for `release`, or omit it. One runs with no counter | Granted by a †; as strict | |
| A relay that lags by a shot has 5 s more after a restart. Relief past an overdue close may take either of two ways. The test of a stalled disk no longer has a tag that waits | Laxer | Left |
| The mutants of warnings, roll calls and stubs went with their code | As strict | |
| The mutant `kept-dark-by-0-5-0` was deleted, though its code stayed | Laxer | Restored, but not played here |

## Changed after this reading

No second reader has seen these. Each lets a known cost of the rules through CI, so each is laxer than 0.7.0.

- The audit's simulated storms expect Restore to break for one section that is left in doubt. Its storm on real processes expects that of up to 40 sections that were refused for that doubt.
- The storm on 12,000 controllers expects one `release` that is not done in doubt.
- Ride-through may break in a swarm's run on which 0.7.0 breaks it too. Holds may break in up to four of the model's walks on one grid, where it breaks in one.
- The costs behind drivers and polled relays were taken from CI's own runs, so CI doesn't check them independently.

## What was not read

The new swarm profiles and the model's aimed walks were not read, since they only add. Nor were the changed tests of the fleet, the gateway, the console and the bench, the keeper's and most of the interlock's, the rewritten tests of held line,
the patterns of edited mutants, and the public grids' script. The deleted known issues were matched to the tests that their authors name, by name alone, and none of those tests was seen to fail.
