# Verdicts that stay open

These were traced in the simulator. No fix was built for any of them.

**A repair report in a freeze.** The record is reset before the freeze, and `cleared` is written 1 µs after waking, ahead of the first new reading. That reading blocks the section again.
A process can freeze between any last check and its write, so the run with a new fault and the run without are the same to it. The trace needs the time of the decision.
To date every word at a waking from before the freeze would also pass a controller that acts on a stale report, so the checker was left as it is.

**Generation and a dead sensor at the breaker.** The breaker can't tell how long the island lasted. A second fault just below it, late in the shot, would give nearly the same records, so its section stays a suspect.
`ask why` now [says so](bugs/fault-records/a-sensor-that-flickers-in-an-island-gets-a-healthy-section-located.md).

**A sensor that dies at a trip.** The breaker did hear the recloser call the section dark before its own current began. But the recloser may have reclosed since, with its word still on the way, and a verdict would then be wrong.
A fix needs a fresh answer that rules that out.

**A fall at a trip.** The folder's own case loses its count where `Interlock::record` drops that of a slow indicator. Five of the seeds that are filed with it were shrunk, and none has a recloser:
515 and 518 of `sensors`, and 896, 904 and 932 of `switchgear`. Each has a current of 6 ms or less at a slow indicator.
