# Room that is kept for an open spur hides it from others

**Still open**, with close-asks-three-times and safe-close-refused-for-kept-room, which have the same cause.

**Found.** By the study of untuned storms, in the simulator.

**Cause.** A switch that a person opens keeps its allowance for a second, and nothing can call it back.

**What was tried.** A switch whose room was wanted, and mostly booked but not flowing, told the switches below it to keep
nothing. An operator's ask that fitted the flow waited 600 ms for that. The three cases went from failing on 59 of 60 network
seeds to 1. But more ordinary storms missed a deadline, so it was not kept. These are the same 30 cut-down storms with
switching, from seed 9200:

| version | storms with a miss | on time |
| --- | --- | --- |
| 0.4.0 | 6 | 97.92% |
| No recall | 5 | 97.86% |
| Recall where more is unused than spare | 13 | 97.89% |
| Only where ten times more is | 8 | 97.73% |
| The same, and no wait ahead of a plan's ask | 9 | 97.75% |

The last two differences are within the noise of 30 storms, but all lean one way. The likely reason, which was not traced, is
that a section which is short for good keeps the recall standing, so that every close on its feeder goes to the source. A recall
that names the watts that are lacking, and is made only if the kept room would cover them, was not built.
