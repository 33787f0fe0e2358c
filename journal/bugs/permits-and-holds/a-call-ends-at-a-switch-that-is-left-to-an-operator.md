# A call ended at a switch that was left to an operator

**Found by** the `deep-line` swarm, on seed 69000964: one of its first 2,900. 0.8.0 breaks Holds there on every network seed, and the story needs only six orders.

A1 is held, and two switches open in its line. A tie feeds the section just below A1, so the upper of the two is left to an operator. A1's hold is given again. A close at the far end, asked before that, then energized line that A1 had darkened.

**Cause.** The lower switch calls up the line. A left switch turns a call into one that follows the normal layout, but it judged whether to pass the call on before it had done so. Its supply was live, so the call ended there.

**Fix.** It judges the call as it would pass it on.

**Cost.** Such a close, if it is 1.8 s old, waits for an answer from further up.

**Test.** `crates/verify/regressions/a-call-ends-at-a-switch-that-is-left-to-an-operator`.
