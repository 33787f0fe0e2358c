# A join in the dark meets an older close

One of 5,000 walks of the model on `one-tie` broke Holds, with seed 2740 and no faults.

The tie T had been allowed to join held line in the dark, and had then given that line's key away. An operator's close of A1, above it, asked for the dates of its bars, and T could name none.
While A1 travelled, the line came live and was held again. T got the key back and closed on its old allowance, so A1 energized line whose hold was newer than A1's order.

An allowance to join over a bar now stands only while the switch has the key. To get another, it must ask a switch that grants none while its own close is under way.
`an_allowance_to_join_over_a_bar_goes_with_the_key` in crates/interlock/tests/rules/held_lines.rs tests that.
