# A late indicator after a short current (open)

**Found by** the swarm, once [fault records](a-flag-that-is-lost.md) were polled: `switchgear` 896 located a healthy section 210 ms into the run.

**Cause, as far as it is traced.** A current that falls between two polls shows no pickup. If its indicator lights only `flag_ms` later, the recorder dates it then, and takes it for another current.

**What failed.** The plant was changed to light such an indicator at once (4c1c61d). The swarm then passed, but no driver can do that. A review of the changed tests found it, and it was taken out.
Eleven more of CI's 10,000 `switchgear` and `sensors` runs then failed, eight of them on "always" promises. They are kept in `known-issues/swarm/`.
The model shares that plant. With sound sensors, 29 of its 280,000 walks then closed onto a fault and 30 gave a wrong verdict, where none had. `weak-lines` 4039 is the plainest: two faults strike
0.1 ms apart, the farther one's indicator lights after the trip, and the nearer one is taken for healthy.

**Where that leaves the swarm.** On the same fresh seeds, from 120000000, each with its own plant and checker:

| "always" breaks | 0.4.0 | now |
| --- | --- | --- |
| `all`, 40,000 | 1 | 2 |
| `holds`, 10,000 | 0 | 0 |
| `switchgear`, 10,000 | 2 | 11 |
| `sensors`, 10,000 | 3 | 14 |

Closes onto a fault rose from 1 to 8. The two columns don't measure the same thing: 0.4.0's plant showed every current exactly, which its driver could not, and its checker excused flags that reset.
How much of the rise is the harsher test and how much is the new recorder has not been separated.

**A fix to try.** An indicator that lights with no pickup seen should be dated as anywhere in the last `flag_ms`, so that it can't outrank a current whose time is known.
