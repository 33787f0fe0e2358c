# A second reading of CI, after 0.8.0

## The problem

At 0.8.0 `.ci/run` took 44 to 53 minutes, and had refused two of the last four submissions. A review found three faults in its judgement:

- **False answers could hide.** The landing was judged without its remedies, and the tree with them. Compared with itself on 200 seeds of `islands`, 0.8.0 had "cured" 10 false answers. At 1,000 seeds it took about 87 new ones to fail, and not 10.
- **A sound run could fail.** `retry` refused a simulated run whose only flaw was a presumed reason that held.
- **The baseline was stale.** It was still 0.7.0's, with two files of costs.

Eleven commits, fce69487 to 4476a98f, mend those and cut work. This is the reading of somebody who did not write them. It was by reading, with their unit tests, unless a run is named.

## Is each as strict?

| commit | change | finding |
| --- | --- | --- |
| fce69487 | The landing plays its own remedies | Stricter. One gap is left. Remedies stop at the first false reason, so if a later checker lets that one pass, the untried ones after it count as false in the landing. That needs a kinder checker, and then hides one run for each such run |
| ed2c3c97 | A run passes `retry` if remedies end all its flaws | **Laxer in one case, now mended.** See below |
| 4233bc95 | 0.8.0 is the baseline | Right, and it is a looser bar: 0.8.0's rises in dark load over 0.7.0 are now the norm. [They are still bugs](what-the-gate-cost.md). Both lines of `expected.txt` name an open bug and one place, and neither is `inherited`, so the move excuses no new wrong move. No page of the manual named the old baseline |
| 2a9a7823 | Remedies share replays | The same. A replay is shared only if grid and scenario are equal, and a copy of the start-up only if seed, network and relays are |
| 6b671858, 6328d52d | A play is made once, and the landing's are kept | The same. The key has the program, both files and the seed. A play that was killed is not kept, and the tree's checker judges a kept trace afresh |
| ccac5531 | One queue of swarms | The same. Each piece must print its own count of seeds, and have a folder for each failure |
| d9e8d238 | A retry starts at once | The same. All three writers write the scenario last, and the last look comes after the last check |
| 59212377 | Storms are simulated early | The same assertions, in two tests |
| a8f3a374 | Virtual-time tests move | The two lists are each other's complement, so a new test falls in one |
| 4476a98f | `growth` is said to be unjudged | True, and still open |

### What passes `retry` at once

A run passes only if the checker's exit status is 0 after the remedies. That status counts the flaws that a report doesn't list too. An order's presumed reason stays a missed deadline, so only a dark section's is pardoned, which is the promise's own rule and the swarm's.
So the run is sound by the checker. It is not played on 40 more seeds, but neither is a run with no flaw.

Whether that is enough depends on who set it aside.

| check | its judge | sound? |
| --- | --- | --- |
| `simulated-storms`, `public-grids` | The checker, with no remedies | Yes |
| The regressions, `verify` | The checker, with remedies | They never set such a run aside |
| `audit` | The audit, which shares no code with the checker | **No.** A deadline that only the audit saw was refused, as a disagreement of the judges. It now passed if the storm also had a presumed reason that held |

The audit now leaves its findings in the folder, and no remedy clears such a run. `test_no_remedy_clears_what_the_audit_has_found` failed without that.

## The storm on 12,000 controllers

Its test excused one known miss, by its sentence, and only if it was alone. Any second miss played 40 more seeds with no excuse. The known one shows on nine in ten, so the test then failed for certain.

| option | why not, or why |
| --- | --- |
| Pardon that miss on all 41 seeds | `retry` compares by kind. The known miss is `late` on nine seeds in ten in both programs, and would hide every other late order there |
| **Take that one order out of 6,900, and play the whole storm as an expected failure** | Chosen. The first test has no excuse and reads no sentence. The second must show that very refusal, with a true reason, and break no "always" promise. It costs one more play, of 80 core-seconds |

A miss that only that one order could cause is no longer judged.

## What still passes that should not

These are the review's findings, and are open.

- Up to four walks on `two-ties` may close onto a fault, for any cause. Seed 130 of `polled-all` may break Right verdicts.
- `growth` never runs the checker, and its storms break Operator and True answers in the simulator.
- `refuse_false_answers` is off. The judges keep five excuses that the promises don't give. The mutant `watch-needs-load` is untested.
- "NOT RUN" passes without the public grids or a network namespace, and where the landing can't read a grid or lacks a swarm. "Too rare to tell" passes unlisted.
