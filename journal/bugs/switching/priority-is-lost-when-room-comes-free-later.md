# Priority was lost when room came free late in an outage

**Found.** By a tester of the interlock. An operator freed room for one of two islands 7 s into their outage. The shops took it, and a load of priority 9 stayed dark.

**Cause.** The last look for rivals was taken only in the first 2 s in which a section might be restored, and once in each outage. That clock ran while there was nothing to compete for.

**Fix.** A close also takes a last look within 2 s of when its section last stood refused, however old the outage. It then gives way only to higher priority. A plan that comes 4.6 s or more after the switch's last
is a new contest, with a new look.

**Wrong guess.** The first form looked within 2 s of any plan. In a `mixed` storm a tie then gave way 4.3 s into a restoration, and about 35 more sections were late.

**Not taken.** Giving way that late for more load of the same priority. [Giving way adds a round](../../room.md#giving-way-on-long-feeders), and a late piece has no time for one.

**Test.** In `verify/tests/capacity/room.rs`: `priority_holds_for_room_or_a_backup_that_comes_late`.

**Cost.** A late close may be put off by 1.5 s for a rival of higher priority.
