# A hung relay kept its section live in SCADA

**Found by** a tester of the control room.

**How it showed.** A breaker opened just after its relay had hung. `live` stayed 1 with good quality for 4 s, and then fell with a valid time that was 4 s late.

**Cause.** Any sensor that sees voltage is believed over those that don't, and the hung relay's last reading counted however old it was.

**Fix.** A reading that is too old to give a position gives no voltage either.

**Test.** `voltage_in_an_old_reading_keeps_no_section_live` in `crates/operator/src/watch/tests.rs`. In the tester's case SCADA now hears in 0.5 s, with the neighbour's time.

**Cost.** A section whose only controller has a stalled relay is unknown after half a second.
