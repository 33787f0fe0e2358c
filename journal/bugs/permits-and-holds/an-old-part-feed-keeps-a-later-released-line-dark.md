# An old part feed kept a later released line dark

**Found by** a tester of the roll call round the line, on real processes. An operator fed part of a held line, and then the rest. In a later hold, a switch of that line restarted or died, and the release restored nothing.

**Cause.** A regression. That call needs to know that the last outage was part fed, and kept the mark for the present one to say so. A restart in the next outage took it for news, and every call waited for that switch.

**Fix.** The last outage has a mark of its own, which counts only on live line, and only for a call round.

**Tests.** The regressions `an-old-part-feed-is-not-recalled-in-a-later-outage` and `an-old-part-feed-needs-no-answer-in-a-later-outage`.

**Cost.** A spare bit for each side in the driver's word of marks, and a flag in a roll call's message.
