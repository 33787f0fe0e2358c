# The bench audit's relays broke their own limits on a busy machine

Found by the bench audit. One run lacked a shot in `events`. Another had a hold that nobody had set, and controllers that exited.

**Cause.** The relays' process was held up. By the recorded stalls, its auxiliary contacts came 150 to 200 ms after the trips, where the manual allows 100 ms, so the driver held the switch. Later, two stalls of 0.4 s outlasted the drivers' timeout, while the judge allowed a recovery only after one of 0.9 s.

**Fix.** The contacts are dated 40 ms after the move, and logged before any answer. After a stall of the relays, only a switch whose driver said that it lost its relay has time to recover.

**Test.** Two doctored records of "No crash". The second record, judged again, has no finding for an exit. No test forces a stall at a trip.

**Cost.** None. A real relay whose contacts are that late still gets a hold, and may lose a shot from the log.
