# The starting design's open trade-offs

The starting design left five questions open. Four are settled here by building each answer. The fifth, whether to have
keys at all, is in [the textbook's entry](textbook.md).

## Method

Every alternative is a branch from d64ee08, the base, and is in the history without its content. Each ran the same 15
utilities of 12,000 controllers (seeds 7000 to 7014) in the simulator: 600 faults, of which 525 to 546 had something to restore.

```sh
git checkout COMMIT   # 0709904 is the base with this tool
cargo run --release -p larkspur-study --bin trade_offs -- keys 7000 15 faults reboots dead reboots+switching dead+reboots
```

"Whole" is reboots with switching. "Dead" is 2% of the controllers. Times are to restore, and radio is the mean kbit/s.
**No run of any option broke a safety promise**, so "broken" counts missed deadlines, one for each section.

Three things limit what the tables show.

- **Noise is about 0.3 points of on-time share, and 0.7 with reboots.** One more byte in a signal changes which datagrams are
  lost, and so who wins a backup. That alone took faults only from 99.49% to 99.22%. Brackets are 95% intervals of the
  difference from the base, by resampling the 15 pairs of storms.
- The p99 rests on five faults, and a count of broken cases on one to a dozen islands.
- The protocol has changed since the base, so these figures compare options and are not the product's.

## 1. A restart in a cell with a dead member

A restarted controller never hears the dead member's life, so it can't work out the roster, and gets no key or grant in that cell.
In the alternative (03fc5ed, 34 lines) the holder names that life to it. A census still needs every member's own word, so
this helps only where the holder is alive.

| storm | option | on time | p50 | p99 | broken | radio |
| --- | --- | --- | --- | --- | --- | --- |
| faults only | stall | 99.49% | 1.07 s | 3.55 s | 3 | 1.30 |
| | admit | 99.22% | 1.07 s | 3.59 s | 0 | 1.30 |
| reboots | stall | 96.08% | 2.54 s | 7.55 s | 6 | 3.37 |
| | admit | 96.77% [0.0, +1.5] | 2.57 s | 6.57 s | 13 | 3.38 |
| dead | stall | 90.32% | 1.14 s | never | 10 | 1.92 |
| | admit | 90.11% | 1.13 s | never | 0 | 1.93 |
| whole | stall | 95.37% | 3.01 s | never | 108 | 10.73 |
| | admit | 95.12% | 2.93 s | never | 96 | 10.70 |
| dead and reboots | stall | 85.29% | 2.91 s | never | 4 | 4.11 |
| | admit | **86.84%** [+0.2, +3.0] | 2.85 s | never | 4 | 4.12 |

**Admitting was adopted (e190aa1), and then taken out again (2ed178f).** It is better where both troubles meet, and does nothing for dead controllers alone. It passed 13,500 seeds of the
swarm, and the model checker's plots and 36,000 walks. On a later protocol, which waits for a rebooting controller (a9f7d66,
and 2a301f7 with admission), the gain is within the noise: 87.29% to 88.12% [-0.3, +2.1] with dead and reboots, and 98.99%
to 98.71% with reboots alone.

Reasoning about the first draft found two holes, which the commit closes. A life that is named, then displaced by a late word of an older one,
then heard, would enter one roster twice, and so could take one key twice. And first hearing the named life must not reset its
ledger entry, or an old word would lower what was granted to it. The holder also names no member that may have a hot-line tag.

There was a third hole. A very late word from the dead member's earlier life was taken for a newer one. That wiped its load
from the ledger, and a breaker was overloaded: a break of Capacity, for a gain of under a point. So the cell stalls, and the run
is kept as the regression `very-late-word-of-a-dead-life`.

### What dead controllers cost

The checker's planner knows where every fault is, and needs only the switches that it moves to be alive. We had guessed that the
stalled roster was part of the 9.7 points lost. It is none of them, since nothing restarts. Each fault is counted under the
first part below that a dead controller plays in the normal layout. The last column is argument, not proof.

| the dead controller is | faults | with a loss | points lost | could a safe protocol do better? |
| --- | --- | --- | --- | --- |
| The device that tripped | 13 | 8 | 0.56 | Hardly. It may be frozen and about to close again, so the cell behind it can't be fed from a tie. |
| On the fault current's path | 36 | 28 | 1.59 | Only by a detour. The flag that clears the cell above it is on its far side. |
| A closed lateral off that path | 14 | 14 | 2.32 | No. A second fault behind it may have drawn current in the same 80 ms, and only its flag would show that. |
| The switch below the fault | 12 | 2 | 0.02 | No need: the planner loses that cell too. |
| In the island, on the way to a tie | 41 | 31 | 1.68 | Only by a detour. The two parts can't tell each other where the fault is, or who feeds them. |
| On a backup's path to its source | 93 | 45 | 2.65 | In part, by granting ahead. Standing grants cut this to 1.80, and lose most of that elsewhere. |
| A tie, or another switch in the dark | 57 | 3 | 0.47 | Little to gain. |
| None of these | 334 | 12 | 0.40 | Faults alone lose 0.51. |

So about 3 points are the price of never closing onto a fault or in parallel. Another 6 are lost because a dead switch is the
only link between its two cells. Views do get round it, through ties, so reports, keys and grants might too. That would be a
second transport of up to 30 hops with its own proof of freshness, and it was not built. Only 10 cases of Restore broke, in one
storm: where no dead controller bounds a section on the path, the load nearly always comes back.

## 2. A source's ledger

In the alternative (68d412a, 190 lines) each breaker owns an equal part of `capacity_kw` and borrows from the others, pair by
pair. A quarter of the generated substations have a capacity. "Tight" gives the rest one 15% above their load.

| storm | option | on time | p50 | p99 | broken | radio |
| --- | --- | --- | --- | --- | --- | --- |
| faults only | clerk | 99.49% | 1.07 s | 3.55 s | 3 | 1.30 |
| | shares | 99.29% | 1.07 s | 3.63 s | 5 | 1.30 |
| reboots | clerk | 96.08% | 2.54 s | 7.55 s | 6 | 3.37 |
| | shares | 96.43% | 2.57 s | 7.21 s | 5 | 3.36 |
| dead | clerk | 90.32% | 1.14 s | never | 10 | 1.92 |
| | shares | 90.24% | 1.13 s | never | 0 | 1.93 |
| whole | clerk | 95.37% | 3.01 s | never | 108 | 10.73 |
| | shares | 95.33% | 3.05 s | never | 78 | 10.74 |
| tight, reboots | clerk | 96.45% | 2.53 s | 7.40 s | 3 | 3.39 |
| | shares | 96.79% [-0.2, +0.9] | 2.59 s | 7.85 s | 9 | 3.39 |
| tight, a dead breaker in every substation | clerk | 94.39% | 1.12 s | never | 1 | 1.40 |
| | shares | **96.91%** [+1.0, +4.6] | 1.10 s | never | 1 | 1.40 |

**The clerk stays.** Shares win only in the last storm, where a dead clerk blocks a substation about 13 times as often as with 2% dead.
They cost no time, because breakers talk over fiber. But they are a second protocol with its own rule for restarts: a loan is lost
if both its ends restart, so a new life draws no more until every other breaker has said that it is covered. A restart beside a
dead breaker therefore still blocks. The branch doesn't handle a normal layout whose bound on losses is above the capacity,
and was run through neither the swarm nor the model checker.

## 3. When to ask for capacity

| option | commit | how |
| --- | --- | --- |
| At the key | 11c0649 | The tie asks once it holds the key. |
| At the plan | the base | It asks when its task arrives, while the isolating switch is still moving. |
| At the outage | 40f8532 | Every tie of a dark tree asks for all that it could pick up, and gives that back after 1 s if no plan wants it. |
| Standing | ae492ac | Each idle tie holds an equal part of its backup's spare capacity. A holder that is short recalls those below it. |

| storm | option | on time | p50 | p90 | p99 | broken | radio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| faults only | key | 99.16% | 1.34 s | 2.45 s | 4.41 s | 24 | 1.31 |
| | **plan** | 99.49% | 1.07 s | 2.05 s | 3.55 s | 3 | 1.30 |
| | outage | 99.45% | 1.06 s | 2.10 s | 4.31 s | 8 | 1.35 |
| | standing | 99.10% | 1.08 s | 2.46 s | 4.52 s | 3 | 1.96 |
| reboots | key | 95.87% | 2.64 s | 4.30 s | 7.71 s | 2 | 3.35 |
| | **plan** | 96.08% | 2.54 s | 4.22 s | 7.55 s | 6 | 3.37 |
| | outage | 95.88% | 2.55 s | 4.28 s | 8.07 s | 19 | 3.45 |
| | standing | 95.59% | 2.60 s | 4.48 s | 8.01 s | 15 | 4.05 |
| dead | key | 89.91% | 1.45 s | never | never | 10 | 1.94 |
| | **plan** | 90.32% | 1.14 s | never | never | 10 | 1.92 |
| | outage | 90.26% | 1.13 s | never | never | 1 | 1.96 |
| | standing | 90.53% | 1.28 s | never | never | 67 | 2.59 |
| whole | key | 94.79% | 3.11 s | 6.20 s | never | 97 | 10.74 |
| | **plan** | 95.37% | 3.01 s | 5.78 s | never | 108 | 10.73 |
| | outage | 94.96% | 2.91 s | 6.11 s | never | 183 | 10.81 |
| | standing | 94.63% [-1.2, -0.2] | 2.94 s | 6.27 s | never | 148 | 11.49 |

**Asking at the plan stays.** Asking at the key adds 270 ms to the median, which is then over the goal of 1.25 times the floor.

The design's estimate had asking at the outage 200 ms faster at the median and 300 ms at p99. It gained 7 ms, since the plan's
ask already travels while the switch opens. It was the only option to break Operator (6 cases in the whole storm), most likely because
each operator's open makes the ties hoard.

Standing grants make a small island quick (in the first build, one went from 2.19 s to 0.94 s). A larger one pays for a recall down the feeder on top of
its ask, and the p90 rises by 400 ms. The first build (1b353e9) restored 77% of one storm on time. An ask is for a switch's whole
draw, so it went on counting grants that had been recalled, and waited for ever. Only equal parts were tried.

## 4. A key at a member that dies

| option | commit | the switch below a silent holder |
| --- | --- | --- |
| Stranded | f7a4aa3 | stays closed |
| At once | d00f5b1 | opens as soon as the holder is given up, if its own part has a supply |
| Patient | the base | the same after 1.5 to 2.6 s |
| Late | 3e06a74 | the same as late as the 5 s allow |

With faults only, all four give the same figures.

| storm | option | on time | p50 | p99 | broken | needless blinks | radio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| reboots | stranded | 96.66% [+0.2, +1.1] | 2.51 s | 6.44 s | 8 | 37 | 3.35 |
| | at once | 95.90% | 2.63 s | 7.42 s | 5 | 110 | 3.42 |
| | patient | 96.08% | 2.54 s | 7.55 s | 6 | 47 | 3.37 |
| | late | 96.51% [0.0, +1.0] | 2.53 s | 7.96 s | 6 | 37 | 3.36 |
| dead | stranded | **86.79%** [-4.5, -2.6] | 1.15 s | never | **492** | 0 | 1.88 |
| | at once | 90.51% | 1.15 s | never | 10 | 28 | 1.92 |
| | patient | 90.32% | 1.14 s | never | 10 | 0 | 1.92 |
| | late | 90.32% | 1.14 s | never | 10 | 0 | 1.92 |
| whole | stranded | 95.56% | 2.97 s | never | 100 | 32 | 10.71 |
| | at once | 94.81% | 3.05 s | never | 126 | 64 | 10.73 |
| | patient | 95.37% | 3.01 s | never | 108 | 42 | 10.73 |
| | late | 95.45% | 2.98 s | never | 116 | 30 | 10.71 |
| dead and reboots | stranded | 82.58% [-3.6, -1.8] | 2.90 s | never | 437 | 68 | 4.01 |
| | at once | 85.82% | 2.97 s | never | 2 | 85 | 4.16 |
| | patient | 85.29% | 2.91 s | never | 4 | 101 | 4.11 |
| | late | 85.44% | 2.88 s | never | 27 | 68 | 4.08 |

**Breaking away stays, after a wait.** Stranding is best when the holder is only rebooting, by half a point. When it is dead,
stranding loses 3.5 points and breaks Restore, which is owed to the sections below. Waiting as late as possible wins back most of
the half point, and starts to miss deadlines.
