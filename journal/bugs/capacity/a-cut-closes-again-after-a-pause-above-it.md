# A cut closes again after a pause above it

**Found by** random stories of overloads, in the simulator. A controller froze for 3 s just as a cut below it gave load up. When it woke the cut closed again, and the tie carried 500 kW on a rating of 450. 0.6.0 does so too.

**Cause.** The cut petitioned while its holder was silent, so its load was back in the ledger without flowing, and [hid as much load above the plan](a-petition-hides-load-above-its-plan.md).
Only the holder that heard the petition allowed for that. Here the excess lay above that holder, which found nothing hidden, and relayed an ask that seemed to add no load.

**Fix.** A relayed ask counts what was petitioned for among what it adds. A holder takes an ask for no more than is on loan already as a relayed petition, and works out what that hides (`Case::petitioned_watts`).

**Wrong guess.** Having the forecast count idle load as unexplained changed nothing. An ask is judged before the forecast has heard the word that came with it.

**Test.** `crates/verify/regressions/a-cut-closes-again-after-a-pause-above-it`. Of 60 network seeds all broke Capacity, and now none does.

**Cost.** None seen. Of 2,400 stories 5 broke Capacity and now 2 do, and no other verdict changed. Those two also hunt above a sluggish switch.

**Not tried.** A relayed petition goes unrecognized if the ask is for more than the ledger shows, or is a second try. So it may still hide load where two switches above it each carry some excess.
