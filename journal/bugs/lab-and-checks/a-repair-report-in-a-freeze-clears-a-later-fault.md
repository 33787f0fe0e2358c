# A clearing that was told after a freeze was judged as of then

**Found by** seed 860008315 of the `sensors` swarm. B3 took a repair report, froze for 0.7 s, and told of the clearing on waking. A new fault had struck meanwhile, so the checker called the verdict wrong.

**Cause.** The trace had only the time at which `cleared` was written. B3 had decided before the new fault, and its next reading blocked the section again.
No controller can do better. In one world a fault strikes while it is frozen between its last check and its write, and in the other none does.

**Fix.** The simulator gives `cleared` an `age_ms`: the whole milliseconds since the poll that decided it. The checker judges it as of then, and the new fault stands as it did.
A controller that acts on a stale report after it wakes has an age of 0, and still breaks the promise.

**Turned down.** Dating every word at a waking from before the freeze would pass that controller too.

**Tests.** The regression `a-clearing-is-told-after-a-freeze`, and `a_clearing_is_judged_when_it_was_decided` for both sides of the checker's rule.

**Cost.** An optional field in the trace. Real processes give no age, so they are judged as before.
