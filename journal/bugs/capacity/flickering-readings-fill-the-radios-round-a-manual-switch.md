# Flickering readings fill the radios round a manual switch

**Found by** a tester of the newest fixes, on real processes. Twelve spurs that moved by 2 kW every 20 ms took 200 kbit/s of each radio, and a running controller was called silent.

**Cause.** [An earlier fix](a-light-spur-hides-load-beyond-a-bypassed-switch.md) put each reading in the notice, so every change went from every member to every other.

**Fix.** A reading goes only to the members that have a share, and a new one waits until the last is 200 ms old. The figures stay exact. That case now takes 7.8 kbit/s, as it does with steady loads.

**Turned down.** A deadband. It could hide 5 kW for each member, and wider flicker would still have filled the radios.

**Test.** `flickering_readings_neither_fill_the_radios_nor_hide_an_overload`, in `crates/verify/tests/capacity/manual.rs`.

**Cost.** While readings change all the time, relief of a manual switch can start 200 ms later. The field has moved within the signal.
