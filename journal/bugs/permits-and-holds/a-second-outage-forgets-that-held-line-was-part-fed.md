# A second outage forgot that held line was part fed

**Found by** a tester of the controller's newest changes. An operator fed part of a held line while a controller on it was down, and closed the breaker. The source was then lost for a moment, and the controllers fed a released spur.

**Cause.** The spur's call round the line was answered after the second outage, and the members spoke only of their last.

**Fix.** An open switch remembers that part of some outage was fed, until it closes. It says so in its status, and a call round brings that word back. The caller heeds it only if its supply has come back and gone again since its own interruption.

**A failed attempt.** The caller gave up its leave after any second outage, with no word from anyone. A recloser's second shot then left line to an operator: three regressions failed, and ten more of 1,000 seeds of `solar`.

**Test.** The regression `a-second-outage-forgets-that-held-line-was-part-fed` failed on 20 seeds of 20 before, and on none now. So did `a-restart-in-a-second-outage-skips-the-call-round`, in which the caller restarts and must still call round.

**Cost.** A spare bit for each side in the driver's word of marks, and a finding in a roll call's message. The word has no date, so a switch that has stood open since an older part feed can leave such a spur to an operator.

**Left.** A close that gave warning and was then refused counts as a part feed, as it already did with one outage. A call round crosses only the switches that its last outage reached. If the second outage began further down the line, the word may not come back.
