# Results of 0.4.0 in full

0.4.0 is e013012, before three small mends to the interlock. 085fa4e is an earlier build of it, 0.3.0 is 349ebec and the first version is f4ea420. [The manual](../docs/what-holds.md#performance) has the method. No seed here was used for tuning, except that five `reclosing` storms were traced after 085fa4e.

## Storms

`larkspur bench quick --rows ROW --seed 910000 --runs N`, with `--program` for the older versions. The slowest row has fewer storms.
Blinks, drops and datagrams are means for a storm. Closes onto faults are totals, and include those that the checker excuses.

| row | storms | version | on time | faults timed | p50 | p99 | net p99 | kW blinked: interrupted, untouched | kW dropped | closes onto faults | datagrams | cases broken: always, deadlines | storms with one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| faults | 135 | 0.4.0 | 99.54% | 4974 | 0.96 s | 4.35 s | 3.51 s | 512, 0 | 5 | 247 | 187422 | 0, 1 | 1 |
| faults | 135 | 085fa4e | 99.51% | 4970 | 0.96 s | 4.38 s | 3.39 s | 507, 0 | 0 | 244 | 192345 | 0, 6 | 1 |
| faults | 135 | 0.3.0 | 99.28% | 4971 | 0.97 s | 3.35 s | 2.86 s | 0, 0 | 0 | 241 | 219196 | 0, 5803 | 135 |
| faults | 135 | first | 99.15% | 4950 | 1.01 s | 4.43 s | 3.82 s | 0, 0 | 0 | 254 | 239490 | 0, 5992 | 135 |
| faults | 135 | textbook | 97.85% | 4919 | 1.32 s | 5.36 s | 4.38 s | 0, 0 | 0 | 324 | 203183 | 0, 1367 | not counted |
| reboots | 135 | 0.4.0 | 98.87% | 4909 | 1.88 s | 6.32 s | 5.33 s | 893, 0 | 35 | 352 | 281939 | 0, 93 | 5 |
| reboots | 135 | 085fa4e | 98.89% | 4907 | 1.89 s | 6.46 s | 5.63 s | 898, 0 | 52 | 350 | 287347 | 0, 92 | 3 |
| reboots | 135 | 0.3.0 | 98.47% | 4892 | 2.09 s | 5.68 s | 4.72 s | 166, 0 | 35 | 352 | 281745 | 0, 4141 | 134 |
| reboots | 135 | first | 94.68% | 4903 | 2.50 s | 8.12 s | 6.97 s | 3242, 0 | 174 | 363 | 464328 | 0, 6293 | 135 |
| switching | 135 | 0.4.0 | 97.49% | 4964 | 1.35 s | 9.80 s | 9.46 s | 643, 0 | 57 | 442 | 743558 | 0, 85 | 27 |
| switching | 135 | 085fa4e | 97.54% | 4967 | 1.37 s | 10.48 s | 10.01 s | 572, 0 | 26 | 442 | 749838 | 0, 301 | 40 |
| whole | 135 | 0.4.0 | 96.12% | 4930 | 2.47 s | 9.79 s | 9.27 s | 783, 0 | 30 | 522 | 829567 | 0, 54 | 10 |
| whole | 135 | 085fa4e | 96.06% | 4935 | 2.48 s | 10.27 s | 9.53 s | 697, 0 | 52 | 520 | 837174 | 0, 252 | 28 |
| whole | 135 | 0.3.0 | 96.94% | 4887 | 2.52 s | 10.11 s | 9.48 s | 678, 0 | 36 | 555 | 1263313 | 39, 205803 | 135 |
| whole | 135 | first | 92.90% | 4866 | 2.99 s | never | never | 3376, 0 | 184 | 576 | 1778912 | 92, 34261 | 135 |
| gusts | 135 | 0.4.0 | 97.31% | 12422 | 1.10 s | 5.62 s | 5.06 s | 7244, 0 | 13 | 184 | 621269 | 0, 35 | 13 |
| gusts | 135 | 085fa4e | 97.22% | 12418 | 1.10 s | 5.95 s | 5.36 s | 7084, 0 | 41 | 189 | 654312 | 0, 80 | 22 |
| gusts | 135 | 0.3.0 | 95.28% | 12381 | 1.08 s | 4.28 s | 3.62 s | 0, 0 | 0 | 174 | 679844 | 0, 28732 | 135 |
| gusts | 135 | first | 94.89% | 12383 | 1.16 s | 6.21 s | 5.30 s | 10, 0 | 3 | 176 | 717110 | 0, 30525 | 135 |
| gusts-limited | 32 | 0.4.0 | 94.53% | 2878 | 1.17 s | never | never | 3743, 0 | 1 | 8 | 791894 | 0, 287 | 17 |
| gusts-limited | 32 | 085fa4e | 94.75% | 2883 | 1.18 s | never | never | 3599, 0 | 11 | 7 | 838208 | 0, 348 | 26 |
| gusts-struck | 135 | 0.4.0 | 97.51% | 12425 | 1.10 s | 6.08 s | 5.31 s | 5672, 0 | 11 | 169 | 578149 | 0, 78 | 16 |
| gusts-struck | 135 | 085fa4e | 97.45% | 12424 | 1.10 s | 6.16 s | 5.46 s | 5550, 1 | 8 | 166 | 606366 | 0, 132 | 21 |
| slow-link | 135 | 0.4.0 | 98.13% | 4886 | 1.80 s | 7.57 s | 6.37 s | 746, 0 | 74 | 368 | 230494 | 0, 47 | 6 |
| slow-link | 135 | 085fa4e | 97.95% | 4886 | 1.80 s | 7.66 s | 6.47 s | 724, 0 | 58 | 363 | 235683 | 0, 49 | 6 |
| slow-link | 135 | 0.3.0 | 97.61% | 4874 | 2.31 s | 6.96 s | 5.84 s | 15, 0 | 40 | 367 | 255707 | 0, 3615 | 132 |
| dead | 135 | 0.4.0 | 91.17% | 4745 | 0.97 s | 4.70 s | 3.97 s | 385, 0 | 0 | 235 | 210674 | 0, 1 | 1 |
| dead | 135 | 085fa4e | 91.15% | 4743 | 0.97 s | 4.74 s | 4.03 s | 416, 0 | 0 | 233 | 215181 | 0, 1 | 1 |
| dead | 135 | 0.3.0 | 90.99% | 4817 | 0.99 s | 4.35 s | 3.88 s | 9, 0 | 0 | 237 | 241933 | 0, 4813 | 135 |
| dead | 135 | first | 90.92% | 4818 | 1.02 s | 4.77 s | 3.87 s | 12, 0 | 0 | 238 | 256772 | 0, 4348 | 133 |
| dead-reach-2 | 135 | 0.4.0 | 92.13% | 4789 | 0.98 s | 4.57 s | 4.03 s | 395, 0 | 0 | 236 | 234999 | 0, 0 | 0 |
| dead-reach-2 | 135 | 085fa4e | 92.11% | 4790 | 0.98 s | 4.62 s | 3.98 s | 389, 0 | 2 | 239 | 240584 | 0, 53 | 2 |
| slow-radio | 135 | 0.4.0 | 89.79% | 4900 | 3.43 s | 17.55 s | 17.55 s | 967, 0 | 51 | 590 | 652515 | 0, 27 | 8 |
| slow-radio | 135 | 085fa4e | 89.21% | 4876 | 3.50 s | never | never | 1078, 0 | 74 | 584 | 655502 | 0, 29 | 9 |
| slow-radio | 135 | 0.3.0 | 79.38% | 4779 | 4.65 s | never | never | 492, 0 | 422 | 655 | 879958 | 78, 210950 | 135 |
| reclosing | 135 | 0.4.0 | 96.61% | 1575 | 2.26 s | 8.74 s | 8.39 s | 223, 5 | 5 | 269 | 834632 | 1, 88 | 12 |
| reclosing | 135 | 085fa4e | 96.50% | 1569 | 2.25 s | 8.88 s | 8.60 s | 210, 5 | 27 | 272 | 836808 | 6, 182 | 23 |
| blind-1 | 135 | 0.4.0 | 99.49% | 1633 | 0.92 s | 4.86 s | 3.68 s | 51, 0 | 2 | 101 | 212216 | 0, 1 | 1 |
| blind-1 | 135 | 085fa4e | 99.47% | 1628 | 0.91 s | 4.96 s | 3.75 s | 127, 0 | 1 | 104 | 213799 | 0, 3 | 2 |
| blind-5 | 135 | 0.4.0 | 98.50% | 1632 | 0.94 s | 5.12 s | 4.01 s | 86, 0 | 3 | 133 | 215045 | 0, 6 | 1 |
| blind-5 | 135 | 085fa4e | 98.48% | 1627 | 0.92 s | 5.09 s | 4.13 s | 160, 0 | 1 | 136 | 216692 | 0, 2 | 1 |

The one "always" case is No close onto a fault, in `reclosing` 910122: [a sensor is blind and not known to be](sensors.md).

From 085fa4e to e013012 the whole storm's broken cases fell by four fifths, and its share stayed where it was. On the seeds used for tuning that share had
risen by 0.5 to 0.9 points, so the rise was mostly chance or tuning.

Two sets of seeds differ by a few tenths of a point, and so do two builds. On these seeds d89ddff gave 96.26% in `whole`, though it differs from 085fa4e only by a longer wait on very deep
feeders and a few bytes of a status, which redraw the network. From seed 900000, 17dc9ea gave 96.33% and 0.3.0 gave 97.16%; 55 of 17dc9ea's 135 storms broke a promise.

## The swarm

A set has a million seeds of `all` unless it says otherwise. A cell has the runs that broke an "always" promise, gave a false reason, and only missed a deadline.

| commit | first seed | `all` | `holds`, 300,000 | `switchgear` |
| --- | --- | --- | --- | --- |
| 17dc9ea | 50,000,000 | 72, 306, 230 of 975,000 | 13, 104, 82 | 10, 42, 88 of 25,000 |
| d89ddff | 60,000,000 | 18, 134, 122 | 2, 42, 25 | 11, 63, 21 of 50,000 |
| 085fa4e | 70,000,000 | 28, 134, 131 | 2, 61, 34 | 20, 60, 27 of 50,000 |
| cc03aca | 80,000,000 | 10, 59, 50 of 400,000 | | |
| e013012 | 110,000,000 | 18, 165, 152 | 4, 52, 39 | 11, 52, 33 of 50,000 |

Part of the fall from 17dc9ea is the checker's: it was corrected in about nine places, each time towards leniency, and [lists its readings](../docs/developers/checker.md).
Two batches of 17dc9ea never finished, probably because they were shrinking a failure. With `--unshrunk` every batch did.

d89ddff's one break of Holds is `all` 60656265. A controller acted on a `release` and was killed before it answered, and restoration then closed that switch. 10700df mends it.

From 085fa4e to e013012, in `all`, closes onto a known fault went from 5 to 0 and wrong answers from 17 to 3. But wrong verdicts went from 6 to 13, which may be the price
of remembering more flags, and false reasons rose by a quarter. 085fa4e's own runs are listed in this file at dcf6923, and their mends in
[sensors](sensors.md), [orders](orders.md) and [measured load](measured-load.md).

These are the runs of e013012 that broke an "always" promise. The overload in `holds` [is mended](detours.md#loans). The others have not been traced, so some may be the checker's mistakes. To replay one, give `--profile`, `--from SEED` and `--seeds 1`.

| profile | seed | promise | the checker's sentence |
| --- | --- | --- | --- |
| all | 110947184 | Right verdicts | At 8836.0 ms: "B2" located a fault in "c2", which is healthy. |
| all | 110257318 | Right verdicts | At 2188.1 ms: "W7" located a fault in "c7", which is healthy. |
| all | 110378488 | Right verdicts | At 1766.1 ms: "W10" located a fault in "c10", which is healthy. |
| all | 110156647 | Right verdicts | At 3294.7 ms: "W7" located a fault in "c7", which is healthy. |
| all | 110877085 | Right verdicts | At 2085.2 ms: "W3" located a fault in "c3", which is healthy. |
| all | 110380451 | Right verdicts | At 478.8 ms: "W3" located a fault in "c3", which is healthy. |
| all | 110653731 | Right verdicts | At 1126.0 ms: "W5" located a fault in "c5", which is healthy. |
| all | 110136417 | Right verdicts | At 1515.0 ms: "W4" located a fault in "c4", which is healthy. |
| all | 110208904 | Right verdicts | At 951.9 ms: "W8" located a fault in "c8", which is healthy. |
| all | 110123377 | Right verdicts | At 2231.3 ms: "W15" located a fault in "c15", which is healthy. |
| all | 110103971 | Right verdicts | At 1824.0 ms: "W8" located a fault in "c8", which is healthy. |
| all | 110219909 | Right verdicts | At 5218.2 ms: "W7" located a fault in "c7", which is healthy. |
| all | 110654483 | Right verdicts | At 6160.9 ms: "W5" located a fault in "c5", which is healthy. |
| all | 110901777 | Ride-through | At 2325.0 ms: "B1" was commanded beside "c1" before the loss of its source had lasted the ride-through. It went dark at 0 ms, when "S1" went off. |
| all | 110987610 | Ride-through | At 1925.6 ms: "W13" was commanded beside "c13" before the loss of its source had lasted the ride-through. It went dark at 1136 ms, when "S1" went off. |
| all | 110996887 | True answers | At 6303.0 ms: The request to "B2" at 298 ms (close) found "c2" live, and 5 s after its refusal that is dark. It went dark at 303 ms, when "B2" opened. |
| all | 110774875 | True answers | At 583.1 ms: The request to "B1" at 157 ms (close) was served, but the switchgear shows otherwise: "B1" is open. |
| all | 110143648 | True answers | At 8510.6 ms: The request to "B1" at 8511 ms (normalize) was served, but the switchgear shows otherwise: "B1" is open. |
| holds | 110139396 | Right verdicts | At 1709.0 ms: "B1" located a fault in "c1", which is healthy. |
| holds | 110047388 | Right verdicts | At 3292.5 ms: "W5" located a fault in "c5", which is healthy. |
| holds | 110261434 | Right verdicts | At 4111.6 ms: "W3" located a fault in "c3", which is healthy. |
| holds | 110045086 | Capacity | At 20905.2 ms: After "W21" closed, "B2" carries 4800.0 kW, above its rating of 4700.0 kW. |
| switchgear | 110008436 | No close onto a fault | At 1370.3 ms: The close of "B2" energized "c16", which is located as faulted. |
| switchgear | 110048192 | No close onto a fault | At 2176.8 ms: The close of "B1" energized "c22", which is located as faulted. |
| switchgear | 110030270 | Right verdicts | At 3806.0 ms: "W8" located a fault in "c8", which is healthy. |
| switchgear | 110033633 | Right verdicts | At 9248.2 ms: "B1" located a fault in "c1", which is healthy. |
| switchgear | 110033818 | Right verdicts | At 389.6 ms: "W3" located a fault in "c3", which is healthy. |
| switchgear | 110029121 | Right verdicts | At 3235.2 ms: "W6" located a fault in "c6", which is healthy. |
| switchgear | 110041986 | Right verdicts | At 3766.9 ms: "W7" located a fault in "c7", which is healthy. |
| switchgear | 110011096 | Right verdicts | At 2332.2 ms: "W4" located a fault in "c4", which is healthy. |
| switchgear | 110022666 | Capacity | At 6571.0 ms: After "W6" closed, "B1" carries 1119.4 kW, above its rating of 502.0 kW, counting the flows that had stood for 5 s. |
| switchgear | 110026909 | Ride-through | At 4186.7 ms: "T2" was commanded beside "c12" after a loss of supply that was too short to act on. It went dark at 82 ms, when "B5" tripped. |
| switchgear | 110041987 | True answers | At 39955.1 ms: The request to "B1" at 31619 ms (normalize) found "c23" live, and 5 s after its refusal that is dark. It went dark at 32498 ms, when "T6" opened. |
| switchgear | 110002950 | Harness | At 13107.3 ms: "T5" tripped, and was not the device nearest a fault. |
