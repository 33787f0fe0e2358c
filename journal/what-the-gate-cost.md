# What the gate cost

**Question.** What do [the gate's rules](gate.md) cost together, and what is restored behind [the ordinary relay](the-ordinary-relay.md)?

**Method.** Release builds of 0.7.0 (fefd4f80) and 2d61b9c9 ran alternately on an idle machine of 32 virtual AMD EPYC cores, with the same fresh seeds. [The manual](../docs/what-holds.md#performance) has the commands.
Every batch is here, and [a second measurement](#after-the-second-rules) follows. Neither tells which rule costs what.

## What we found

- **The cost falls on `whole`.** With ideal switchgear it lost 1.87, 0.76 and 1.07 points on time, and its p50 rose by 0.22, 0.10 and 0.23 s. It sends 5 to 6% more datagrams. Storms that miss a deadline went from 8 of 24 to 15, though the checkers differ.
  The loss on time is more than the 0.25 points recorded for [lateness and silence](lateness-and-silence.md), the only rule with a recorded cost on this row. We have not traced the rest.
- `faults` is as much on time as before, with 14 to 15% fewer datagrams. Its p90 rose by 0.06 to 0.11 s.
- `reclosing` gained in two batches and lost in one, so these batches show no change.
- `dead` is no less on time, but its p99 is worse in every batch. Two storms of the last batch miss a deadline, where 0.7.0 missed none. The gravest is Restore, on seed 9810022.
- **Behind the ordinary relay** `faults` gained 13 to 15 points, and `whole` 8 to 17. But `whole` is still 2.6 to 4.5 points below its ideal batches, which have two more storms each. In every batch, over 1% of its faults leave a section dark.
- 2d61b9c9 broke no "always" promise in its 132 storms.

## Behind the ordinary relay

A batch is 6 storms. 0.7.0's `bench` has no `--stamp-ms`, so the newer program made the inputs and judged both, through `--program`.

| storm | controller | first seed | on time | p50 | p90 | p99 | datagrams a storm | storms that miss | cases broken: "always"; deadlines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `faults` | 2d61b9c9 | 9810000 | 99.61% | 1.39 s | 2.45 s | 5.37 s | 218,537 | 2 | 0; 3 |
| | | 9810010 | 99.37% | 1.36 s | 2.62 s | 6.81 s | 240,855 | 1 | 0; 8 |
| | | 9810020 | 99.68% | 1.42 s | 2.43 s | 4.13 s | 216,292 | 0 | 0; 0 |
| `faults` | 0.7.0 | 9810000 | 86.53% | 1.68 s | never | never | 258,808 | 6 | 0; 846 |
| | | 9810010 | 84.11% | 2.10 s | never | never | 283,300 | 6 | 0; 819 |
| | | 9810020 | 85.44% | 1.85 s | never | never | 264,276 | 6 | 0; 791 |
| `whole` | 2d61b9c9 | 9810000 | 91.55% | 3.13 s | 6.02 s | never | 1,161,896 | 6 | 0; 84 |
| | | 9810010 | 92.67% | 3.53 s | 7.33 s | never | 1,105,214 | 6 | 0; 81 |
| | | 9810020 | 92.23% | 3.31 s | 6.70 s | never | 1,061,350 | 6 | 0; 23 |
| `whole` | 0.7.0 | 9810000 | 79.87% | 4.05 s | never | never | 1,099,432 | 6 | 239; 884 |
| | | 9810010 | 84.78% | 4.31 s | never | never | 1,051,497 | 6 | 226; 679 |
| | | 9810020 | 74.83% | 4.28 s | never | never | 1,018,991 | 6 | 216; 949 |

In each batch, the gravest of 0.7.0's "always" cases is Holds: a close energized line that a hold had darkened and that is left to an operator (seeds 9810002, 9810011 and 9810022).
[0.7.0 allowed that after a `release`](held-line.md), so the count doesn't show that it broke its own promise. We did not read the other cases.

## With ideal switchgear

A batch is 8 storms, and each program was judged by its own checker.

| storm | controller | first seed | on time | p50 | p90 | p99 | datagrams a storm | storms that miss | cases broken: "always"; deadlines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `faults` | 2d61b9c9 | 9810000 | 99.79% | 0.98 s | 1.87 s | 3.51 s | 194,885 | 0 | 0; 0 |
| | | 9810010 | 99.46% | 0.95 s | 1.88 s | 4.07 s | 206,828 | 0 | 0; 0 |
| | | 9810020 | 99.51% | 0.98 s | 1.84 s | 3.28 s | 191,324 | 0 | 0; 0 |
| `faults` | 0.7.0 | 9810000 | 99.78% | 0.97 s | 1.76 s | 3.37 s | 230,362 | 0 | 0; 0 |
| | | 9810010 | 99.40% | 0.95 s | 1.82 s | 5.25 s | 242,143 | 0 | 0; 0 |
| | | 9810020 | 99.65% | 0.97 s | 1.76 s | 3.50 s | 223,381 | 0 | 0; 0 |
| `whole` | 2d61b9c9 | 9810000 | 96.01% | 2.63 s | 4.75 s | 8.87 s | 1,067,891 | 5 | 0; 30 |
| | | 9810010 | 96.09% | 2.77 s | 5.31 s | never | 1,013,043 | 5 | 0; 42 |
| | | 9810020 | 94.82% | 2.64 s | 5.48 s | 11.79 s | 932,387 | 5 | 0; 24 |
| `whole` | 0.7.0 | 9810000 | 97.88% | 2.41 s | 4.36 s | 7.71 s | 1,005,002 | 2 | 0; 7 |
| | | 9810010 | 96.85% | 2.67 s | 4.87 s | 10.37 s | 955,060 | 3 | 0; 28 |
| | | 9810020 | 95.89% | 2.41 s | 4.91 s | 10.48 s | 887,984 | 3 | 0; 5 |
| `reclosing` | 2d61b9c9 | 9810000 | 97.75% | 2.30 s | 3.86 s | 7.37 s | 1,057,376 | 4 | 0; 41 |
| | | 9810010 | 97.42% | 2.23 s | 3.59 s | 7.71 s | 1,002,823 | 2 | 0; 2 |
| | | 9810020 | 95.89% | 2.53 s | 4.94 s | 8.00 s | 919,503 | 2 | 0; 4 |
| `reclosing` | 0.7.0 | 9810000 | 95.54% | 2.35 s | 3.68 s | 8.20 s | 1,019,559 | 3 | 0; 46 |
| | | 9810010 | 98.50% | 2.22 s | 3.63 s | 7.35 s | 970,006 | 4 | 0; 29 |
| | | 9810020 | 94.93% | 2.48 s | 4.96 s | 8.19 s | 891,433 | 6 | 0; 27 |
| `dead`, fixed divisor | 2d61b9c9 | 9810000 | 84.93% | 0.97 s | 1.91 s | 4.52 s | 258,920 | 0 | 0; 0 |
| | | 9810010 | 83.86% | 0.93 s | 1.88 s | 4.72 s | 266,508 | 0 | 0; 0 |
| | | 9810020 | 88.65% | 0.99 s | 1.82 s | 10.19 s | 259,195 | 2 | 0; 12 |
| `dead`, fixed divisor | 0.7.0 | 9810000 | 84.76% | 0.96 s | 1.86 s | 3.65 s | 324,294 | 0 | 0; 0 |
| | | 9810010 | 82.55% | 0.91 s | 1.83 s | 3.36 s | 326,507 | 0 | 0; 0 |
| | | 9810020 | 88.47% | 0.98 s | 1.83 s | 3.79 s | 315,898 | 0 | 0; 0 |

Of what was restorable with the dead as they were, `dead` had 87.52%, 86.39% and 91.37% on time, and 87.41%, 85.44% and 91.49% on 0.7.0.

## One of CI's storms

The storm of 12 faults on 600 controllers now misses Restore on 34 of 40 network seeds, and did on none in 0.7.0. Two faults strike one feeder amid reboots and switching, and a tie closes onto the second, which had never drawn current.
In the run that we read, the next tie closes 5.9 s after that trip. An operator's close in the dark had been in travel through that shot, so its line was left in doubt and barred the whole island. Such a close [now gets leave](held-line.md), and the storm passed on eight seeds of eight.

## After the second rules

Commit 2cb483ae and 0.7.0 ran alternately in the same way, from the fresh seeds 9920000, 9920010 and 9920020, both judged by the newer checker. A cell has the three batches in that order.

| switchgear | storm | on time: 2cb483ae | 0.7.0 | p50 in s: 2cb483ae | 0.7.0 |
| --- | --- | --- | --- | --- | --- |
| ordinary relay | `faults` | 99.52, 98.66, 99.11 | 87.46, 81.77, 82.95 | 1.34, 1.37, 1.38 | 1.60, 1.72, 2.24 |
| ordinary relay | `whole` | 93.06, 91.25, 92.50 | 81.38, 79.45, 78.27 | 3.58, 3.26, 3.30 | 4.62, 4.46, 4.88 |
| ordinary relay | `dead`, fixed divisor | 82.06, 80.73, 80.15 | 68.73, 65.94, 66.58 | 1.37, 1.35, 1.40 | 1.63, 1.70, 2.37 |
| ordinary relay | `slow-boots`, fixed divisor | 40.63, 38.17, 43.99 | 36.04, 31.92, 36.81 | 1.91, 1.84, 1.57 | 2.30, 2.21, 2.34 |
| ideal | `faults` | 99.71, 99.30, 99.84 | 99.67, 99.68, 99.84 | 0.96, 0.95, 0.96 | 0.95, 0.94, 0.95 |
| ideal | `whole` | 95.98, 95.17, 95.46 | 96.23, 96.06, 96.26 | 2.75, 2.58, 2.65 | 2.63, 2.46, 2.57 |

Ideal `whole` now loses 0.25, 0.89 and 0.80 points, which is still over the half point that the rules were allowed. `faults` behind the relay is 0.5 points below the first measurement, on other seeds, so we can't say whether it got worse.
In three of its 18 storms a deadline is missed, and we have not traced those. 2cb483ae broke no "always" promise in these 120 storms. The batches took 1,669, 1,436 and 1,815 core-seconds, against 1,614, 1,473 and 1,572.

CI's storm on 2,000 controllers now misses Restore on 18 of 40 network seeds, and did on none in 0.7.0. In the run that we read, two sections of 8 and 9 kW are cut off to fit a weak backup. Room then comes free, and operators' closes take it first.
At 2211d41c one seed in six showed that. We have not traced which rule delays them. CI allows that rise, and no second reader has agreed to it.

## The third rules

Commits 99f3af49 and 7d5a49f0 ran alternately on an idle machine, each judged by its own checker. Each cell has three batches of six storms, from the fresh seeds 9950000, 9950010 and 9950020. Neither broke an "always" promise.

| switchgear | storm | on time at 99f3af49, % | at 7d5a49f0 | deadline cases broken, before and after |
| --- | --- | --- | --- | --- |
| ordinary relay | `faults` | 99.46, 99.03, 99.50 | 99.46, 98.74, 99.39 | 24, 40 |
| ordinary relay | `whole` | 91.03, 93.09, 94.13 | 92.95, 92.78, 93.92 | 175, 268 |
| ordinary relay | `dead`, fixed divisor | 76.00, 82.01, 88.13 | 76.00, 82.15, 87.61 | 208, 214 |
| ordinary relay | `slow-boots`, fixed divisor | 44.18, 40.86, 48.82 | 44.97, 40.62, 48.94 | 128, 115 |
| ordinary relay | **`solar`** | **83.54, 81.81, 84.76** | **43.87, 45.77, 48.86** | 800, 7,801 |
| ideal | `faults` | 99.52, 98.90, 99.92 | 99.55, 98.72, 99.83 | 0, 83 |
| ideal | `whole` | 94.91, 97.90, 97.28 | 95.61, 96.44, 96.81 | 33, 61 |

**`solar` loses 36 to 40 points.** We put that down to [the rule that an exit clears a section only if it lasted until the trip](what-locates-a-fault.md), though it was not measured alone on storms. Its swarms had shown 32 dark runs in 300, which we wrongly took for a small cost.
The rule ends a close onto a second fault that strikes within a window of 70 ms. We kept it because dark load ranks below any wrong move. It is a poor trade while a bolted fault can still hide in the same way, and it needs either a better rule or a wider exception in the contract.
In CI's swarms the runs with dark load rose from 3 to 43 of 2,000 in `faults`, from 7 to 43 of 5,000 in `sensors` and from 13 to 49 of 20,000 in `all`.
Of 167 newly dark runs in eight swarms with no driver, 166 name a suspect that 99f3af49 doesn't, and so do 80 of 88 newly late runs in five. CI allows those swarms their measured rises. False answers fell in most, as from 57 to 1 of 1,000 in `islands`.
Behind drivers, dark runs rose from 58 to 98 of 12,100, and late ones from 300 to 358. A new suspect explains 12 of the 21 late runs that we tried, and CI allows most of that rise. A second reader objected to that allowance, since it names no one rule and is partly untraced. In every swarm the cause is inferred from the new suspect, and the rule was not taken out to measure it alone.
**`growth` now fails now and then.** In each failed run, feeder S2F1 was left in doubt beyond tie T14 from about 60 s on, as if a person had darkened it, though the scenario has only faults, repairs and `normalize`.
`sim` shows that on the test's own grid and scenario with network seed 1, and not with 2 or 3. Commit 99f3af49 shows it on none of the three. That feeder's controllers then keep 20 to 80 KiB more, while their heaps in use look normal, so they seem to be planning without a rest.
Both guesses were wrong: [no new rule left the doubt, and nobody was planning without a rest](held-line.md#a-takeover). The test is unchanged.
The processor time was the same: medians of 3,577 and 3,578 core-seconds.

The table that these figures replace in the manual follows. Each row is three batches from the fresh seeds 9920000, 9920010 and 9920020, the same for commit 2cb483ae and for 0.7.0. A figure is the median of the three, with the worst in brackets. Counts are totals.
The checker of 2cb483ae judged both programs.

| switchgear | storm | controller | on time | time to restore, p50 | p90 | storms that miss a deadline | cases broken: "always"; deadlines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary relay | `faults` | 2cb483ae | 99.11% (98.66%) | 1.37 s (1.38 s) | 2.47 s (2.52 s) | 3 of 18 | 0; 69 |
| | | 0.7.0 | 82.95% (81.77%) | 1.72 s (2.24 s) | never | 18 of 18 | 0; 2,569 |
| ordinary relay | `whole` | 2cb483ae | 92.50% (91.25%) | 3.30 s (3.58 s) | 6.27 s (7.10 s) | 18 of 18 | 0; 244 |
| | | 0.7.0 | 79.45% (78.27%) | 4.62 s (4.88 s) | never | 18 of 18 | 645; 2,737 |
| ordinary relay | `dead`, fixed divisor | 2cb483ae | 80.73% (80.15%) | 1.37 s (1.40 s) | 2.83 s (3.95 s) | 16 of 18 | 0; 270 |
| | | 0.7.0 | 66.58% (65.94%) | 1.70 s (2.37 s) | never | 18 of 18 | 0; 2,394 |
| ordinary relay | `slow-boots`, fixed divisor | 2cb483ae | 40.63% (38.17%) | 1.84 s (1.91 s) | 3.00 s (3.10 s) | 11 of 18 | 0; 88 |
| | | 0.7.0 | 36.04% (31.92%) | 2.30 s (2.34 s) | never | 18 of 18 | 0; 1,478 |
| ideal | `faults` | 2cb483ae | 99.71% (99.30%) | 0.96 s (0.96 s) | 1.87 s (1.91 s) | 0 of 24 | 0; 0 |
| | | 0.7.0 | 99.68% (99.67%) | 0.95 s (0.95 s) | 1.81 s (1.82 s) | 0 of 24 | 0; 0 |
| ideal | `whole` | 2cb483ae | 95.46% (95.17%) | 2.65 s (2.75 s) | 5.23 s (5.55 s) | 11 of 24 | 0; 43 |
| | | 0.7.0 | 96.23% (96.06%) | 2.57 s (2.63 s) | 5.38 s (5.52 s) | 5 of 24 | 736; 19 |

## Processor time

These are core-seconds of user and system time for each batch, with simulation and checking together. The two commands of a batch ran side by side.

| rows | 2d61b9c9 | 0.7.0 |
| --- | --- | --- |
| Ideal switchgear, 32 storms | 911, 865, 777 | 896, 881, 785 |
| The ordinary relay, 12 storms | 537, 513, 484 | 557, 542, 506 |
| Both, as the machine's host counted | 1,450, 1,380, 1,262 | 1,452, 1,424, 1,291 |

The median of both together is 3% lower, which is inside 0.7.0's range, so we claim no change.

## The figures that these replace

These compare 0.7.0 with 0.6.0. Each row is three batches of `larkspur bench quick --runs 10`, from the fresh seeds 7410000, 7410010 and 7410020. Each program is judged by its own checker.
A figure is the median of the three, with the worst in brackets. Counts are totals.

| storm | controller | on time | time to restore, p50 | p90 | storms that miss a deadline | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- | --- |
| `faults` | 0.7.0 | 99.59% (99.47%) | 0.94 s | 1.63 s (1.73 s) | 1 of 30 | 0, 3 |
| | 0.6.0 | 99.55% (99.53%) | 0.94 s | 1.63 s (1.67 s) | 0 of 30 | 0, 0 |
| `whole` | 0.7.0 | 97.01% (96.63%) | 2.37 s | 4.77 s (4.99 s) | 2 of 30 | 0, 6 |
| | 0.6.0 | 97.33% (96.94%) | 2.39 s | 4.87 s (5.05 s) | 4 of 30 | 0, 34 |
| `mixed` | 0.7.0 | 93.91% (93.88%) | 2.12 s | 6.88 s (7.39 s) | 17 of 30 | 0, 72 |
| | 0.6.0 | 94.85% (93.95%) | 2.03 s | 6.57 s (6.76 s) | 16 of 30 | 0, 71 |

The two ran alternately on an idle machine. A batch of all three rows took 470 (485) core-seconds with 0.7.0, at commit 8566c5d0, and 401 (450) with 0.6.0.
