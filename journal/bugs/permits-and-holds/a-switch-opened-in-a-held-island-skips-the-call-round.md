# A switch that was opened in a held island skipped the call round

**Found by** a tester of the controller's newest changes. A breaker was opened at its panel, and a branch's switch while solar held the feeder up. An operator fed another branch past a frozen controller, and a `release` then let the controllers feed the first.

**Cause.** The switch's opening had ended the voltage beyond it, so it took itself for the head of the outage, and made no call round the line.

**Fix.** Where there is generation, an open switch counts itself inside the outage if its supply side has broken since it opened, unless it saw that side stand for 2.5 s first. It saves that sight with its marks, so a restart or a freeze errs towards the call.

**Test.** The regression `a-switch-opened-in-a-held-island-skips-the-call-round` failed on 20 seeds of 20 before, and on none now. `a-restart-after-a-held-island-skips-the-call-round` failed with the first try, which needed the driver to know which side was fed.

**Cost.** A spare bit for each side in the driver's word of marks. If the supply is lost within 2.5 s of an `open`, its `release` needs answers from the other branches, and waits for a silent controller there.

**Left.** A close that gave warning and was then refused counts as a part feed, as it already did with no island. A switch that is opened in the island and closed again passes no call round. Nor does a switch know of the fall if both its sides had generation, and its controller restarted after the supply came back.
