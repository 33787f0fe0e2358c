# Both ends probe an idle link

**Found by** [counting a storm's datagrams](../../fewer-wake-ups.md). There were more probes at rest than links to account for them.

**Cause.** One fixed end led. But its probe ends a round trip for the other end only if it carries back a stamp that it has not carried before. If the leader had spoken last, the other end probed too, and so the leader spoke last again.

**Fix.** The end that heard last probes. An end whose own round trip is over 2.5 s old asks for an answer to its answer, which brings the two into step.

**Test.** `at_rest_a_link_carries_one_probe_and_its_answer_whoever_spoke_last`, in `crates/mesh/tests/suite/cost.rs`.

**Cost.** The longest wait before a probe is still 6.05 s. The mean is 5.6 s at an end that nothing else wakes, where it was 5.3 s.
