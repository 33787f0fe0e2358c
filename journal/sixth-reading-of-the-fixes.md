# A sixth reading of the tests that changed with the fixes

A reader who wrote none of them asked of each change to a test or judge, from 4e2223d3 to 77f7f96a, whether it is as strict as before.
Each doctored trace was judged by the new checker and by an earlier build's. A verdict with no trace or run is by reading. The verdicts are of that day, and some objections may have been met since.

New tests and searches were not read through.

## Weaker

| change | why | mend |
| --- | --- | --- |
| `growth` runs alone, ahead of other work | It failed on its two cores, and was moved. Its limit and workload are the same, but the smaller note alone does not pass it there. A Python copy of the test ran the fixed build twice on two busy cores: a controller gained -0.1 and 16.4 KiB, where 4 is allowed. The known issues now say so, but no test shows it. | Keep a run on two cores, as expected to fail, or show that memory levels off. |
| The test of an old store that forgets a close | Its scenario came from `stores` 928, and was replaced by another. The bug's journal says that 928 still fails, and that the checker now calls a true answer false there. CI plays 500 seeds, so neither has a test. By reading. | Keep the old scenario as a known issue of its own. |
| A report of any part clears a merged section | A report may be from before the merge. c3 is reported and cleared by itself, and then bypassed into c5. A `cleared` of the whole now passes, though nobody reported c5. The old checker breaks it. It is slight: with no report, or one from an earlier outage, both break. | Ask that the report had not been heard when the parts merged. |

## Looser, but within the promise

| change | why |
| --- | --- |
| A killed controller's `open` excuses its driver's command | Ride-through allows a move for an order. A command 249 ms after the kill now passes, and one at 251 ms still breaks. A second command passes too, and so does one for an order that a frozen controller never read. That order was an excuse before the kill as well. |

## As strict

| change | why |
| --- | --- |
| A lost relay after a stall of the bench | It is stricter. The sum is taken over less time, and a long stall must come just before. Three more doctored records break. |
| A page test waits for its own late opening | It is stricter. An earlier test's line had ended the wait, so the assertion came before the move. |
| A page test waits for the controllers' last line | The kill and the assertions are the same, and that line is now required. The repair is reported sooner. |
| The count of controllers | Only a second id of the same process is dropped. A missing or extra process still fails. The cause of the miscount is inferred. |
| A holder's row in the audit of histories | The four old kinds match as before. The new `kept` can't pass for the unnamed holder's tag. |
| The annotations of `audit/poles` | Its conditions and its draws are the same, and mypy now reads it. |
| The reworded messages | The tests follow the words. Those of `repaired` and of a refused `normalize` ask for more. A suspect must now say that its record was lost. |
| The test of a refused close that leaves a switch open | A jam replaces local mode, which is fixed. The rest of the script is the same. |
| Shared functions in the tests of Modbus logs, stores, old secrets and orders | The old cases keep their steps, seeds and assertions. |
| The mutant `hint-after-dip` | It changes the same call as before. |
| The rest of CI | A `sync` follows the builds. `modbus` was given four cores, and has its two again. The lab's plant is unchanged. |

## From 77f7f96a to 606b6c92

Another reader, who wrote none of these, judged them by reading alone.

| change | verdict | why |
| --- | --- | --- |
| Seed 40 of `swarm-driver-export` is now expected to fail | Weaker | It breaks Restore, and was not on the list before these fixes. It is filed by its wording alone. Trace it, and find which change brought it. |
| The script of a stolen computer after an install by hand is gone | Weaker | No test replaces it. The nearest ones revoke a key, or push the old copy. What is left of that bug has no test either. |
| The test of old folders gives `keys push`, for a push with `--revision 51` | Stricter, but drops a case | It shows that a plain push teaches the copy. No test now brings a new folder to a controller whose revocation is only in its note. Keep both. |
| A report counts for a merged section only if it was unheard at the bypass | Stricter | It only narrows the new excuse, and its test has the objection's case and a control. That objection is met. As before, a part that once had a real fault, since repaired, passes a `cleared` of the whole. |
| The known issue of a second outage further down opens A1, for a fault | As strict | Its verdict is the same, and the old steps are now a regression. |
| Four scripts became regressions | As strict | They keep their events, and the checker judges every promise. They now run only in the simulator. |
| The script of a dead key is gone | Nearly as strict | The field test asks that the copy has learned the revocation, but issues no key afterwards. |
| `stores` 928 is a known issue | Stricter | That meets the objection above. |
| Four expected failures of `swarm-bypass` have new words | As strict | Their seeds, times and promises are the same. |
