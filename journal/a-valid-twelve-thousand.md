# A valid storm on 12,000 processes

**On a quiet machine of 32 cores the whole storm was valid on five fresh seeds of five, and broke no "always" promise. 0.8.0 was void in six runs of six.**
The aim was five runs under half of every limit, and only one was. [The code that landed](#the-code-that-landed) was valid in five more, and under half in three. **Under a busy hypervisor, three more fresh seeds were all void.** The disk has the least room.

## The runs

They are of 0.8.0 (54b1331c) and 63446844, in turn on one machine with 32 virtual AMD EPYC cores. No tuning used these seeds. `scripts/measure_storm.py --seed N` repeats one.

| seed | | mean wait, ms | longest wait | longest sync | cores, with the lab | on time, % (`sim`) | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The limit | | 3 | 250 | 500 | | | |
| 8310001 | 0.8.0, void | 7.8 | 3,426 | 2 | 20.1 | 78.0 | 43 |
| | Valid | 1.0 | 85 | 229 | 11.3 | 98.6 (98.4) | Operator 1 |
| 8310002 | 0.8.0, void | 7.6 | 1,649 | 5 | 18.5 | 91.0 | 9 |
| | Valid | 0.7 | 106 | 309 | 10.9 | 100.0 (99.7) | Operator 1 |
| 8310003 | 0.8.0, void | 10.9 | 4,539 | 226 | 21.8 | 61.5 | 56 |
| | Valid | 1.9 | 149 | 438 | 13.0 | 97.3 (97.3) | Agree 5 |
| 8310004 | Valid | 1.6 | 154 | 99 | 12.3 | 95.4 (94.3) | Operator 3 |
| 8310005 | Valid | 2.1 | 81 | 373 | 12.3 | 98.6 (99.3) | Operator 3 |
| 8310014, on 16,000 | Void | 7.7 | 214 | 470 | 15.2 | 95.3 | Agree 49, Operator 2 |
| 8310015, on 20,000 | Void | 22.5 | 321 | 776 | 17.4 | 89.0 | Agree 3,268, **Holds 4, True answers 4**, and 19 others |

The plant was at most 38 ms away in the valid runs, and at most 0.2% of datagrams were late. The two large runs needed a higher `kernel.pid_max`.

**A busy hypervisor still voids a run.** On another machine it stole 4.5 to 6.9 cores during five runs: three of 0.8.0, and two with the prototypes' rig but none of the later cuts.
All five were void, with syncs of 1.7 to 5.6 s. The sixth lost nothing, and was valid with a longest sync of 25 ms.

The new code met such a machine too. There 63446844 ran in turn with fe8b6bf7, which also has 0.8.0's trimming of memory back, and so takes 524 KiB a controller and not 390. **All six runs were void.**

| seed | commit | cores stolen | mean wait, ms | longest wait | longest sync | µs a turn | "always" promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8330001 | 63446844 | 1.5 | 6.6 | 221 | 761 | 91 | None |
| | fe8b6bf7 | 5.3 | 22.3 | 430 | 1,205 | 126 | Holds 18, True answers 33 |
| 8330002 | 63446844 | 2.5 | 12.4 | 309 | 1,335 | 110 | Holds 17, True answers 43 |
| | fe8b6bf7 | 4.3 | 14.0 | 353 | 1,325 | 114 | Holds 7, True answers 14 |
| 8330003 | 63446844 | 9.2 | 31.2 | 997 | 3,198 | 143 | True answers 5, Own switch 4 |
| | fe8b6bf7 | 11.1 | 46.7 | 797 | 2,032 | 167 | True answers 3, Own switch 3 |

The later commit was slower each time, but lost more to the hypervisor each time, so these runs don't say what the trimming costs. It has no valid run here.

### The code that landed

68530046 has the trimming back too, and all the day's fixes. It ran in turn with 0.8.0 on a quiet machine, which lost at most 0.1 cores to its hypervisor, on five more fresh seeds.
**All five were valid, and broke no "always" promise. Three were under half of every limit.** So the trimming costs no time that shows.

| seed | | mean wait, ms | longest wait | longest sync | cores, with the lab | on time, % | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8340001 | 0.8.0, void | 8.0 | 4,875 | 7 | 19.9 | 78.6 | 102 |
| | Valid | 0.9 | 110 | 185 | 11.7 | 94.8 | None |
| 8340002 | 0.8.0, void | 4.0 | 729 | 2,648 | 21.7 | 90.8 | 2,547, with True answers 22 |
| | Valid | 1.1 | **232** | 198 | 11.8 | 97.8 | Operator 1 |
| 8340003 | 0.8.0, void | 8.5 | 4,542 | 2,053 | 23.2 | 67.3 | 1,727, with True answers 5 |
| | Valid | 0.8 | 119 | 224 | 10.9 | 95.1 | Operator 1 |
| 8340004 | Valid | 0.8 | 115 | 118 | 11.3 | 95.4 | Restore 3, Refuse 3, Operator 2 |
| 8340005 | Valid | 0.5 | 113 | **263** | 10.0 | 96.5 | None |

The misses that were read are orders refused for a hold that may be newer, line left to an operator in doubt, and a `release` refused for 5 kW of room that it didn't lack.

## Where the time goes

"Before" is 91 faults in those three storms of 0.8.0 under the busy hypervisor (seeds 6189570, 6191010 and 6192640), so it shows 0.8.0 at its worst. "After" is 185 faults in the five valid storms.
The limit is the checker's floor: protection, switch travel and mean hops.

| ms from a fault's first current | before: half | 90% | 99% | last | after: half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Located | 247 | 3,308 | 6,911 | 6,911 | 117 | 158 | 1,389 | 1,683 |
| Isolated | 644 | 3,816 | 7,295 | 7,295 | 522 | 551 | 1,759 | 2,198 |
| Restored | 6,375 | 10,985 | 15,161 | 15,161 | 2,636 | 4,761 | 8,695 | 8,929 |
| The limit | 980 | 1,230 | 1,755 | 1,755 | 980 | 1,255 | 1,705 | 1,730 |

| | before | after |
| --- | --- | --- |
| From a storm's first fault until half are restored, s | 11.8 to 13.2 | 6.4 to 9.4 |
| Until 90% are | 13.1 to 14.6 | 9.3 to 13.4 |
| Until the last is | 13.4 to 17.7 | 13.6 to 14.3 |
| The limit for the last | 10.9 to 15.2 | 9.6 to 14.0 |
| A controller's time until the 90%: computing | 0.073% | 0.058% |
| In the kernel, mostly sending and waking | 0.072% | 0.051% |
| Waiting for a core | 14.5% | 2.2% |
| Waiting for the disk | 45.5% | 2.0% |

Otherwise it slept.

| mean ms of a restoration spent on | before: first 90% | last 10% | after: first 90% | last 10% |
| --- | --- | --- | --- | --- |
| Protection and travel | 772 | 813 | 799 | 1,034 |
| A controller's reboot | 4,364 | 9,478 | 1,155 | 2,682 |
| An operator's order | 283 | 1,983 | 279 | 1,696 |
| Another fault | 1 | 161 | 7 | 130 |
| Only messages and timers | 14 | 80 | 109 | 209 |

**The last ones wait for reboots and operators' orders.** So a faster machine now buys validity, and only the protocol can shorten a restoration.

## What each change gained

The prototypes were [measured singly on 0.7.0](twelve-thousand-on-one-machine.md#what-each-patch-gained). On 0.8.0 the first fifteen together were valid in 9 storms of 10, and all eighteen in 10 of 11. But on three storms that they were not tuned on, they were valid once.

| change | its own gain |
| --- | --- |
| Meter the logs' and notes' threads | None. It is stricter, and they are often the longest wait |
| Send nothing to a dead controller | 0.1 to 0.3 cores of the relay, measured with two other patches. Linux seems to walk all 12,000 sockets for each such datagram |
| Keep off the core that takes the disk's interrupts, and keep each controller's syncs to one core | 4,000 bare writers went from 14,000 syncs a second to 23,000 |
| [The build](the-field-programs-build.md) | 4 to 6% of a turn |
| [Fewer syncs](fewer-syncs.md) | The disk's requests fell from 234,000 to about 127,000, on different seeds |
| [Fewer wake-ups](fewer-wake-ups.md) | Datagrams fell from about 2.05 million to 1.8, on different seeds |
| Rounds of 1.8 ms in a crowded host's relay | 14% of the relay in both of two storms, with the cores split between the two ways. A datagram may now be 0.9 ms early or late, and a hop on fiber takes about 0.3 ms longer (argued) |
| The logs' threads take turns in real time | The longest wait was 41 to 125 ms in four storms, against 120 to 204 in four on fair shares, on other machines. With blank logs, on the same seeds and machine, it was 55 and 31 against 86 and 90 |

Real time for the logs' threads had failed on 0.7.0, before the disk's interrupts had a core to themselves. It may still move some waiting from the cores to the disk:
its longest syncs were 51 to 438 ms, against 3 to 56 on fair shares, but those runs were not on one machine.

## What failed, or was taken out

| try | result |
| --- | --- |
| Blank logs laid out before the run (5d10cf96) | It spared the disk 12% of its requests. With it, and the logs' threads on fair shares, five storms had no wait over 117 ms and no sync over 113. **But it is a kinder disk than a new pole has,** so it went. The controller itself could make its logs as it starts, which was not built |
| `recvmmsg` and `sendmmsg` in the relay (67b53593) | 1 to 5% of the relay, and 1% with the longer rounds |
| Six cores aside, and not eight | Void twice in two: the logs' threads waited 302 and 535 ms |
| Ten cores aside | Valid twice, but the mean wait nearly doubled |
| Six cores for the syncs, and one for the lab | A wait of 306 ms in one run of two |
| Letting the syncs spill onto the lab's cores | Void twice in two, with waits of 265 and 1,615 ms. They seem to gather on one core |
| A journal that all logs share | It could lose synced records, and never landed |
| Prefetching on waking; malloc's cache | Within 4% |

We first took the longest wait for the controllers' own. The relay on their cores was at most 7 ms late in a run whose longest wait was 306 ms, which pointed to the logs' threads.

## Why syncs stall

On ext4 with no journal, 101 syncs of one block made 305 requests: the data, the inode with its new date, and a flush. The virtual disk has one queue.
Under a busy hypervisor it served at most 10,000 requests a second, while the storm asked for 12,000 on average. Then 6,000 threads or more stood in line, and the operators' orders timed out.
Other work on the machine does the same: it stalled the disk in three storms of four beside builds. Nothing in the lab can add to the disk, so only fewer syncs help.

## An overloaded run must not count

A storm on 16,000 once counted as valid while it broke Agree 1,551 times. No one wait passed 250 ms, but waits add up over 30 hops. Agree had held at a mean of 3.3 ms and broken at 8.
So a run is now void if any one host's mean passes 3 ms. That limit was set before these runs, and it is all that voids the 16,000 above.
A host with under 20,000 turns is not judged so, since the kernel sometimes counts a whole sleep as a wait. That leaves out the small tests. The mean is of the whole run, so a long calm dilutes it.

## The review of the rig's patches

- They change no setting of the machine. The core with the disk's interrupts is only looked up.
- Without real-time priority, with under 8 cores or under a quota, a crowded host fell back to fair shares in silence. It now says so.
  Of two storms on 1,300 processes and 8 cores without root, one exited 0 and one 2, for a cause that was not read. `ulimit -r 2` was not tried, since the machine refused it.
- A copy of the program that got no huge pages stayed in memory, and the lab named a constant that musl lacks. Both are mended, though no build for musl or another processor was made.

## What valid runs break, and `sim` doesn't

1. **A `release` is not done, in doubt of what its hold darkened:** four of the five valid runs, and one of their five in `sim`. It needs no scale. The prototypes' study cut four such storms down to the feeders round it, and `sim` then showed it on up to 6 seeds of 20.
2. **Agree, five times** on 8310003, whose longest sync was 438 ms. The two that were read show one open switch as unknown after 2 s. Not traced.
3. **A `close` that is wrongly refused,** as `no_capacity` (8310004) or `held_open` (8310005). `sim` refused another so on 8310004.
4. In tuning, with no `sim` beside them: Restore up to 20 times in a storm, and on seed 720000 a refusal that named a hold which was not in the way, and a `busy` that lasted over 5 s.

**Void runs with a stalled disk broke True answers up to 43 times, and four of them broke Holds.**
On 8330002 a `release` of the tie T1009 was served with the switch open, and three seconds later the tie closed. Two switches on a slow disk show the same, with no wrong move:
[the checker misread a late answer](bugs/lab-and-checks/a-late-answer-to-a-release-ends-a-newer-hold.md), and has been corrected. The large storms have not been run again.
Those runs also refused a `close` because another order had set a protection while it waited for the log. That refusal is true, but the checker can [credit the `close` with a `release`'s move](../known-issues/harness/a-close-is-credited-with-a-releases-move/about.txt).

## What stands in the way

| goal | now | in the way |
| --- | --- | --- |
| Under half of every limit | 1 run of 5 | The longest sync in three runs, the mean wait in three and the longest wait in two. The storm's worst second still fills the controllers' 24 cores |
| 8 cores with the lab | 10.9 to 13.0 | The controllers alone take 8.5 to 10.2, at 10 turns a second and 62 to 76 µs a turn, where an empty process takes 40. The profile is flat. The relay takes 1.6 to 1.9, at about 15 µs a datagram and 26 a round, and three quarters of that is the kernel's. The plant and the reports take 0.7 |
| 20,000 with no Agree broken | Under 16,000 | The peak would need about 40 cores, so half the wake-ups (argued) |
