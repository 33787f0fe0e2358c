# A slow Modbus relay gave a move a valid time that was a second late

**Found by** a tester of the control room.

**How it showed.** Behind a relay whose answers took 40 ms, SCADA got an opening with a valid time that was 0.8 to 1.1 s late.

**Cause.** A change was dated by the reading that first showed it, if that reading was fresh. But a driver that catches up with its log tells of an old change in a fresh reading.
SCADA's history and the events log also had a rule each.

**Fix.** One rule for both. A change came after all that the reading before showed, so it is timed only if neither reading was over 250 ms old, and the controller was ready at the first.
A controller wakes when its reading is 490 ms old, so it sees any longer lag.

**Tests.** `what_a_slow_relay_tells_late_is_not_timed` in `crates/driver/tests/bench/test_slow_relays.py` failed before. The rule has a test in `crates/node/src/runtime/annals.rs`.

**Cost.** Behind slow relays more times are marked invalid, and each such move takes one more record of `events.log`. A lag of 250 to 490 ms that ends between two readings can go unseen.
