# Waiting for a controller that reboots

## The problem

With faults alone 99.3% of the load came back on time, and with reboots 96.4%. We had put that down to delay, which lets another
fault take the backup first, and had tried to leave room for it (see [the planner](planner.md)). That guess was wrong.

Reading six of the ten costliest cases move by move showed one pattern. A controller was silent for 0.9 s, its
neighbours gave up on it, and a plan went round it through a weak tie. That fed a few hundred kW in the middle of the island.
Live load is never moved, so when the controller came back half a second later the strong tie could no longer reach the rest.
In one, 5,246 kW were restorable and 985 came back, all of it early. The loss came from haste, not from delay.

## How we measured

Each storm on 12,000 controllers was cut into its independent groups of faulted and tied feeders, which run five times faster and
replay one at a time. Seeds 100 to 159 give about 2,200 faults, and 100 to 249 about 5,500. These seeds were tuned on; the
published figures use others. Two runs that differ only in timing differ by about 0.05 points.

## Options

| design | with reboots | what else |
| --- | --- | --- |
| Give up after 0.9 s (b9936dd) | 96.36% | 340 needless blinks |
| Give up after 2.9 s, everywhere | 98.73% | No blinks. But on a deep feeder the way round takes over 2 s, so a death breaks Restore. |
| Wait as long as the slowest way round allows (bca126f) | 98.35% | Chosen |
| The same, and a task outlives its sender's restart (3ae83fa) | 98.41% | |
| That with no limit from the way round | 98.62% | The most that a cleverer rule could gain |
| Plan twice, with and without the silent controller, and wait only if the first is better | not built | It could gain at most the 0.2 points above. |
| Undo a lesser plan afterwards | not built | It blinks customers who have just come back, and there is seldom time for it. |
| Charge a plan more for a backup that is dark or has not told its room | no change | Not kept |

The wait is worked out once, from the normal layout: 4.6 s less the longest task, ask and pair of moves that could start here.
A backup's controllers can't know how old the outage is, so they report "stalled" at once and the tie applies its own patience.

Quicker links and restarts (see [links](links.md)) then took it to 98.60% on the 5,500 faults.

## What failed

| found by | defect | mended in |
| --- | --- | --- |
| swarm | The wait assumed 32 ms hops. On 100 ms radios it ate the whole deadline. It now uses the measured round trip. | 2215122 |
| swarm | Waiting 2.9 s left no time for a second controller to fail, though neither was on the path that was owed. It is 2.6 s at most, and after it a silence counts at once. | 12cc77f |
| swarm | A controller that restarted late in an outage began its wait afresh. Its neighbours now tell it. | f2c31e0 |
| model | Two restarted members told each other that, for ever. Each now tells only what its own clock shows. | 67e5226 |
| storms | A restarted planner planned from its first few records, took its tripped breaker to be closed, and fed the island from two weak ties. | 3ae83fa |

The price is real. A third failure in a row, or a second on a deep feeder, can still miss the deadline where hastiness would
have met it. And a controller that has just died for good costs its island up to 1.7 s more.

## What is left

Of the 1.4 points still lost, 0.6 are lost with faults alone too: the all-knowing planner knows which later fault will free
or want a backup. The other 0.8 are outages that met two or three more events, such as a second fault on the backup and then
its own reboots, and came back at 5 to 6.5 s. We found no common cause among the twelve worst.

With operators' switching another 1.5 points go to holds. In the seven costliest that we read, a load transfer had switched off
or held the best tie for most of the 5 s. The checker's planner counts a tie that was free for any one second, so part of
that could not have been restored by anyone. We left the checker as it is: a gain made there would show nothing.

## Slow boots

A field computer takes 20 to 60 s to boot, and then the wait buys nothing. Haste costs 2.4 points where reboots are short, so it has to be a setting: the grid's `reboot_ms`.
If that is 2.6 s or more, nobody is waited for beyond the latest datagram that the promises allow, and a switch below breaks away as soon. These are 32 `slow-boots` storms from seed 5100000.

| wait | on time | of what was restorable with nobody dead | curve at 2.5 s | dark seconds |
| --- | --- | --- | --- | --- |
| 2.6 s | 70.5% | 59.8% | 47.8% | 5.80 |
| **0.9 s** | 71.6% | 60.9% | 61.5% | 5.46 |
| 0.4 s | 71.9% | 61.3% | 62.1% | 5.41 |
| The roofline | 94.4% | | 85.5% | 2.41 |

The shortest wait gains too little to show, and would give up a running controller behind one late datagram. The rest of the gap is load that only the silent controller could vouch for.
The roofline is too kind there, since it sees a dead switch's position and needs no key from it.
