# Priority was lost when the backup came back late in an outage

**Found.** By a tester of the interlock. Both substations went off, and one came back after 7 s with room for one island. The shops took it from a load of priority 9.

The cause, the fix and the test are those of [room that comes free late](priority-is-lost-when-room-comes-free-later.md).
