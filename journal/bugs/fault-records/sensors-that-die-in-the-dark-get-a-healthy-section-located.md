# Sensors that die in the dark get a healthy section located

**Found by** a tester of the interlock. L's fault sensor had reported its failure, and both its voltage sensors died in an outage. The breaker closed onto a fault beyond L, and located its own healthy section.

**Cause.** L counted no live spell, and so had no doubt. A closed switch that the members have left behind lines its count up afresh if it has no record, since it has nothing to misdate. But a blind switch's lack of a doubt is itself a claim about the spell that it missed.

**Fix.** A blind switch that is left behind has lost its count, as one with a record has. It then has no voltage sensor, and the existing rule doubts both its sides. That holds if its fault sensor was failed at any time in the outage.
After a restart it reports nothing while a member's tally tells of a spell that it missed.

**Wrong guess.** Three earlier tries raised the doubt in `was_unwatched`. They failed because L's count had been lined up again, or L had opened, by then.

**Test.** `a_blind_switch_whose_voltage_sensors_die_in_the_dark_leaves_both_its_sections_in_doubt`, in `crates/verify/tests/faults/blind.rs`.

**Cost.** Both sections wait for a repair report.

**Left.** Random variations of the case gave 48 wrong verdicts in 150 before, and 2 in 400 after. Both need a restart as well. [The rule for verdicts](../../what-locates-a-fault.md) has since made such a section only a suspect.
