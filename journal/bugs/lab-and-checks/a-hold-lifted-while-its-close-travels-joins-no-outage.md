# The checker joins no outage if a hold is lifted while its close travels (not fixed)

**Found by** one of CI's walks of the model. B2 is tripped at its panel, which darkens b3. An operator's close of B2 is commanded, and its hold is lifted while the contacts travel.
The controllers open the breaker above, so the close lands in the dark. When they close that breaker again, the checker says that b3 was left to an operator, and that Holds is broken.

**Shown.** The same 13 moves, replayed on 0.8.0's model, give the same trace and the same verdict. Without the lifting of the hold, 0.8.0 makes the same two closes and no promise breaks.

**By reading, it is the checker's mistake.** An operator ordered that line fed. The contract says that a close of the held switch that lands in the dark makes its line part of the outage that it joins, and no person caused this one.
`join_outage` in `crates/check/src/rules/holds/rest.rs` does nothing once the hold has ended. The model asks the interlock directly. Whether a whole controller, which queues its orders, can lift a hold at that moment was not tried.

**Test.** `larkspur-model walk --without fault,blind,flag_reset --grid long-backup --seed 3368 --seeds 1`. `known-issues/expected.txt` lets that one walk break Holds.
