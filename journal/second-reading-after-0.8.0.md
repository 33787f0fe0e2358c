# Are the tests that changed after 0.8.0 as strict?

This is a reading of the tests, judges and checks that were edited or deleted from 54b1331c to 43ddd9f5, by somebody who wrote none of them. No test was run for it.
It leaves out the disk's tests and the interlock's regressions. [An earlier reading](reading-the-comparison-again.md) has CI's first eleven commits.

## Laxer

| change | what is no longer seen | what would mend it |
| --- | --- | --- |
| `growth` reads memory in a calm | Memory that grows while storms go on. The old reading failed, at 22 KiB against 4, once trims came less often. Much of that was the time since the last trim, but windows that held a trim [still read 12 and 5.4](a-quicker-ci.md#growth). The new calm also halves the longest run of storms. A leak that outlasts a calm is caught as before | The old test is back, and [the rarer trims are gone](a-quicker-ci.md#growth) |
| The checker's `disk_trouble` | An unknown outcome is now excused by another switch's bad disk, if that switch has moved and the answer names it. Durable leaves no other answer, and its new rule for "done" is stricter | Say so in the checker's page, which has only the controller's own orders |
| `the_switch_between_two_crews_stays_held_until_both_are_clear` | The first `return` had to be done in both orders. Now it may be undone in both, though the new rule explains only that of `a3` | Assert `is_done == (first == "a2")` |
| `line_that_another_hold_may_have_darkened_is_not_energized` | That the sheet names the hold at TB, which keeps a3 and a4 dark | Assert that again, or say why it need not |
| The storm on 12,000 | A miss that only the removed `release` causes. The expected failure plays it, but judges only that refusal and the "always" promises | Also refuse any false answer there that is not presumed |
| The relay's tally | Up to 15 rounds at the end of a run, or 27 ms | Hand it in at `Errand::Measure` too |

## As strict, or stricter

| change | why |
| --- | --- |
| `direct` is deleted | `test` and `test-virtual` run every target that it ran |
| `retry` plays the landing on fewer seeds | The first pass has every new failure and too few cures, so it can only overstate a rise. Six seeds of one kind never were one |
| The landing's cache | It holds nothing of the tree's, and the tree's checker judges its traces afresh. But two clones with different landings share one folder, and each deletes the other's program. The commit should be in the folder's name |
| The checker's rules for shares | Every new allowance needs a step of planned work, which no older scenario has. One is a limit of ours, and no promise gives it: a job may feed held line once part of that line has been fed. So the `jobs` swarm can't find that open bug |
| The planner's other tests | They pin whole sheets as before, and a `return` may end fewer holds |
| The audit of planned work | It skips only openings from before the job's own `open`, by the job's own times |
| The void rule | It adds a way to void a run, and loosens no limit. A void run still fails on a wrong answer |
| Rounds of 1.8 ms | A datagram comes up to 0.9 ms early or late, with the same mean. The limit of 20 ms stands |
| Seating | The judge is the same, but the host is kinder: real-time priority, logs that are laid out beforehand, huge pages and fixed addresses. A figure from it should say so. It begins above 150 controllers a core, so no storm of CI's on 32 cores plays it |
| Seven deleted known issues | Each has a fix and a named test. Five of those tests stand at a lower level than the case that showed the bug. The jammed tie's own test has seeds 1 to 10, and its case had seed 23 |
