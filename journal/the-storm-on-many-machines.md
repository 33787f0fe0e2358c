# The whole storm on many machines

## The question

One machine of 32 cores carries 12,000 controllers only because the lab seats them on its cores, in real time. That has never run across hosts, where datagrams cross a real network and each host has its own disk and its own bad moments.
[On 14 hosts](where-the-time-goes.md), one storm of 0.7.0 in five was valid.

**Does the storm keep its promises across machines, and at what size does it break?** One machine can't answer that. The plan is the smallest cluster that carries 12,000, at 250 controllers a core, and then larger ones towards 120,000, only while runs stay valid.

**At 12,000 it does: six runs of six were valid, and kept every promise.** At 24,000 one of three was valid, and at 48,000 neither of two, so 120,000 was not tried. What breaks is the machines, and not the protocol: one slow host voids a run.

## Method

Each host had 8 virtual AMD EPYC cores, 2,000 controllers and a disk of its own, and the lab had one more such machine. The MTU was 1,500, and traffic went through tunnels that used the hosts' own cores. The machines were shared with other tenants.
Each run has a fresh seed and ideal switchgear. The storm grows with the fleet. It was rehearsed on three hosts on one machine, and all of it cost 30 core-hours.

```sh
larkspur host --key KEY --dir DIR --listen HOST:7400        # on each host
larkspur generate utility --controllers N --seed SEED --out grid.json
larkspur generate storm grid.json --seed SEED --out storm.json
larkspur run grid.json storm.json --out out --key KEY --hosts HOSTS
```

## Every run

The first three are of 915675b9, which has the lab's seating and no rule on the mean wait. The rest are of d2e10455, which has [fewer syncs](fewer-syncs.md) and [fewer wake-ups](fewer-wake-ups.md) too.
The limits are 250 ms for a wait, 3 ms for a host's mean wait, and 1% of datagrams late.

| controllers; hosts | seed | counts? | longest wait, ms | worst host's mean | late, % | on time, % | Agree p99, ms | cases broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000; 6 | 69100001 | Valid | 188 | | 0.19 | 96.5 | 1,149 | None |
| | 69100002 | Valid | 111 | | 0.13 | 89.5 | 1,148 | None |
| | 69100003 | Valid | 80 | | 0.11 | 94.4 | 1,141 | None |
| 12,000; 6 | 69110001 | Valid | 44 | 0.72 | 0.09 | 98.5 | 1,188 | None |
| | 69110002 | Valid | 31 | 0.39 | 0.01 | 95.9 | 1,198 | None |
| | 69110003 | Valid | 82 | 1.69 | 0.65 | 89.7 | 1,182 | None |
| 24,000; 12 | 69130001 | **Void:** a host heard nothing from another for 0.4 s | 165 | 6.96 | 1.7 | 89.2 | 1,346 | Restore 22, Refuse 2 |
| | 69130002 | **Void:** the same, and a slow disk | 525 | 9.28 | 3.9 | 95.2 | 1,621 | Agree 236, Operator 3, Refuse 1, **Own switch 1, True answers 1** |
| | 69130003 | Valid | 79 | 1.86 | 0.69 | 96.4 | 1,222 | Operator 1: a `release` refused in doubt (K71) |
| 48,000; 24 | 69120001 | **Void:** a host heard nothing from another for 0.5 s | 99 | 2.24 | 1.3 | 96.9 | 1,249 | Restore 28, Refuse 10, Operator 5, Locate 1 |
| | 69120002 | **Void:** the same for 0.7 s, and a slow disk | 188 | 7.11 | 1.9 | 97.8 | 1,375 | Restore 7, Operator 4, Refuse 3 |

A void run is a failure, and excuses nothing. The break of Own switch came in the run in which a controller waited 525 ms for a core. **The break of True answers in that run was not read,** and the traces were not kept.
Both storms on 48,000 refused a `close` for a record that "doesn't show whether the last fault current passed it". That looks like a known kind of doubt. Neither storm was played in `sim`, so their misses can't be shared out between the protocol and the machines.

The controllers of 12,000 took 184 to 203 core-seconds at first, and then 152 to 172. The lab took 72 to 77, and then 57 to 61. Those are different seeds on different machines.

## Where the time goes

These are the second three runs on 12,000, with 110 faults. Their last restorations came 11.7, 15.2 and 13.6 s after the first fault, against floors of 11.5, 11.3 and 10.6 s.

| ms from the first current | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- |
| Located | 116 | 140 | 444 | 1,518 |
| Isolated | 522 | 540 | 812 | 1,807 |
| Restored | 2,674 | 5,027 | 8,318 | 9,469 |
| The floor | 980 | 1,255 | 1,705 | 1,705 |

| mean ms that overlap | the first 90% | the last 10% |
| --- | --- | --- |
| Protection, one open and one close | 742 | 818 |
| A controller's reboot | 1,209 | 2,742 |
| An operator's order | 364 | 2,019 |
| Other faults and switches | 43 | 372 |
| Only messages and timers | 69 | 340 |

That is the same as on one machine, so the real network adds nothing that shows.

## What stands in the way of 120,000

A controller's work grew little with the fleet: 13 to 14 ms of processor time at 12,000, and 16 to 17 at 24,000 and 48,000. But a run counts only if every host has 19 good seconds.
Four of the five larger runs had a host that went deaf for 0.4 to 0.7 s. We did not find whether its tunnel or its hypervisor did that. One host had the slow disk both times, and had been sound at 12,000.

We had guessed that the seating would be what failed across hosts. It held. A larger fleet needs quieter machines, or fewer controllers on each, which was not tried.
