# A call stopped at live line that had never fed the caller

**Found by** reading dc855823, whose message named the gap. No release had it. The first story that was aimed at it broke Holds.

A tie keeps a3 and a4 live, and a loop feeds a5 and a6 round them from a2. A hold above a2 darkens those two. The switch above a6 opens, and a5 gets its supply from a4.
The hold is given again for a second crew. A close that had been asked before that then energized a6.

**Cause.** The call needed no answer from beyond a4, which had been live throughout. That shows nothing unless a4 was feeding the line.

**Fix.** Only a section's key can feed it. So each switch that passes the answer down shortens it to the time for which it has had the next section's key, and the caller dates its line from when it last fed that itself.

**Cost.** Where a key on the way has moved since the outage, the call goes to the source, as in 0.8.0.

**Test.** `a_delayed_close_heeds_a_renewed_hold_whose_line_ran_round_a_section_that_stayed_live` in `crates/verify/tests/orders/dates.rs`.
