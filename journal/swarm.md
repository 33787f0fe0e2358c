# The swarm

## Aiming by rehearsal

The gap between a reading and its command is microseconds wide, in a run of many seconds, so a kill at a random time never
falls in it. A scenario's `on` can wait for a record, but keys and grants leave none. The simulator is deterministic, so the
swarm runs the scenario, picks a moment from what happened, and adds an event at that microsecond. Everything before that
moment is unchanged. It costs one short run for each aimed event, and a seed's scenario depends on the controller's code.
That is why a failure is kept as files and not as a seed.

## Shrinking with several seeds

Taking a switch away renumbers the random streams and moves time 0, so a failure that depends on timing vanishes for no
reason. Each cut is therefore tried with three seeds. Failures on small grids typically come down to 1 to 6 switches and 1
to 4 events. Of nine failing storms on 600 controllers, seven came down to 2 to 4 events. The other two kept 57 and 267: one
was a late view, which needs the traffic.

## Small grids are not enough

With the first whole protocol, striking the imported networks and 600-controller utilities showed failures that need depth:
an island in pieces came back one close at a time, at 1.2 to 1.8 s a stage on a backup of 15 hops or more. A return to
normal was refused for a low voltage that it had just cured. `--grid` exists for that reason.

## The combination that we first left out

A clock may step back at a restart that keeps the disk. If a later restart loses the disk, and the neighbours have restarted
too, the controller's last version existed nowhere and its clock was below it. The swarm found this in 13 of its first 5,000
seeds. We decided that no protocol could keep the promise there, and stopped the swarm from trying. That was wrong: the
switchgear already keeps latches through a restart, and it now keeps the last version too (`3c08ca2`). The swarm has
tried the combination since `76928d2`.

## What each million found

| protocol at | runs that failed | safety cases broken | what was mended next |
| --- | --- | --- | --- |
| `3217582` | 291 | Holds 27, No close onto a fault 4 | [Word of a hold](holds.md), and [partial grants](allowances.md). The four closes were onto repaired sections, and only the checker's reading changed |
| `c62b97b` | 102 | None | The five below |

The checker also grew [kinder in seven ways](../docs/checker.md#beyond-the-letter-of-the-promises) between those two, so the
fall is not the protocol's alone. [The manual](../docs/testing.md#results) has the latest million.

| seed | what went wrong | mend |
| --- | --- | --- |
| 7067760, 7664093 | A `close` that waited behind another order was answered as done, though its switch had opened since | It is judged in its turn. Our first mend closed the switch again ahead of a waiting `open`, and an older regression caught that |
| 7019340 | A frozen breaker's old record gave `held_open` as the reason | The silence is given, if nobody else tells of the hold |
| 7256515 | Each `normalize` that a tag barred kept the breaker from planning for 3 s | It gives up after 1 s |
| 7322296, 7197003 | A holder waited for a dead recloser to give up its allowance, and was not even watching it | It watches while it has claims, and stops waiting once the member is missing |
| 7173868 | A quick recloser restarted and opened before its census, so the key went to a member with no task | A cut that hands on a key gives the census 400 ms |

These left the storms as they were: on 27 storms from seed 424200 the whole storm went from 96.99% to 97.02% on time.

We read about 35 more shrunk failures and mended none. Most fall into four kinds, all of which keep load dark and none of which
makes it live: a release that no running controller can pass on, a hold whose side is guessed after restarts, capacity that a
dead controller keeps, and a `normalize` on a long feeder. For the first and third we see no mend, since what the promise
asks for is not known to any controller that is up. A wrong reason usually comes with one of these.
