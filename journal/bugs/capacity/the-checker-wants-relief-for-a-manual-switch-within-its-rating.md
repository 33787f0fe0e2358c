# The checker wants relief for a manual switch within its rating

**Found by** a tester of the newest fixes, on real processes. With a spur open beyond it, a switch carried 1,300 of its 1,500 kW, and `run` called Relieve broken.

**Cause.** `real_limit_kw` began with the spurs' planned load, and corrected that for each spur in the breaker's tree. An open spur is in no tree, so its plan stayed.
The controllers did the same until they went by [the members' readings](a-light-spur-hides-load-beyond-a-bypassed-switch.md).

**Fix.** For Relieve, it adds up what each switch beyond really carries. Closes are judged as before, so they must leave an open spur its planned load.

**What failed.** The first try changed the figure for closes too. That loosened Capacity, and had Restore demand an open spur's room in 4 of 1,500 random stories.

**Tests.** `an_open_spur_takes_nothing_from_its_rating` and `a_close_leaves_an_open_spur_its_room`, in `crates/verify/tests/capacity/manual.rs`.

**Cost.** None.
