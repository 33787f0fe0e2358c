# Closes in a row were refused, or never answered

**Found by** a tester of storms, as `closes-in-a-row-are-refused-or-never-answered`. Operators open and close four switches at the end of a feeder of 24 sections. Nothing is faulted or down.
A `close` then had no answer in 5 s, or was refused because "a person may have" darkened its line. It showed in 51 of 100 simulated runs and 5 of 8 on real processes. 0.7.0 has none.

**Cause.** There were three. Each needs a switch that is left to an operator, as any is whose supply comes back in held line.

| cause | fix | runs that still fail, of 100 |
| --- | --- | --- |
| A closed switch dated its bar from a close in the dark, so a close above that had been asked just before seemed older | A join's date counts only once the switch opens again | 35 |
| Its call followed the normal layout to the source, after the ask had been there | It needs no answer from beyond line that fed it and stayed live | 8 |
| A barred ask was withdrawn while the close above travelled, and went to the source again | It is relayed, and only its grant waits | 1 |

**Cost.** One more field in each answer. The first form of the second fix [broke Holds](a-call-stops-at-line-that-never-fed-it.md). A close in a row still takes 1.05 s at the median, against 0.61 s in 0.7.0.

**Tests.** `closes-in-a-row-*` in `crates/verify/regressions/`, and `a_delayed_close_needs_no_word_from_beyond_line_that_fed_it_and_stayed_live` in `crates/verify/tests/orders/dates.rs`.
