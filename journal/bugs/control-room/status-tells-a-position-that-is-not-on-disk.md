# `status` tells a position that is not on disk

**Found by** a tester of pilot sites, with a disk that hung: `status-tells-a-position-that-is-not-on-disk`. `switch T` said "unknown" while `status` listed T as closed.

**Cause.** The survey took the contacts from the raw reading, and not from the entry that the log had synced.

**Fix.** "Off normal" needs the logged position, and otherwise the switch is listed as unknown. Alarms such as a parallel or a loop still go by the contacts, since a failed disk must not hide those.

**Test.** `a_position_that_is_not_on_disk_is_listed_as_unknown`. **Cost.** A switch whose log has never been written is listed as unknown, as `switch` already had it.
