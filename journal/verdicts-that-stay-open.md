# Verdicts that stay open

These were traced in the simulator. No fix has landed for any of them.

**Generation and a dead sensor at the breaker.** The breaker can't tell how long the island lasted. A second fault just below it, late in the shot, would give nearly the same records, so its section stays a suspect.
`ask why` now [says so](bugs/fault-records/a-sensor-that-flickers-in-an-island-gets-a-healthy-section-located.md).

**A sensor that dies at a trip.** The breaker did hear the recloser call the section dark before its own current began. But the recloser may have reclosed since, with its word still on the way, and a verdict would then be wrong.
A fix needs a fresh answer that rules that out.

**A fall at a trip.** The folder's own case loses its count where `Interlock::record` drops that of a slow indicator. Five of the seeds that are filed with it were shrunk, and none has a recloser:
515 and 518 of `sensors`, and 896, 904 and 932 of `switchgear`. Each has a current of 6 ms or less at a slow indicator.

**A restart that hides a shot from a blind switch.** With both its voltage sensors dead, nearly every restart of it or of the breaker within 0.7 s of the trip gave the wrong verdict. Two fixes were built and left out.
Holding its report back while a member is ahead changed nothing, since the switch then opens, and an open switch raises no doubt.
Latching a doubt at once, and voiding the earlier reset of its record, mended the folder's case and about half of its variations.
But the switch then opens before its sensors are judged. Where the one on its supply has reported its failure, that side's count catches up at the opening, which ends the doubt. That gave the wrong verdict with no restart at all.
A fix must carry the doubt over that step, and still would not cover a spell that passes while the switch's own controller is down.
