# A done return left its cold load held

**Found by** a tester of the first version of shares, as a-done-return-leaves-its-cold-load-held. An earlier run had cut the line to fit, and then a live-line tag came beside the cut, or its controller died.

**Cause.** That share was counted only beside live line with no tag, at a switch that answered.

**Fix.** The job is not done while it has such a share, or a silent switch may have one. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_is_not_done_while_its_cut_of_cold_load_stands`. **Cost.** A silent switch before dark, cold line further down leaves any `return` above it NOT DONE.
