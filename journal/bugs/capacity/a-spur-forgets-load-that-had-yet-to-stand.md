# A spur forgot load that had yet to stand, and a tie hunted

**Found by** `a_switch_beyond_the_cut_remembers_what_its_own_load_drew`, when longer messages moved its timing. Load rises on two spurs, and their ties open. That story broke No hunting on 1 of 400 seeds in 0.8.0, and on 2 before this fix.

**Cause.** The switch nearest the load keeps its figure, but only once that has stood for a second. Behind a relay that shows its load late, the tie can open first. The spur then closed on the same load again.

**Fix.** A switch with nothing drawing beyond it keeps what it measures as the cut is made, since that load can lie nowhere else. Both seeds pass, and 700 runs of `overloads` fail no more often than before.

**Cost.** An inrush on such a spur, just as a cut is made above, is counted as load that was given up.

**Still open.** A switch in the middle of a line has the same race. It can't tell its own section's excess from one further down until that has stood.

**Test.** That test, in `crates/verify/tests/capacity/two_ties.rs`, on its seed 2. Any change of timing can move the race to another seed.
