# A restart ended the wait for an unblocked breaker

**Found by** a tester of the drivers, on real processes. A controller restarted in the dead time of [a breaker that had refused its block](a-refused-block-lets-a-switch-part-under-a-reclose.md), and the switches below opened before the lockout.

**Cause.** A controller that had just started said that no reclose was to come. It also took its own outage for final at its first step, before it had heard anyone.

**Fix.** The word has a third value, unknown, which leaves the last one standing. A closed switch hands the word on before it has its key. One that starts in the dark waits for its neighbours' word, and a word that comes later begins the wait again.

**What failed.** Only taking the judgement back when the word came. That passed the tester's case, but a spur's switch needs nobody's report, and had opened by then. Waiting only until it had its key failed too, since it has that at once.

**Test.** `no_restart_ends_the_wait_for_a_breaker_that_refused_its_block` on the bench.

**Cost.** A closed switch whose controller starts in the dark, with a neighbour missing, takes the outage for final up to 2 s later. If it can't hear from above in that time, it knows of no reclose to wait for. The status is no longer than before.

**Taken out, and put back.** The storm on case533 missed deadlines on one network seed with this fix, and it was reverted. On later code that storm passes on 24 seeds of 24, with the fix or without. The one on case136 breaks Refuse on 4 of 24 either way, though not on the same four.
