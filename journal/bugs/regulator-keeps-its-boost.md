# A transfer spent a boost that its regulator had taken back

**Found by** a reading of the import, after [regulator-goes-blind](regulator-goes-blind.md). A heavy load above a regulator was switched off, and a tie beyond it then picked up 850 kW.
The grid read over 0.9 p.u., and OpenDSS had 0.883. The seeded models with merged sections have no regulators, so they never showed it.

**Cause.** A regulator had the fixed ratio of the normal layout. When its supply gets better, the real one lowers its taps and the grid reads too high. Fed backwards, the
ratio's inverse could read above the reverse target in the same way.

**Fix.** A regulator with a tie beyond it gets no more than the foot of its band over the best supply: the highest source, or another regulator's foot. It may change direction only if that
ratio reads no higher than it holds the other way. One on a spur keeps its normal ratio, since its load never grows. A ceiling on the voltage would be exact, but the grid and the
allowances have no place for one.

**Tests.** `a_transfer_gets_no_boost_that_a_regulator_would_take_back`; `a_regulator_is_not_fed_backwards_if_it_would_hold_less_than_the_grid_reads`.

**Cost.** What lies beyond such a regulator reads low by the drop that it normally makes up: 0.02 to 0.04 p.u. on IEEE 9500. `study` restores as much as before there and on IEEE 123, but a
feeder that depends on its regulators will take less.
