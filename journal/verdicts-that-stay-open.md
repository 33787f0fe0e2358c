# Verdicts that stay open

These were traced in the simulator. No fix was built for any of them.

**Generation and a dead sensor at the breaker.** The breaker can't tell how long the island lasted. A second fault just below it, late in the shot, would give nearly the same records, so its section stays a suspect.
`ask why` now [says so](bugs/fault-records/a-sensor-that-flickers-in-an-island-gets-a-healthy-section-located.md).

**A sensor that dies at a trip.** The breaker did hear the recloser call the section dark before its own current began. But the recloser may have reclosed since, with its word still on the way, and a verdict would then be wrong.
A fix needs a fresh answer that rules that out.

**A fall at a trip.** The folder's own case loses its count where `Interlock::record` drops that of a slow indicator. Five of the seeds that are filed with it were shrunk, and none has a recloser:
515 and 518 of `sensors`, and 896, 904 and 932 of `switchgear`. Each has a current of 6 ms or less at a slow indicator.
