# A light branch counts in full against a bypassed switch

**Found by** a tester of the administrator's tools, on real processes. A tie gave up its load for a switch that carried 1,850 of its 3,000 kW.

**Cause.** Relief counted each branch beyond the switch by its booking, and added a spur's measured excess to that.

**Fix.** Relief goes by [the members' readings](a-light-spur-hides-load-beyond-a-bypassed-switch.md), and counts no more of the section's own load than it has.
The checker also took that load as at least planned, and so demanded relief of a switch at 70% of its rating. It now has the same bound, which no real flow can pass.

**Tests.** `a_light_branch_beyond_it_counts_as_it_is_measured` and `no_more_crosses_it_than_comes_into_its_section`, in `crates/verify/tests/capacity/manual.rs`.

**Cost.** None beyond that fix's.
