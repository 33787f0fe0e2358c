# Trying to break the syncs

A tester read [Fewer syncs](fewer-syncs.md), ["Done" waits for every log](done-waits-for-the-logs.md), and the fixes for ages and repeated tags, and tried them on real processes at 9e92510c.
**The power cuts lost nothing.** Four wrong answers were found, and one of them is new.

| find, in `known-issues/pilot/` | in 0.8.0 |
| --- | --- |
| `scada-says-done-for-a-move-that-is-on-no-disk` | Yes |
| `the-repeat-of-an-open-is-done-after-a-close-at-the-panel` | Yes |
| `a-job-tells-a-position-that-is-not-on-disk` | Yes |
| `a-normalize-is-unknown-for-a-move-that-it-did-not-make` | No |

## What held

| try | result |
| --- | --- |
| Random orders, jobs and faults on bench relays, with slow and failing disks. At each "done", the synced logs were compared with the relays' moves | No move was missing |
| 119 power cuts in those runs, of one, two or all computers, about half with a reboot. Each came over a second after the last order, and put the controllers' logs back to their last sync | They took unsynced bytes from 144 logs of events and 103 of guards. No event, tag, stop or hold was lost |
| Seven of those runs began on 0.8.0, and changed programs in a cut, with pages kept or not. Two kept 0.8.0's drivers | The same |
| A `close` that is older than a hold, with one, two or four computers rebooted | Refused as `held_open` |
| A `tag` repeated after power cuts, after its lift, and with its controller down | Done only while it hung |

Not tried: torn writes, lost names of files, a cut in a driver's store, and orders in a fleet with both releases, whose controllers count each other as silent.

## A record of clients' requests

An outside checker, written for 0.8.0, judged 32 rounds with 16,024 calls under kills, pauses, cuts and bad disks. No rule on switching safety, durability, versions or events broke. It raised 143 cases.

| cases | reading |
| --- | --- |
| 126 about a step of a `return` | It doesn't know a hold's shares, and takes the end of one for the end of the hold. Judged from their wording, and not traced |
| 10 in `status` and `watch` | It doesn't know that a position which is not logged is now unknown. The switch was starting, or had a bad disk |
| 3 where a `release` closed for a hold that darkened nothing, and one slow `status` | 0.8.0 has both |
| 2 where `why` called a sound switch failed, for under a second, as a plain fault was restored after advise only | New to this checker, and not traced |
| A `return`'s close that was refused as `no_path` | The same |

## The judges

- **The excuse for a disk is wider than it was,** as it must be, and wider than its comment. It asks only that the answer has the word "disk" and that switch's name anywhere. An unknown outcome lists the switches that moved, so blame on the wrong disk can pass. Nor need the move be unsynced.
- **Durable is stricter,** since it now judges `served`. It skips a move that follows an unsynced one, and any outside the order's goal.
- Neither has a test in `crates/check/tests`, and docs/developers/checker.md still gives the old excuse.
- The tests that 0.8.0 had are as strict as they were: only their helpers and signatures changed. The count of syncs is new, and its bounds were widened with the design.

## Leads

- A `close` whose cut moves to another switch still waits for the first one's log, in `Desk::expect_move`, and may be unknown for nothing.
- A tie that restarts during a `normalize` forgets the receipts that it lacks.
- One failed late sync of `guards.log` may leave a feeder `not_ready` for 30 s.
- A power cut that comes with the loss of a neighbour's store loses its deposits, as the design admits. 0.8.0 kept them.
