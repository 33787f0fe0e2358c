# A serial relay at rest made the console turn orders down

**Found by** a tester of the connectors.

**How it showed.** Behind a fit relay at 9,600 baud, a quiet bus turned `unknown` about once a second. The console turned orders down because "the grid changed", and SCADA's `source_off` went invalid and back.

**Cause.** Such a reading is up to 600 ms old when the next comes. [Our own fix](../scada/a-hung-relay-gives-an-outage-a-valid-wrong-time-in-scada.md) took no voltage from one of 490 ms.

**Fix.** A watcher takes a reading of under 750 ms as no older than the last, if it shows the same, no event is untold, and no neighbour's voltage contradicts it.

**Wrong guess.** Holding back `unknown` for sources and sections. The console's mark of an unsure position and the last word on a dark section rest on the same age.

**Test.** `a_reading_that_only_waits_for_the_next_poll_of_a_serial_line_is_no_news` in `crates/operator/src/watch/tests.rs`. In the tester's case no order of 21 is turned down.

**Cost.** A watcher tells of a hung relay up to 260 ms later, unless a neighbour contradicts it. A single question still says "unknown" if it meets a reading of 490 ms.
