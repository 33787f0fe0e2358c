# A close and a trip between two readings hid a dead sensor

**Found by** the model's walk `two-ties` 2100. A tie whose voltage sensor had died unreported closed, a fault two sections on tripped the backup, and the tie located the healthy section beside it.

**Cause.** The tie took no reading while the line was live. Its count stood still, so the members' reports of the outage before passed for reports of this one. The rule that notices a current with no count of voltage held only for a switch that was open again.

**Fix.** A closed switch also takes its sensor for failed if it has a new current in, and only its supply has counted the spell (`has_fed_unseen`).

**Tests.** That seed in `in_walks_that_once_broke`, and `a_close_that_lands_and_trips_between_two_readings_shows_a_dead_sensor`.

**Cost.** None seen.
