# A store is proved current, or it counts as lost

## The problem

Release 0.7.0 believed whatever store it found. An old image of a computer looks just like a restart, so only the neighbours' copies could tell. [With those gone too](lost-latches.md), a crew's tag was lost
and its section was energized, on real processes as well. An old store also forgot a close that was under way, and its bookmark played an old trip again. And the `stores` swarm let a version fall in about 2 runs of 1,000.

## The options

| option | verdict |
| --- | --- |
| After any start of the driver, only a neighbour that has kept running is proof | Tried first, in a prototype. It saved the tag, but needless tags failed 57 of 300 `reboots` runs behind a driver, against 2. It is kept as the second proof. |
| One bit in the relay, set while any protection stands | This was the design, and it was not built. With the bit set, a store that has one tag looks the same as an old copy that lacks a second. So a loss of power to a feeder would tag both sections of every switch that has a hold or a tag, which is how a storm leaves them. A new feeder only advises, so the bit could not stand for a mode either. Nor does it say anything of versions. |
| A number that the driver writes to the relay | Not built. The DNP3 master has no analog output, and we found no manual that says such a register outlasts a loss of power. |
| **A counter in the relay, which the driver pulses** | Chosen. It is exact, so it hangs no needless tag. It needs only a counter and a pulse, which both protocols' maps already have. |

The Modbus map already asks for counters in the relay's logic that outlast a restart. The manuals of GE's D30, L60 and L90 describe eight counters that any logic signal can step. The excerpts that we could open end before they say
what a loss of power does to them, so **that is not confirmed for any real relay**. A counter that forgets shows 0, which proves nothing.

We first thought that a bad counter could cost only tags. A trial on the bench showed two ways in which it passed an old image. One that had stopped agreed with every copy made since, and nothing reported it. So it must now take a step at each start,
and one that stops makes its feeder `not_ready`. After a reset the store began again at 1, and the count later came by an old image's number. So the counter is now pulsed up to the store.
An old image can still pass during that climb, or if the store is lost along with the count.

The store is saved first, and the pulse follows before anything tells of the change. So a counter is level with a current store or just behind it, and is ahead only of an old one.
An open doesn't wait for its pulse. The doubt itself is saved, since otherwise a second restart would find a store that agrees with the counter.

An old store is discarded, and not mended. Its bookmark would hold the switch for a trip that was released long ago. Where only a neighbour shows a store to be old, it is still mended from that neighbour's deposit.
Orders wait up to 1.5 s for the members, since an `open` was otherwise served before word of a close under way had come. With no witness left nobody can bring that word, so an unproved store that finds its switch open also lets one `operate_ms` pass first.

A spur has no other member to vouch for it. Where the relay can't count, a tag there now waits for the members on the switch's other side, who can then vouch. Otherwise every restart at the end of a line would tag it.

## Versions

The three falls in 1,500 runs were all a new computer's own version, after its forerunner had restarted out of its neighbours' hearing.

| option | verdict |
| --- | --- |
| Show "unknown" until every neighbour has vouched | This was the design, and it was not built. No neighbour can vouch for a version that it never heard, so it would not have cured those three. One dead neighbour would also make every `open` an unknown outcome. |
| Leap far above what the neighbours hold | Not built. The next lost computer leaps from a neighbour that may not have heard of the last leap. |
| Count on from the date | Not built. Stamps spread to the whole grid, so every record would grow by five bytes, and a clock can step back. |
| **Begin an era at the relay's count** | Chosen. The count is higher for each store that replaces another, whoever remembers what. It lifts only that switch's versions, and no stamp. |

A record gains a field, which is 0 and costs no byte until a store is replaced. The first form ignored a log of an earlier era. A discarded store with no neighbour in touch then showed no position, which three scripted tests caught.

## What it gains and costs

| the `stores` swarm | 0.7.0 | with this rule |
| --- | --- | --- |
| Runs that broke an "always" promise, from seed 7100000 | 4 of 1,500 | 0 of 3,000 |
| Runs that failed in any way | 2.1% | 2.4% |

Those were measured before [held line](held-line.md) came back only by an order. With that rule, a lost store can't tell what its hold darkened, so a `release` there is refused and the operator must give `close`.
Old copies now meet that as new stores do. It happens in 34% of `stores` runs, from seed 0, and that rule alone had allowed for 20%.

A close waits for one more request to its relay. Of 300 runs on stalling lines, 109 were late against 101, which is within chance. On ordinary lines it was 2 against 2.

## What changed in the judges

- The checker allowed a new store its precautions, and an old one none. It now allows both the same. Without that, 292 of 1,500 runs failed for the tags and holds that this rule asks for.
- A move that is under way when its store is lost counts as sluggish, since the driver can't date it. The checker had called the true answer "may yet move" false.
- The lab kept a killed driver's belief that its mode was fresh, which no store has. It now loses all that a real driver does, but for an unsaved watermark.
- Five scripted tests put an old store back and expect it to be kept. They now run with `no_store_count`, which is where that still happens. So does one regression, and another gives `close` in place of `release`.
- `a_relay_that_lags_by_a_shot_keeps_its_sensors` wanted a close within 10 s on each of 200 seeds, though its lines restart controllers at random. It misses that on 7 of 3,000 seeds with the pulses, and on 7 without.
  So any change of timing failed it one time in three. A restart now gives the close 5 s more.

## Local mode

Many relays refuse every control in local mode. A tag that was hung then left the counter level with an older image, and was lost if all the computers round it were restored.

| option | verdict |
| --- | --- |
| Confirm no tag until a relay has counted it | Not built. Crews put every relay round their work in local mode, so such a tag would never be done. |
| Let the relay's logic step the counter as it enters local mode | Not built. A current store would be discarded whenever a visit fell while its driver was down. |
| **Distrust a store if a person has been at the relay since it was last served in remote** | Chosen. The store, the log and `panel_opens` each show that. The store is kept, and a running neighbour still vouches for it. |

The driver also tries the pulse in local mode, one at a time, which is exact on a relay that takes it. On 250 runs of `switchgear` behind drivers, 19 failed with the rule and 19 without.
The checker had not known of the tags that such a start hangs, and called the true answer about them false. It now knows them, so answers may name them. At first they also excused deadlines, as a lost store's do. But nothing was lost, and the promises count line that is left to an operator in doubt against Restore, so it counts. That is a known issue. It broke no further run among 500 each of `switchgear` with and without drivers.

## A move that is lost with its store

A store that is lost during a sluggish close looks like one that is lost at rest, unless a neighbour heard of the close. With no witness both sections are tagged.
We expected a parallel where the witnesses had run on but lost touch just before the command, and planned to have them compare the relay's count with the last that they had heard.
In 84 aimed runs no second switch closed, by an order or by itself. Each time the dark section had become a suspect, with the store of the switch that had its key. So nothing was built, and both stories are tests.

## What is left

- A relay that refuses the pulse in local mode, and whose log no longer has that spell, still passes an old image if nobody opened it at its panel. DNP3 events are gone once they have been read. So does a read-only pilot's, but its tags were never confirmed.
- A hold that darkened nothing is lost with its store if no neighbour that kept running had heard of it.
- A tie whose store is lost relieves no overload until it has heard both its feeders' settings. That is a known issue.
- Without the counter, versions can fall as before, and new stores at all the switches of a section look like a first start.

## A disk that takes no writes

A driver wrote nothing at rest, so a full disk showed only at the next fault, when the driver exited. It now writes its store again once a minute, which is the very write that a fault needs. A failure makes the feeder `not_ready`.
That is half a million small writes a year. The controller's own files are not tried, since it heals without them, and the guide puts both on one disk.
