# A member that was only out of step was taken for a silence on the route

**Found by** the swarm: `switchgear` 2060, and 164 with `--skew-ms 100`. After a voltage sensor had blinked, a fault was told as out of touch, or a running neighbour as silent.

**Cause.** A member whose count of voltage changes is not lined up is given up, though it answers. The search for routes took every such member for a silence. So did the member itself, which then blamed its judge.

**Fix.** A section passes word on if those who are given up there are only out of step. A switch that is only out of step blames nobody.

**What is left.** The two still take 3 s to line up, which is a known issue.

**Test.** The regressions `a-member-out-of-step-hides-no-fault` and `a-member-out-of-step-calls-its-neighbour-silent`.

**Cost.** None seen.
