# A third reading of the tests that changed with the fixes

A reader who wrote none of them asked of each change to a test or judge, from 4c84fe9a to 9a346ef3, whether it is as strict as before.
The runs are the simulator's, on one seed. The old checker is that of 4c84fe9a. The verdicts are of that day, and some objections may have been met since.

A1 to A5 and T are those of `line` in `crates/verify/tests/orders/main.rs`: A1 is the breaker, and T the tie at the far end.

## Weaker

| change | why | mend |
| --- | --- | --- |
| A lone stop dates its breaker's ban | It does so when it is asked, even if nobody ever reads it. A3 is frozen, is sent a stop, and is killed. An older `automation on` at A1 is then done, but the checker keeps the ban. It passes a doctored trace in which the next fault is never healed, which the old checker breaks. If A1 had been off, it breaks Holds for the real, right restoration. | Keep the stop's date apart from the breaker's. Drop it if the stop ends without being served, and the `automation on` is done. |
| `may_leave_the_rest` | The two worlds are real only while word of the close and the release can cross. The rule goes by first asking, with no limit. With automation off, A2 is released at 6 s, and a close of T that was first asked at 5 s arrives at 12 s. Once automation is on, the controllers restore the rest. A doctored trace that leaves it dark passes, and the old checker breaks it. | Go by the command: the hold must have ended after it, or less than 2 s before. Allow longer only while the line is apart. |
| A close may be refused while a renewed hold could not be heard | The 2 s run until the refusal, so a controller earns the excuse by waiting. With the link from A1 to A2 cut, a fresh close of T is done in 0.6 s. A doctored refusal breaks Operator at 0.5 s, and passes at 2.1 s. One at 4.5 s meets Operator though the cut ended at 0.1 s. The old checker breaks all three. | Take the order's age when its controller could first command it. Ask that the way has had no 2 s free since. |
| A merged section is cold while any part is | The checker multiplies the whole section's load. With 800 kW warm and 50 kW cold, at a factor of 2, the backup would carry 1,000 kW of its 1,100. 0.6.0 restores that. It now stays dark, which the old checker breaks and this one passes. The members know which part is warm, so a safe protocol can do better. | Count each part's own cold load for Restore, and keep this run as a known issue. |
| The model's searches from seeds 1 and 8 | At df99793e they had a deviation and early ends together. Now they have each alone, so a run that needs both is not tried. Seed 5 had lost that already. The cost is real: neither finished in 570 core-seconds, nor in 330 with one early end. But nothing took their place. | Keep the smaller searches, and add three seeds that finish at the full bound. |
| No safe protocol can relieve an overload above an overdue close | The two worlds show only that no plain switch may part while it is live. Open BB, open L0 in the dark, and close BB: the overload ends, and BB's own load blinks for 1 s. Given as orders, that keeps every promise with l3 faulted, at each of five times for L3 to land. | Call it an open bug. To rule that way out, the contract would have to say that a blink gives load up. |
| The lab's gear ends a refusal with its cause | So does the real driver. But the lab also ends it on leaving local mode with the handle still down, where the driver keeps a close refused. It is slight. By reading. | Keep the refused move, and ask again whether it is forbidden. |

## As strict

| change | why |
| --- | --- |
| Relief by a manual switch's real rating | The share was no rating, and real overloads are now judged. Load above the plan in the part before the switch counts as crossing, so 600 kW is shed while the switch carries 700 of its 1,000. The two worlds are real, since no sensor tells the parts apart. docs/developers/checker.md should give that excuse. The checker takes `SharedRating` from the same fold as the controllers, so this rule would miss a mistake there. |
| A close that could not be logged is credited with no earlier move | The move was commanded before the order came. One that is commanded later is still judged. By reading. |
| The rest of a held line, and a hold that is renewed behind a cut | Holds loses two excuses. |
| A dead switch on a spur, and a relay that is fit again | Restore loses two excuses. |
| The test of a merged section's cold load | It now runs past the deadlines, and its load really doesn't fit. |
| The known issue of warm load after a bypass has another grid | Its old case is now a test that must pass. |
| The bench's relays | They gain two actions and a setting for the log's size, whose default is the same. |
| The mutants | Five follow their code, none is gone, and more tests are tried. |
| A bypassed controller's revocation, and a tag's conditions | Each expects one more thing to be told. |
| An interruption counts from its first trip | The tests are still exact, and expect more minutes. `scripts/measure_record.py` took the same rule, so it is no evidence for that rule. |

## Also seen

- A refusal names the wrong hold, as in 0.6.0. On the grid of the overdue close, play its events with no rise of load, and open BB, open L0 and close BB. l1 and l2 are refused as "L3 is held open", though L0 keeps them dark. That breaks Refuse. Without L3's close, the run passes.
- `known-issues/expected.txt` still expects a break of Holds in the walks of `small-source`. That issue's `wording.txt` no longer matches it.
