# With the fleet's record of its grid lost, a tag stayed behind its line

**Found by** a tester of the operator's tools, on real processes. 0.6.0 has it too.

**How it showed.** `fleet.grid.json` was missing, or had been edited into a grid that is not valid. The push of a transfer exited with 0 and hung no tag, and a `close` energized the tagged piece.

**Cause.** Any error in reading the record was taken for a release that kept none, and so for a grid with no manual switches.

**Fix.** Provisioning is refused unless the record is absent and `revisions.json` has no digest of one. A fleet that 0.6.0 last provisioned has no digest, so there a missing record still goes unnoticed.

**Test.** `a_record_of_the_last_grid_that_is_lost_or_spoilt_stops_a_provisioning`.

**Cost.** The administrator must put the last grid back first.
