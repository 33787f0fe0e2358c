# The bypass of a tie counts warm load as cold

**Found by** a tester of the administrator's tools, on real processes. After a tie's bypass, 500 kW that had never been dark was refused for its cold load. Release 0.6.0 restored it.

**Cause.** [A member vouches for its part](a-bypass-counts-warm-load-as-cold.md) only if its old boundary was one half of a merger. A bypassed tie merges nothing.

**Fix.** A slice now says which section a bypassed switch still bounds, if it stands open. A member whose old boundary was the present members and that tie has the same line as before.

**Turned down.** Taking a section with no joints for unchanged. With `accept_hidden_faults` a bypassed spur has none either, and may be cold.

**Test.** `the_bypass_of_a_tie_leaves_its_section_as_warm_or_cold_as_it_was`, in `crates/verify/tests/capacity/cold.rs`.

**Cost.** None. The slice had the field already.
