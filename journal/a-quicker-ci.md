# A quicker CI, with less left to chance

## The problem

At 0.8.0 a run took 44 to 53 minutes on 32 cores, so it could be tried only once before a submission. These are from one run's log:

| step | core-seconds | seconds into the run |
| --- | --- | --- |
| `swarms`, in both programs | 23,900 | 936 to 1,994 |
| `retry` | 13,000 | 2,257 to 3,115 |
| `public-grids` | 4,100 | 256 to 1,186 |
| `test`, then `growth`, on five cores | 2,400 | 256 to 1,440 |
| `field`, on two | 142 | 793 long |
| Real storms, alone | 600 | 1,994 to 2,257 |
| Builds, mutants, model and the rest | about 16,000 | |

That is 60,000 core-seconds, or 31 minutes if no core were ever idle. The real storms add four that nothing may share. So a better schedule alone can't reach 20, and work has to go.

## Less work

[The first changes](reading-the-comparison-again.md#is-each-as-strict) were measured on 310 seeds that often fail. Playing a failing seed once took them from 326 to 237 core-seconds, and keeping the landing's plays to 174.
Sharing replays took one seed from 67 to 54, and gained nothing on 400 others. One queue of swarms saves no work, and only lets them start early.

The gains of the later ones are counted, and were not timed.

| change | gain |
| --- | --- |
| The landing and its results are kept in the user's cache, and not in `target/`. A submission is checked in a fresh clone, where the old place was always empty | About 11,000 core-seconds, in each run but a machine's first |
| `retry` asks whether any one kind fails on seven seeds, and not all kinds together. It then plays the landing on those seeds first. The others can only be cures, so they are played only if it still looks like a rise | Up to 40 plays of 16 to 48 core-seconds for each storm. No verdict changes |
| `direct` is gone. All its tests ran again in `test` | Little |

| not done | why |
| --- | --- |
| A faster simulator | Four profiles, of three swarms and of case533, are flat. The largest entry is `memmove`, at 6%, and the next is under 5% |
| Going on with an aimed rehearsal from a copy of the world | Rehearsals are 32% of a swarm, but the first is always whole, and a controller can't be copied while a write is out. We guessed at 35 s of a run |
| Stopping the landing's swarms once enough cures are known | A scenario that only the landing draws can also fail in the tree, so the verdict could change |
| Keeping the tree's own results between runs | A gate should play what it judges |
| Long chains at `nice 19`, above the swarms | The kernel takes a core for free only if all its work is at idle priority, so real-time checks would wait more |

## The schedule

The swarms start once their two programs are built, and fill whatever the other builds leave. `growth` and `field` left the longest lines, and share five cores. `field` still runs one test for each core.
The known issues' scripts follow `web` on its 13 cores, with a core each where they had half of one.

## What could fail by chance

| check | cause | now |
| --- | --- | --- |
| `web`, `dnp3`, `field`, `known-scripts` | The mutants' build wrote beside them | It ends first, with the other builds |
| `direct` | It ran unit tests that read the clock, on no cores of their own, beside four builds | They run only in `test` |
| The storm on 12,000 | [One excuse, for one seed](reading-the-comparison-again.md#the-storm-on-12000-controllers) | Mended |
| `growth` | See below | Unchanged, after a replacement that was no longer as strict |
| `tests/swarm.rs` | See below | Unchanged |
| A wrong move that 0.8.0 has too, which new timing brings into CI's seeds | The bug | Unchanged, since any rule that let it pass would be an excuse. It is the same on every run of one commit, and is now printed when it is found |
| Real storms that starve | None was found in CI itself, which runs nothing beside them | Unchanged |

### `growth`

It read each controller's least memory over four seconds of storms, which relied on a trim every second. Starved controllers had gained 16 and 64 KiB by that reading, where 4 are allowed.
Then trims came to wait for a calm, or for 30 s, and the reading showed only how long ago the last had been.

| reading | KiB gained from storm 50 to storm 100 |
| --- | --- |
| The least over 4 s of storms, as before | 22 and 21 |
| The least over 32 s, which has a trim. This was our first guess | 12 |
| The least over 50 s | 5.4 |
| **The level in a calm** | 2.3 and 2.3, at a load of 50 to 800 on 32 cores |

After a trim a controller's next steps take 15 to 35 KiB back, so the least depends on when the reader looked. In a calm the fleet's mean then stays within 1 KiB.
The storms and the limit are the same, but a calm of 26 s now follows each fifty. So memory that piles up only until the next calm is no longer seen. The test itself then read 2.0 KiB, and failed on 8.1 with a planted leak of 48 bytes a second, which is 5.9 KiB. The 2 KiB are real, and are not traced.

**That reading was taken out again.** [A second reader](second-reading-after-0.8.0.md) found it an easing: a test had failed, and its timing had been changed. So the test is 0.8.0's, and the product gave way.
The heap is trimmed every second again, and the stack is not given back. 75904cb4 has the rarer trims. They had saved 146 KiB a controller, and no time that was measured.

### Four failures in a thousand seeds

The review took the failing seeds for a lottery, which a change of timing would lose once in twenty. We meant to hold the same rate over the 20,000 seeds that CI plays anyway. A measurement stopped that.

Of 5,000 seeds of `all`, 21 fail: 4.2 ± 0.9 in a thousand. The first thousand have two, and the fourth has eight. So the limit holds for those seeds, and may not for the swarm.
Nor are they luck. Each of the 21 fails in 0.8.0 too, and 17 fail on all of eight other network seeds. They are bugs, all of them missed deadlines, and only mending those gives the test more room.
