# `events` called a late trip timed

**Found by** a tester of the control room.

**How it showed.** Behind a DNP3 relay at 9,600 baud, `events` and `log` gave a trip as timed to 1 ms, though its stamp was half a second late.

**Cause.** Only the gateway was told that the reading was old.

[The same fix](a-slow-modbus-relay-gives-a-move-a-valid-wrong-time-in-scada.md) has the rule, its tests and its cost. The tester's case now has `timed` false.
