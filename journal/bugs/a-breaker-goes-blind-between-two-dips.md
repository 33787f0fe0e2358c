# A sensor's silence disproves its own fault

**Found by** the swarm. A breaker's fault sensor failed under fault current, and the breaker's own opening then ended that current before any trip. It closed onto the fault.

**Cause.** "No current flowed here at the end" is word of healthy voltage, which ends older records. It rested on the one sensor that had failed. There were four ways.

| the silence | now |
| --- | --- |
| Began less than a shot before the switch's own opening | It proves nothing, since no trip could yet have shown it wrong |
| Was a reported failure, which ended before the word was given | The recorder keeps that a known current may have lasted |
| Was a blink in the middle of a shot | A trip takes 65 ms of current, so no quiet is believed within that |
| Came before a pickup of an earlier live spell | Any new current ends it |

**Wrong guess.** The first rule also covered a lost source. Faults that had been repaired just before one were then located: in 10,000 `sensors` runs, Ride-through
broke 15 times for 6, and Restore 42 for 10. That case is left to the one close that a wrong flag allows.

**Tests.** The regressions of this name, `a-breaker-opens-while-known-to-be-blind`, `a-blink-of-blindness-is-no-healthy-voltage` and `quiet-of-an-earlier-spell-clears-a-fault`.

**Cost.** A fault that goes by itself within 140 ms before its own switch opens is located.
