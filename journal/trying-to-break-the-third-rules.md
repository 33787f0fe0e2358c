# Trying to break the third rules

A tester who wrote none of them had half an hour against the new rules for [held line](held-line.md), [verdicts](what-locates-a-fault.md) and [relief](lateness-and-silence.md). The tester is a model, and every label here is model-labelled.

**Holds and verdicts gave no wrong move. Relief did, where two ties share a backup.**

About 5,200 generated stories ran in `sim` on grids of two or three feeders, half or more of each kind behind the ordinary relay (`skew_ms` 100, `stamp_ms` 35).
Each that broke a promise was played again on the last landing, 99f3af49, with that landing's checker. Nothing ran on real processes, and no datagram was lost.

| stories | runs | "always" promises broken |
| --- | --- | --- |
| One fault, lost source or order | 429 | None |
| An outage that ends, and then another | 429 | None |
| A hold that is set and ended during an outage | 481 | None |
| Up to five opens and closes in held line, with restarts | 429 | None |
| The same with generation and dead voltage sensors | 429 | None |
| One to three faults, with failed sensors, restarts and handles | 428 | None |
| A nearer fault takes the current in an island | 481 | None |
| One fault, and a tight rating in kVA or amperes, with capacitors and regulators | 482 | None |
| Two ties under one backup, with overdue closes and another trouble | 908 | Capacity in 1, Ride-through in 1, True answers in about 17 |
| Two ties under one backup, and load above its plan, for 40 or 75 s | 685 | No hunting in 6 |

## What was found

The counts are of 20 network seeds.

| finding | now | landing |
| --- | --- | --- |
| Relief in amperes hunts between two ties | 15 | 0 |
| Two ties hunt under a source's capacity | 15 | 14 |
| A restart after relief lets a close pass a rating | 9 | 6 |
| A blink leaves the backup's own load dark | 20 | 20 |
| Relief in kVA sheds load that fits | 20 | 0 |
| A `release` is refused if the source failed as its switch opened ([since mended](held-line.md#a-release-in-doubt)) | 10 | 0 |
| [A sensor's blink in an island leaves a fault unisolated](../known-issues/core/a-sensors-blink-in-an-island-leaves-a-fault-unisolated/about.txt) | 20 | 0 |
| Failed sensors are named in place of a hold (since fixed) | 20 | 0 |
| The checker judges a blink's cut by Ride-through | 20 | 20 |
| [The checker takes relief for an order's doing](../known-issues/harness/relief-after-a-refused-close-breaks-true-answers/about.txt) | 20 | 0 |

The landing relieved nothing in amperes or kVA, so its zeros on those rows mean that it moved nothing, overloaded or not.

Of the 429 single events, 12 left healthy line dark that the landing restored. All had generation and the ordinary relay. The two that were read are [the stated cost](../known-issues/core/a-section-that-may-hide-a-takeover-stays-dark/about.txt) of the rule for exits.

## What was not traced

Several hundred stories with two or more faults, or with given-up load, missed Locate, Restore or Refuse. About 40 were read, and but for those above they look like known kinds.
A feed by hand beside a dead controller was not played, since `sim` has no close at a panel.
