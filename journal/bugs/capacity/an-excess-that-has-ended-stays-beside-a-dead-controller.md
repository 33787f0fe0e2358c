# An excess that has ended stays beside a dead controller

**Found by** a tester of the newest fixes, on real processes. A spur's controller died while a merged section was 400 kW above its plan. The peak passed, and 700 kW that fitted were never restored.

**Cause.** [An earlier fix](a-light-spur-hides-load-beyond-a-bypassed-switch.md) froze the section's excess while any reading was lacking, whatever the others showed.

**Fix.** The excess counts only as far as the other readings leave room for it (`most_excess_watts`, in `crates/core/src/capacity/metering.rs`).
A silent member is taken to have lost all its load, and to export all that it can. The planned load of a spur beyond the manual switch is counted anyway, so it doesn't matter who draws that.
The excess is back if the flow rises again, since that fall may have been the spur's.

**No fix is possible for the rest.** In the tester's grid the silent spur x has 500 kW, and lies before M, which is rated 1,000. These two worlds have the same readings, before a close and after it.

| at 9 s | n2 | x | BN reads | M would carry | right |
| --- | --- | --- | --- | --- | --- |
| The peak passes | 100 | 500 | 700 | 800 | T closes |
| x goes light | 500 | 100 | 700 | 1,200 | T stays open |

T stays open in both, which is the safer. 0.6.0 closes it in both. That remains a known issue, and `docs/install.md#bypass-a-dead-controller` tells of it. Nor can an excess end while the feeding switch is silent.

**Tests.** `an_excess_ends_beside_a_dead_controller_whose_load_could_not_hide_it` and `an_excess_stands_if_the_fall_may_be_a_dead_controllers`, in `crates/verify/tests/capacity/manual.rs`.

**Cost.** None seen. In 1,500 random stories with a silent member, 18 more were restored and no promise broke.
