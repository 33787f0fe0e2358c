# Comparing with the last landing

## The problem

At 0.7.0, CI held a list of the 242 runs that were known to fail, each with its whole sentence, and failed on any difference. It refused three of five submissions.
A reviewer added one byte to each simulated datagram. Of the 97 listed failures on stalling lines, 23 moved to other seeds and 16 changed their words, while the total stayed at 97.
So every change to the controller had to record the list again. Recording accepted any number of new failures that matched a bug's wording, and one wording matched every "still dark".
The list was at once too strict to pass and too lax to catch a rise. Nothing at all compared how fast load came back.

## The rule

A failure is a promise and one of four kinds: `always`, `false`, `dark` or `late`. No sentence is read. [The manual](../docs/developers/testing.md#no-worse-than-the-last-landing) has the limits.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Where the old results come from | CI builds a pinned commit, and keeps what it found under the program's hash | Stored counts. They can't replay a scenario, and somebody has to record them |
| Who draws the scenarios | Each build draws its own. Those that fail in either are then played in both | The tree draws all, and the old build plays each. The aimed events would fit only the tree, nothing could be kept, and each run would start a process |
| Who judges the old build | For counts, the tree's checker. So a stricter checker is no rise, and a kinder one is no gain | Each its own. Taking an excuse out would then have needed a "cost" |
| Who judges an inherited break | The old build's own checker | The tree's. Where a promise has changed, the old build breaks it in most runs, and would excuse any new break |
| Whether to be inherited is enough | No. An open bug must also list that promise | Yes. A break that nobody had filed would pass for ever, since each landing inherits it from the last |
| The test of a rise | The sign test on the seeds that differ, at 1 in 1,000 | A limit on the total. It ignores that most failures are the same seeds in both |
| The model's walks | Up to four breaks on each of the two grids that had one | Replaying a walk in the old build. Each move is drawn from the state, so the walk isn't the same |

A timing change can still meet an old break that no line lists, or one that needs its microsecond and so doesn't replay. CI then fails until it is filed. That is meant: it is a wrong move that nobody knew of.

## Planted changes

Each was put behind a switch in one build, which was compared with itself.

| change | search | result |
| --- | --- | --- |
| A wrong move: every rating counts as 2% higher | 500 seeds of `all` | It fails, on 7 breaks of Capacity. The untouched build shows the first five on none of 41 network seeds. False answers rise from 0 to 41 too |
| A slowdown: every verdict waits 60 ms more | 8 storms of `faults` | It fails. The median is 51 ± 5 ms worse |
| One more byte in each datagram | The same storms, 500 seeds of `all` and 300 on stalling lines | It passes with nothing recorded. The median is 2 ± 2 ms worse, and 106 runs are late in both |
| A rare false answer: a jam is told as `no_capacity` | 500 seeds of `all`, and 2,000 of `failures` | With `refuse_false_answers` it fails, on the one new false answer in `all`. Without that it passes, since one in each is within chance. CI's 60,000 runs were not tried |

## What it can't see

- The sign test needs ten new failures and none cured. The list noticed one, and then recorded it.
- A swarm that the old build doesn't have is held only to the "always" promises until the next landing.
- The swarm's deadlines are seconds away from most runs, so a slowdown hardly shows there. That is why 32 storms are compared too, at 23 core-seconds each.

## Fixed scenarios

The regressions, the storms and the faults on public grids each ran on one or five network seeds, and had to keep every deadline. One regression fails on a tenth of its seeds, and the storm on 1,500 controllers on up to 3 of 24.
A real fix was once taken out because such a storm failed with it. Such a run is now played on 40 more seeds in both builds.
A known issue that stops showing is tried on 120 more, with one gap between its events stretched by up to 50 ms.

## A presumed reason on real processes

CI refused commit 6dc58f59 for a presumed reason in the large real storm. `sim` gave the same sentence on every seed, and there its remedy ended it, so by the contract it held.
But a real run can't be played again with the remedy, and the comparison had called every such reason false. We had seen that trace before submitting, and did not run the comparison on it to the end.

| option | why not, or why |
| --- | --- |
| Leave presumed reasons in real runs unjudged | One that only real timing gives would never be tried. |
| Play the remedy in `sim` at the real run's time | The simulated run may never have given that reason, so its absence would show nothing. |
| **Let it pass only if `sim` gives the very same sentence for the same section, and its remedy ends it on each of eight seeds where it shows** | Chosen. Any other still counts as false. |

A second reader found this as strict as the contract, which itself tries remedies only on a sample, except in two ways.
A real trace that also broke an "always" promise would have passed the comparison, though the storm's own test refuses it first. That is mended, with a test.
And a false reason can still pass if `sim` gives the same sentence for that section truly, since neither the time nor the state behind the sentence is compared.
