# 0.7.0 under stress

A model put release 0.7.0 through clients' histories, an upgrade and ordinary life, so the findings are model-labelled. It saw no unsafe move, and the upgrade lost nothing. The machine was busy, so real times are rough.

## Finds

Each had a control that passed.

| what happened | likely cause | where it stands |
| --- | --- | --- |
| `status` listed nothing for a pole whose disk was full. At the next fault its driver exited again and again, and healthy line stayed dark, in 3 of 3 tries | Nothing looked at rest, and the lab's full disk spared the driver | It now shows as `not_ready` beforehand. The load still stays dark |
| Behind drivers, one booting plain switch above a fault kept the line beyond it dark for 36 s, in 6 of 6 | A driver vouches only for its own trip | Still so. [Two cures broke Holds](stand-ins.md) |
| A DNP3 cabinet lost power in a planned outage. After the `release`, healthy line waited for a repair report, in 3 of 3 | The gap counts as possible fault current | The manual [allows it](../docs/relays.md#gaps) |
| At 50 kbit/s, `ask events` overflowed a radio, and healing went from 0.8 s to about 3.2 s, in 5 of 5 | A fixed repeat of 200 ms, and answers that ignored `--radio-kbps` | No cure is recorded |
| Two `normalize` orders 4 s apart made `sim` report a false answer that was true, in 5 of 5 | The checker did not count an order two ties away | Mended, with a regression |
| With feeders ten times as long, `study` went from 5 s and 130 MiB to over 2,370 s and 20 GiB, unfinished | Each fault simulates every tied controller, and many run at once | No cure is recorded |

## Clients' histories

174 rounds made 192,942 calls. The unchanged judge found 95 breaks in the first 102 rounds, and **91 were its own**: it did not know that unknown outcomes had become `interrupted`, which also left one rule unchecked.
Three were a known issue, in which automation went off again when a link healed. One was not traced: amid slow disks, a `close` was `busy` after 1.2 s in the queue.

The other 72 rounds showed two more stale rules. Once, an advising feeder's section read `busy` for under 3 s, which counted twice and was not traced. With the judge mended those six cases remained, and it caught all 32 forgeries.

## The upgrade from 0.6.0

A fleet of 23 switches on bench relays was upgraded twice over DNP3 and twice over Modbus.

- Holds, tags and their holders, modes, the located fault, the bypass, keys and a revocation were all kept. So were all 65 logged moves and 165 events.
- A fault and an open at a panel, which came while everything was stopped, were healed and held within 3 s of the start.
- All 397 options of 0.6.0 remained, and going back worked.
- Healing was off for 3.1 s, with the programs already in place.

But the steps had the programs replaced after the stop. They were 46 MB, or 25 minutes a pole at 250 kbit/s, and one group of the generated 12,000 has 10,349 controllers that must stop together. That led to [a package that installs beside the running release](a-package-for-a-pole.md).

## Ordinary life

**In virtual time,** 2,140 runs on 80 controllers, 889 of them behind drivers, had slow boots, area outages, dead cabinets, clock steps, full disks, slow radios and lost substations. All 1,559 that ended with `normalize` returned wholly to normal.
Twenty exited 1: eleven for the checker's fault above, two for the dead controller, and seven for lateness or a reason.

**On 1,410 processes,** ten storms in 9.5 minutes had 118 faults, with 300 orders a minute during half of them, and the console, a gateway and `watch`.

- All restorable load was on time, and every storm ended wholly normal.
- Mean memory went from 459 to 467 KiB, and levelled. The console's stayed at 30 to 39 MB. The logs grew from 34 to 103 MB in all, short of their caps.
- The console showed moves in 0.56 s at p99, and SCADA in 2.1 s.
- The machine's disk stalled, so 19 late views and 11 tags of unknown outcome prove nothing.

A second run had a 60 s outage of 362 controllers' links, three feeders' cabinets down, and a lost substation. It returned to normal each time, but was starved once.

**A clock at 1970** changed no protection or order. Events from across the reset dropped out of `report`, which named the gaps.

**At ten times the size,** `import` (to 80,000 buses), `provision` and `study` (to 12,000 controllers) grew about in proportion, but for the long feeders above. `provision` of 120,000 was stopped after 400 s at idle priority.
