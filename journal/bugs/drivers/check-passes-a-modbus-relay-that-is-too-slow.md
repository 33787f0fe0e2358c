# `check` passed a Modbus relay that was too slow

**Found by** a tester of the upgrade.

**How it showed.** With no `--read-log`, `modbus check` said "passed fitness" of a relay that took 25 ms over each answer. Its driver then found it unfit, and the feeder only advised.

**Cause.** Speed is timed by reading the log, and a time that was never taken counted as quick enough.

**Fix.** Fitness is "not tested" whenever the log was not timed, and says why.

**Test.** `a_relay_is_unfit_for_as_long_as_it_is_too_slow` in `crates/driver/tests/bench/test_slow_relays.py`.

**Cost.** None.
