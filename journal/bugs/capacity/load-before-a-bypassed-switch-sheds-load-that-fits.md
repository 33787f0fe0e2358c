# Load before a bypassed switch sheds load that fits

**Found by** a tester of the administrator's tools, on real processes. A tie gave up 700 kW, though the bypassed N1 carried 800 of its 1,000.

**Cause.** No sensor lies between n1 and n2, the parts of the merged section.

**No fix is possible.** These two worlds have the same [readings](a-light-spur-hides-load-beyond-a-bypassed-switch.md) at every switch.

| n1 | n2 | BN reads | T reads | N1 carries | right |
| --- | --- | --- | --- | --- | --- |
| 2,300 | 100 | 3,100 | 700 | 800 | T stays closed |
| 2,000 | 400 | 3,100 | 700 | 1,100 | T opens |

T opens in both, which is the safer. It remains a known issue, and `docs/install.md#bypass-a-dead-controller` tells of it.

**Test.** `the_sections_own_excess_is_relieved_wherever_it_lies_since_every_reading_is_the_same`, in `crates/verify/tests/capacity/manual.rs`, plays such a pair.
