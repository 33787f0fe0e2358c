# Trying to break the quicker driver

A tester who had written neither read [the driver's shorter waits](what-a-late-close-waits-for.md) and [the links' fewer wake-ups](fewer-wake-ups.md), and aimed runs at both. Each break was played on 0.8.0 too.

## The driver

| tried, behind the ordinary relay | runs | broke an "always" promise |
| --- | --- | --- |
| Faults, handles and lost sources within 200 ms of each other or of a move, with sensors that die just then, and restarts. A fifth had `relay_lines`, and a few were polled | 7,000 | 7 |
| Two faults, or a fault and a handle, with switches of 35 and 60 ms, after the fix below | 5,000 | 5 |
| Nine swarms, on fresh seeds | 3,600 | 2 |

**One break was made commoner:** [a queued reset wipes a breaker's new fault](bugs/drivers/a-queued-reset-wipes-a-breakers-new-fault.md). It showed on real processes too. No rule had changed there. The close only came sooner than another wait ended.

The others are about as common on 0.8.0, and showed only in the simulator. Most need dead voltage sensors. Those that repeat well are in `known-issues/drivers`.
Nothing broke Holds, One source, Switchgear or Own switch.

## The links

260 runs had feeders of 11 to 30 hops, with 5% lost and 10% late. Sixty had only bursts of switching. The rest added one-way cuts, kills and pauses, and 80 of those had radios of 19 or 64 kbit/s, where no deadline binds.
Neither version broke a promise. How soon a silent neighbour is noticed was only read, and not measured.

## Left untraced

- Behind relays with no log, a healthy section is located on 3 of 20 seeds, as on 0.8.0. One story has a sensor that flickers just before a fault. The other has a source that fails just after a trip, with solar.
- `held-line` 77100038 breaks Durable on 1 of 20 seeds. A `release` is served while its breaker is closing, perhaps for another reason. So it may be the checker's mistake.
- With three dead sensors, a fault that strikes in a dead time is closed onto on 3 of 20 seeds, and on 4 with 0.8.0.
