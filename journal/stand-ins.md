# Stand-ins, and why they did not land

**Loans, audits and detours stay.** Stand-ins restore up to 10 points more on a damaged fleet, but even their strict form breaks Holds.
A smaller rule, word of a trip round the silent controller, has the same flaw wherever it gains anything. Both are in the history.

| commit | what it holds | taken out by |
| --- | --- | --- |
| f2ae87d3 | Stand-ins in the simulator, in place of loans, audits and detours. It adds 1,268 lines and removes 1,443, tests included | 92fdab8c |
| 8b1be8a7 | Word of a trip. `LARKSPUR_TRY=timed` or `dated` picks the unsafe forms | 7b30579f |

Figures are the share that was live within 5 s, of the kW that `faults` could restore with nobody dead and no driver. They are on the cut-down
storms of `bench inputs --seed 9300000`, paired with the landing 99f3af49. ± is one standard error of the gain. Six storms are few, so read them as rough.

## Where the load goes

Each fault's lost kW was shared among its dark sections, and sorted by the controller that their refusals name.

| points lost; the silent controller is | `dead` | behind the ordinary relay | `slow-boots` | behind the ordinary relay |
| --- | --- | --- | --- | --- |
| The breaker that tripped | 0.6 | 1.3 | 3.3 | 5.3 |
| On the fault's path: line below it | 1.2 | **3.4** | 2.3 | **7.2** |
| In the island or on the fault's boundary: line below it | 3.2 | 3.1 | 4.8 | **10.6** |
| Any of those three places: its own sections, and line that is not below it | 2.5 | 2.8 | 16.7 | 18.7 |
| On a lateral | 1.7 | 1.9 | 1.0 | 1.1 |
| On the backup, or a tie | 2.2 | 2.3 | 10.3 | 8.1 |
| Not named, short of room, or late | 3.3 | 3.1 | 6.4 | 6.6 |

**Nearly all that the relay adds is line below a silent switch, which lacks leave.** There are two causes.

- With no driver, a switch that carried the fault's current gives leave by itself. A driver vouches only for its own relay's trip, so the question must reach the breaker.
- A driver is late. On a line of five sections, a switch on the fault's path could be killed 100 ms after the fault with no driver, and the tie still closed. Behind the relay it had to live for 350 to 400 ms.
  For a switch in the island, that is 200 ms against 350 to 500. `slow-boots` kills between 80 and 1,000 ms, so this window is most of its gap.

## Stand-ins

The switch that normally feeds a silent closed switch runs a second controller in its place, which is closed, can't move and has no fault sensor. It traps a key and books the load.
Its voltage is one that every member of both sections has read. Each life has a term, and the members adopt no lower one, so the real controller restarts when it wakes.
In the strict form it turns round only if the real controller told of this outage, and otherwise passes leave only for a trip.

| on time, % | landing | stand-ins | behind the ordinary relay: landing | stand-ins | datagrams |
| --- | --- | --- | --- | --- | --- |
| `dead` | 86.2 | 89.4 (±1.7) | 80.3 | 84.2 (±1.5) | +37% |
| `dead`, reach 2 | 87.7 | 93.4 (±2.3) | 81.8 | 92.0 (±1.1), 5 storms | +16% |
| `slow-boots` | 52.3 | 52.9 (±1.1) | 36.8 | 36.9 (±1.8), 5 storms | +20% |
| `slow-boots`, reach 2 | 52.7 | 57.8 (±2.7) | 37.7 | 41.0 (±0.7), 5 storms | +0 to 3% |

### The first prototype

It was built on 0.7.0, with no drivers, and played on 16 paired storms from seed 9300000. Its full form needed a wider exception to Holds, for any loss of supply within 1 s of an opening beside a silent controller. That was refused, so only the strict form was built again.

| on time, % | 0.7.0 | reach 1 | reach 2 |
| --- | --- | --- | --- |
| `dead`, with the wider exception | 85.1 | 88.6 (±0.9) | 94.5 (±0.9) |
| The strict form | | 87.5 | 90.9 |
| Passing no leave | | | 92.6 |
| Only deleting loans | | 84.0 | |
| Feeding beside a silent lateral too, which may close onto a fault | | | 96.2 |
| `slow-boots`, with the wider exception | 60.5 | 61.5 (±0.8) | 67.7 (±0.9) |
| The strict form | | | 67.1 |
| Never starting in the dark | | | 62.1 |
| `days`, 3 storms | 83.8 | 80.8 (±3.3) | 84.4 (±4.0) |

A manual bypass gave 95.2% in `dead`. An offline model put that row's ceiling at 89.4% and 93.5% for reach 1 and 2 with Holds unchanged, and that of `slow-boots` at 48 to 69% and 61 to 80%, where the roofline had said 88%.
An abstract model of keys and terms found one source in all 139,024 states, and two without the terms' fence.

| what failed | result |
| --- | --- |
| Starting before the link counts as silent | It gained a point in `slow-boots`, and restarted 115 healthy controllers |
| A stand-in with nobody beyond it | `normalize` was served with its switch open |
| Ignoring the load behind a source's dead breaker | It weakened Capacity, and gained only 0.2 points |
| Early builds, in the `silent` swarm | Four closes onto a fault in 4,500 seeds. One was a bug of 0.7.0 too, in which a shot ended a blind sensor's doubt |

### It breaks Holds

Both links of a plain switch become very slow, so its neighbours find it silent and a stand-in begins. A crew pulls its handle, and the breaker trips 180 ms later.
The stand-in takes both falls for the trip, and passes leave. The tie then closes onto line behind the hold. That happened on 5 of 8 network seeds, and a variant shows it with no driver too.

The second exception to Holds covers a controller that was *down or cut off*. This one was up, and its word was on its way. No neighbour can tell the two apart, however long it waits.
**So no protocol may rely on that exception for a controller that it has not heard from.** Today's controllers keep that line dark, and
`crates/verify/regressions/a-handle-behind-slow-links-holds-through-a-trip` keeps the four events.

We had guessed that the strict form kept Holds, because the `silent` swarm found no break. That swarm never aims slow links at a silent controller, and should before anyone tries this again.

### What else it lacks

- In 45 storms it broke Refuse 106 times, where the landing never did. Each was a `busy` that no other reason replaced. The cause was not found.
- It ran 800 seeds of `silent` behind the ordinary relay, from 9,430,000, and 235 had a stand-in. The bar was 30,000. It failed 27 against 26 without stand-ins.
  Both close onto a fault in seed 9430016, which needs no silent controller, and both give false answers (2 and 3).
- It is not in the model checker or the field program. Terms are latched only in the simulator. Nested silences, replays of relayed datagrams and settings groups are open.
- Its unit tests were not run, and `whole` was not measured.

## Word of a trip

The switch below a silent one asks the holder above, through their records, as it does for a lockout. The answer says that protection darkened that section, with no hold, and how long ago.
That leaves only the silent switch's own handle in doubt. Each form has another ground for dismissing it. All were behind the ordinary relay.

| the ground | gain | what became of it |
| --- | --- | --- |
| The silent controller itself told of this trip, with no hold | 0.0 (±0.3) in `slow-boots` at reach 2, 4 storms | Leave already follows that word within about 50 ms. No gain, so no code |
| It had been silent for 2 s, and the trip came within 1 s of the asker's last voltage | In one storm of `dead`: none at reach 1, and 10 points at reach 2 | Slow links break Holds, in 2 of 6 aimed runs. The asker must also look every 100 ms, or a freeze would hide when its voltage went |
| The same for any silence, as if drivers dated each fall | Not measured | It has the same flaw |

The relays' dated logs don't close the gap either, though that is only argued. They share no clock, so they give only lengths of time. With stamps up to 35 ms late, a log proves 65 ms of an 80 ms shot about one time in six.
Nor does it prove that the current lasted until the voltage went, which the first exception needs.

## What bounds each row

| row | goal | today | the bound |
| --- | --- | --- | --- |
| `dead`: reach 1; reach 2 | 89%; 93% | 86%; 88% | Stand-ins met both, but only with the exception that can't be used. Line below an unheard switch is 4.4 points, and 6.5 behind the relay. Today a [bypass](../docs/install.md#bypass-a-dead-controller) is the way to win it |
| `slow-boots`, reach 2 | 72% | 53% on these storms | The breaker, the silent switches' own sections and the line that they cut off lose 20 points, and backups and ties 10. Even stand-ins gained only 5 |
| Either, behind the relay | Within a point | 6 and 15 points behind | The two causes above. A quicker driver should win back most of the second |

## What to try next

1. Shorten the driver's delay. It needs no new rule.
2. A stand-in that passes leave only for an outage that the real controller told of. It would still serve backups and laterals, and needs no exception. It was not run.
3. If owners would accept it, let "cut off" in Holds mean that nothing from that controller arrived in that second. That weakens the promise, so it is not a developer's choice.
