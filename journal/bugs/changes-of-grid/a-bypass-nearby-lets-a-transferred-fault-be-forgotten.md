# A bypass nearby lets a transferred fault be forgotten

**Found by** a tester of the operator's tools. Manual switches passed a faulted piece to a dark section, whose switch had a bypassed neighbour. That switch closed onto the fault with no repair report.

**Cause.** A folder did not say why it asked for a tag. The controller guessed that it was for a bypass whenever any neighbour was bypassed.

**Fix.** `links.json` has `adopted_at`: the revision that last gave a section line which no member had sensed. A later bypass doesn't hide that from a controller that missed both. Only a listing with no such date is still guessed at.

**Test.** `a_dark_section_beside_a_bypass_is_a_suspect_once_it_is_given_faulted_line`, in `crates/larkspur/tests/field/bypasses.rs`.

**Cost.** One optional field in `links.json`.
