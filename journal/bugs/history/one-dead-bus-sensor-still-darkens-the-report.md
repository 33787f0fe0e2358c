# One dead bus sensor still darkened the report

Found by a tester of the record. `report --from` had a live substation as dark, after a restart of the sound breaker.

**Cause.** The restart's lapse ended at a find that made no event, since what it undid was not fetched. A source is judged again only at an event.

**Fix.** A lapse ends only at an event: here, the start.

**Test.** `a_find_that_undoes_what_was_not_fetched_leaves_no_dead_bus_sensor_with_the_last_word`.

**Cost.** None.
