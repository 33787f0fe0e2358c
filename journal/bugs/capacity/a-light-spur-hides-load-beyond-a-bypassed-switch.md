# A light spur hides load beyond a bypassed switch

**Found by** a tester of the administrator's tools, on real processes. A spur before the switch drew 600 kW under its plan, and the part beyond it 600 over. A tie then put 1,400 kW on a rating of 1,000, for good.

**Cause.** The members told only their load above the plan. Each figure stops at 0, so the two cancelled at the feeding switch.

**Fix.** Where a member has a share of a manual rating, every member tells its reading (`crates/core/src/capacity/metering.rs`). What comes in, less what goes out, is the section's own load.
Its excess over the plan comes off the shares once it has stood for a second. Relief goes by the readings of the members beyond the switch, and by as much of the section's own load as may lie there.

**Turned down.** Telling a shortfall once it has stood, as generation is told. Two members' waits end at different times, and the gap would pass for an overload.

**Tests.** `a_light_spur_hides_no_load_from_a_close` and `a_light_spur_hides_no_overload`, in `crates/verify/tests/capacity/manual.rs`.

**Cost.** Two more fields in a signal. Round such a section, [readings are sent as they change](flickering-readings-fill-the-radios-round-a-manual-switch.md). `bypass` failed 11 of 600 seeds, and 12 before.

**Left.** While a member is silent or measures no kW, [the last excess stands](an-excess-that-has-ended-stays-beside-a-dead-controller.md) and the old rule does the rest. A spur that goes light only then can still hide load.
So can a light part of the section itself, since every reading is then as planned.
