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
| Shared helpers in the tests of Modbus logs, stores, old secrets and orders | The old cases keep their steps, seeds and assertions. |
| The mutant `hint-after-dip` | It changes the same call as before. |
| The rest of CI | A `sync` follows the builds. `modbus` was given four cores, and has its two again. The lab's plant is unchanged. |
