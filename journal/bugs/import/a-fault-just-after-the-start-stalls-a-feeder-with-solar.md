# A fault just after the start stalled a feeder with solar

**Found by** a tester of the import and the study, in 8 of 53 runs on real processes. The feeder had solar and a tie to itself. A fault struck just as its new controllers were ready. It was isolated, and the breaker never closed.

**Cause.** A tie with no marks bars both its sides. After a census those bars stand even on live line, which may be an island. On a loop each stopped the question that was to end the other.
So the tie had to see voltage for 2.5 s, and was ready a little sooner. An outage in between left both bars for good.

**Fix.** A holder that conducts and sees voltage passes a barred question on, and takes only a source's answer to it. That shows that the line is no island. The tie has its leave as soon as one between two feeders does.

**Not taken.** Putting off `ready` would only have hidden it.

**Test.** The regression `a-new-tie-on-a-loop-with-solar-gets-leave`. The tester's script stalled in none of 36 runs.

**Cost.** None known. An outage in the moment between such a tie's very first reading and that answer should still leave the line to an operator, since the tie has no record of what it fed. That has not been played.
