# A bypass counts warm load as cold

**Found by** a second reader of [an earlier fix](a-bypass-forgets-cold-load.md), who played its test past Restore's deadline. After a bypass of line that was never dark, 1,000 kW that fitted stayed dark.

**Cause.** That fix took every section with a new boundary for cold.

**Fix.** It still starts so. But a member whose latched boundary shows that only a bypass has changed it says that its own part was warm. If every part has a member and all say so, the section is warm.
The checker now carries a part's cold load into the merged section, so the earlier test runs past the deadline.

**Turned down.** Believing the members after any change would miss a cold spur whose switch a push has taken out.

**Test.** `a_merged_section_is_warm_if_the_members_know_that_of_every_part`, in `crates/verify/tests/capacity/cold.rs`.

**Cost.** One bit in a signal, which is set only until the members agree, and a spare value in the memo.

**Left.** A bypassed spur, an `unbypass`, two neighbours bypassed at once and a grid with `accept_hidden_faults` still count as cold. That remains a known issue.

For a spur, two worlds look the same once its controller has been dead for `after_ms`. In one the spur's load stopped for that long, and is warm. In the other its switch was opened and closed at the panel, and it is cold.
Counting it as cold is the safer. After a shorter silence the dead controller's last word would settle it, but the members restart for a bypass, and nothing latches that word. That was not tried.
