# The checker misses a patrol of a merged section

**Found by** the swarm: `bypass` 8100541.

**Cause.** The crew's report named one healthy part of a merged section, and the checker looked for it under another. The controller did right.

**Fix.** A `cleared` is judged under any part that was reported repaired since its last outage began, if no part is faulted or located.

**Rejected.** To take any part with a repair on record. A report from before the outage would then pass, and so would a `cleared` with a fault standing in another part.

**Test.** `a_report_of_any_part_clears_a_healthy_merged_section_for_that_outage`, which has both of those. The shrunk run is a regression of this name.

**A hole in that fix.** A second reader found that a report which was made and cleared before the bypass passed a later `cleared` of the merged section, though nobody had reported the other part.
A report now counts for the other parts only if it was still unheard when they merged. `a_report_that_was_cleared_before_the_bypass_says_nothing_of_the_other_parts` shows it.

**Cost.** None.
