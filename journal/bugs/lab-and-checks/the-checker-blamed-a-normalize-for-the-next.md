# The checker blamed a `normalize` for the next one's blink

**Found by** a year of a utility's work, in which an operator normalized one feeder after another, 4 s apart. True answers broke in 10 of 540 such runs.

**Cause.** Load that is dark 5 s after an answer is no break if another order came meanwhile. The checker counted that order only if it went to the first one's domain, or to the very switch that opened.
A `normalize` goes to a breaker, and opens a tie. That breaker was two ties away.

**Fix.** A `normalize` also accounts for an opening in its own domain. The promise says "no other order meanwhile", so this is still stricter than it.

**Test.** The regression `one-normalize-blinks-load-just-after-another`, which 0.7.0's checker fails.
