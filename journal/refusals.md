# Why a section is dark

## The problem

Two million seeds gave 22 dark sections a reason that did not hold, or none, apart from those about holds. In one more, a false
shortfall also made the restoration late. An operator acts on these answers, so each was traced to what the controller believed.

| cause | cases | mend |
| --- | --- | --- |
| The search kept only the nearest path to each cell, even one that lacked a phase | 3 | It carries the phases needed, and passes only switches that have them |
| A switch that restarted with a full disk has no record, and was taken to be in its normal position | 3 | A missing record on the way rules out `no_path` |
| Two islands echoed each other's reason. The cause changed every 200 ms, so it was never steady enough to tell | 3 | First hand outranks hearsay, and nearer hearsay outranks further. Steadiness goes by the reason |
| A member had heard of a repair, and the member that must clear it was silent | 3 | The section no longer counts as simply faulted, and the tie passes that on to other domains |
| A reason had passed, and no other followed | 1 | After 1.5 s with no cause, and 5.6 s into the outage, it is taken back |
| The view's limits fitted, and the room was booked for a dead controller on the way to the breaker | 1 | The silence is the reason |
| An unsure switch on the backup hid a real shortfall | 1 | A live cell is in the way only if it is marked or has a silent member |
| Another tie on the way had been denied for voltage, and offered fewer watts | 1 | The denial is looked up at the switch that is short |
| A setback from a stale view lasted 3 s after the view had caught up | 1 | It ends with the news |
| A census put the key off the plan's way, and the tie waited 4.5 s for it while others counted on its close | 3 | The tie drops its task |
| An ask was squeezed for a doomed one ahead of it, and its denial for voltage read as 1 W | 1 | It is asked again, as after any denial for voltage |
| A dead breaker's last record overstated its source's load | 1 | The backup's word beats the view at a source too |
| The room was booked for a frozen switch off the path | 1 | None: see below |

The last three mends are to restoration. There the reason was a fair account of a wait or a denial that should not have happened.

## Numbers

Seeds 14,000,000 to 14,059,999 break Refuse in no run. Five break another deadline, as they did before.

The on-time share, from `larkspur bench --no-rival --faults 300 --seed SEED`:

| storm | 424200, before | the reasons and the setback | all mends | 424300, before | the reasons | the reasons and the setback |
| --- | --- | --- | --- | --- | --- | --- |
| faults only | 98.67% | 98.67% | 98.67% | 99.03% | 99.03% | 99.03% |
| with reboots | 97.89% | 97.89% | 97.89% | 98.60% | 98.60% | 98.60% |
| with switching | 97.62% | 97.62% | 97.63% | 97.11% | 97.00% | 97.00% |
| whole storm | 95.50% | 95.47% | 96.27% | 95.72% | 95.73% | 95.73% |
| 800 ms link | 96.52% | 96.72% | 96.72% | 98.02% | 98.03% | 98.03% |
| 2% dead | 90.58% | 90.58% | 90.58% | 92.92% | 92.92% | 92.92% |

The fall of 0.11 points is load that a hold was in the way of for part of the time. Reasons travel in records and words, so changing
them shifts the timing of every later datagram. That is the likely cause, but it was not traced.

## Options not taken

| option | why not |
| --- | --- |
| Offer what the backup has, and not one watt less than was tried | If the view never shows why the island is larger, the same plan would be made for good. The offer stays, and a shortfall under 1 kW is put to the operator without a figure. |
| Give every squeezed denial as `low_voltage` | The voltage is asked for to keep losses within a rating, so where the booking is real it is capacity that is short. |
| Let a setback remember an earlier denial for voltage | It is dropped when the room is first heard, which came between the two denials. |
| Name the silent controller wherever it is on the backup's tree | `unreachable` holds only for a section on or beside the way. |
| A new cause, "kept for a silent controller" | A neighbour that runs the released build could not read it. |

## Wrong guesses

- **That false reasons were common, and hidden because one true reason in an outage is enough.** A trial checker that judged only the
  last reason failed 1 run in 10,000 before the mends and 7 in 60,000 after. In each of those seven the cause had just changed, or a
  close was landing. It was no better at finding faults.
- **That the full-disk cases were stale records.** There was no record at all.
- **That the hearsay cases were wrong verdicts.** The verdict was right half of the time, and was never told.

## What is left

In seed 7556126 a switch off the path freezes while it still has the whole feeder booked, and the same sections are then asked for
through a tie. They count twice, and the ask is denied for voltage. The refusal repeats that, though the real voltage would do. The checker
counts each section once, and finds the reserve short only of capacity. The true cause is the silence, for which it takes no reason.
