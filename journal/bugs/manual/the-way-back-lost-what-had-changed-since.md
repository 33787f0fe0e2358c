# The way back to 0.6.0 lost what had changed since the upgrade

**Found by** a tester of the administrator's tools, with both releases on real processes. Nobody had played those steps before.

**How it showed.**

- A revoked key worked again, and a tie passed a rating that had been lowered.
- Old folders that were copied over the new left `disk/neighbours` in place. After the next upgrade every controller took its neighbours for silent.
- An overdue close was forgotten, landed later, and put two sources in parallel.
- While one group was still on 0.6.0, a change of `fleet` by the new program left that group with no client that could revoke or bypass.

**Cause.** The changelog listed only tags, holds, modes and faults as lost. The folders and stores also hold the grid, the keys, the revisions and the overdue moves.

**Fix.** The changelog's steps. They end overdue moves first, keep `fleet` too, delete before they copy, and push, revoke and rotate again. During an upgrade only the old program changes `fleet`.
By the tester's reading, 0.6.0's unit restarts the driver that step 1 stops, so `Wants=` now comes out in that step.

**Test.** `audit/walks/way_back.py` plays the first two with both releases. CI doesn't, since it has no 0.6.0. The steps for the other two, and for the unit, have not been played.

**Cost.** The programs are unchanged, so an administrator who leaves a step out meets the same harm.
