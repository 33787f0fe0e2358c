# "Done" waits for the wrong moves

**Found by** CI's swarm: `switchgear` 1540, `all` 8108 and `cold` 315. A `release` was served before its close was synced. A `close` that was carried out was answered "outcome unknown".

**Cause.** The release ended in the poll that commanded the close, when no move was owed yet, and a pause held the answer back until the switch had closed. The close asked two switches in turn to cut, and waited for the log of the one that never moved.

**Fix.** "Done" waits while the contacts travel, or have just been told to. Once a request to cut has passed on, or the close has landed, a switch whose record shows no move is not waited for.

**Test.** `release-is-done-after-a-pause-in-its-close`, `release-is-done-after-a-pause-on-its-command` and `close-waits-for-a-cut-that-never-moved`.

**Cost.** Such a release is answered later, by the travel and a sync.

**Not covered.** A cut that has moved is not waited for if no record of that has come by the time the close lands.

**A first form made every order wait for travelling contacts.** CI's swarms then found four closes that were told "done" with their switch open, since a later opening had overtaken the answer. Only a `release` can end before its move, so only it waits. `sensors` 2282 and 4217, and `all` 18439 and 19935, showed it.
