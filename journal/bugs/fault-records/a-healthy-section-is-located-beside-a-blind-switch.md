# A healthy section is located beside a blind switch

**Found by** the swarm, in seed 830003291 of `sensors`. A blind switch's opening cut a fault current short, and the source went 4 ms later. The breaker located its own healthy section.

**Cause.** The recorder raised a doubt if the supply went while the contacts were closed, or over a poll after they had opened. Between those it raised none, though the breaker's polls showed the current lasting until the outage.

**Fix.** A blind switch that loses all voltage, before its supply has stood for long enough since its opening to end a record, doubts both its sides.

**Wrong guess.** Doubting only that a current left the supply ended the verdict, but a tie then closed onto the fault.

**Test.** `a_supply_that_goes_just_after_a_blind_switch_has_cut_a_current_leaves_both_sections_in_doubt`, in `crates/verify/tests/faults/blind.rs`.

**Cost.** A supply that is lost within 200 ms of a blind switch's opening now leaves the section beyond in doubt too. Where both sections stay dark, the checker counts the healthy one against Restore and Refuse.
