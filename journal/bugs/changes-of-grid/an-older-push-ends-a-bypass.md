# An older push ends a bypass

**Found by** a tester of the controllers under load. A bypassed controller woke and was told of its bypass. It opened its switch 8 s later, on a feeder that was on advise only. 0.6.0 does so too.

**Cause.** It had frozen before an earlier change of the grid, whose slice reached it when it woke. It took that slice in place, and any slice that was taken wiped out the notice, even one from before the bypass.

**Fix.** It keeps the notice's revision, and is out of service on every older slice. An `unbypass` always has a later revision.

**Left.** If such an older slice needs a new incarnation, that one can act for the round trip until it is told again. The note on its disk names the revision that it ran, not the notice's.

**Test.** The regression `a-bypassed-controller-takes-an-older-push`. **Cost.** None.
