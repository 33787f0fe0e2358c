# An owed open waited until its line was fed again

**Found by** a tester of the drivers, on real processes. A close passed a person's open and landed on a fault. After the lockout the controllers closed the breaker through the held switch, which opened only then.

**Cause.** While a fault record stands, the driver leaves the open to the controller, which alone knows when reclosing is over. The controller never made it. And a hold on a closed switch blocked nothing.

**Fix.** A dark switch that owes an open is opened by its controller once the outage stands, in any mode (`motive_to_open`). Until then its hold blocks closes as that of an opening switch does (`hold_on`).

**Tests.** `an_owed_open_is_made_before_its_line_is_fed_again` and `an_open_that_is_owed_after_a_lockout_is_made_back_in_remote` on the bench.

**Cost.** While such a switch can't open, as in local mode, the dark line above it waits too. No format has changed.
