# Fewer syncs for each move

**A storm now makes 47% fewer syncs, and a power cut takes nothing that it didn't take before.** No format has changed.
A fleet in service has its files already, and saves 42%.

## The problem

On storms that it had not been tuned on, [the run of 12,000](twelve-thousand-on-one-machine.md) was void because a sync took over 500 ms. A move cost 10.4 syncs.
On ext4 with no journal, each is three requests to the disk: the data, the inode for its time, and a flush. That was counted on a loop device.

## Where they came from

A library that was loaded into each controller counted its calls, and a patched build printed each record. One storm of 400 controllers had 570 orders and 658 logged positions.

| log | syncs | what they were |
| --- | --- | --- |
| Operations | 658 | One for each position |
| Orders | 1,139 | Each order's id, and its outcome |
| Events | 1,782 | Nearly all were an order, its outcome, or its hold |
| Guards | 2,453 | 43% changed only a neighbour's deposit, and 17% only whether a section is guarded or was cleared. 20% were the switch's own hold, 9% a first note, and 5% a fault |
| First use of a file | 1,170 | The file, the folder and its parent. A crowded host lays its logs out beforehand, and pays this only at restarts |

So the guards cost most because each hold is noted by every neighbour too. The small notes, such as `findings.json`, made no sync.

**The least** is one sync for an automatic move, and two for an ordered one: its id before it acts, and its position before it is told. That is 1,228 here.
Keeping all that 0.8.0 kept through a power cut raises it to one for each moment at which something new must last. An order has three or four: taken, held, landed and ended.

## The design

A record may leave its sync for later only if a start can get it back from something that is synced. It is still written at once.
It is synced with its log's next sync, or after 15 to 30 s, which is when Linux would write it out anyway.

| change | its own gain, in that storm | cost |
| --- | --- | --- |
| **An event rides in the spare bytes of an order's record or of a note.** Each copy has the digest of the event before it, and a start puts back the chain that follows the log's newest | Events: 1,782 to 678 | A start reads all 64 notes, and not one. Going back to 0.8.0 straight after a power cut loses those events, as does a carrier that rots in that same cut |
| **A note waits if only its neighbours' deposits have changed,** or a guard that the members will state again. The driver's store has the deposits, and their owners repeat them to each new life | Guards: 2,453 to 991 | If a power cut and the loss of that store come together, this neighbour's copy is gone. The owner's two and the other neighbours' remain |
| **A folder's names are synced once,** its parent once in a life, and an empty file never | First use: 1,170 to 385. A first start: 7 to 4 | None |
| An event's job waits for a thread that is already there | Threads: 2,806 to 2,317, measured on the first design | Events queue behind a sync that hangs |

The ring's reader is unchanged. Unsynced records stay within one block, and a note that is unsynced gives its slot to the next. A disk that lands the end of a block without its start leaves a gap,
and the log is then called corrupt and keeps every sound record.

These are three fresh seeds of 500 controllers, run alternately, with the logs in memory on a busy machine. The later build has other changes too, which can move its times but not what it syncs.

| in the storm | before | after |
| --- | --- | --- |
| Syncs | 9,156; 8,925; 9,253 | 4,834; 4,739; 4,911 |
| The same, for each position, without first uses | 9.3 | 5.4 |
| Threads made | 3,257; 3,094; 3,276 | 2,550; 2,422; 2,610 |
| Their CPU, s, with the counting | 1.21; 1.16; 1.11 | 1.22; 0.99; 1.06 |

The threads' CPU is within the noise, since each record is still a job. **Up to about 530 more syncs come after the storm's 19 s,** and are not in the table.
With them the gain is 41% at least. One run of 12,000 was tried while builds filled the disk. A sync took 7.7 s, and its counts mean nothing.

## What lost

| try | figure | why |
| --- | --- | --- |
| **Outcomes, events and deposits wait 2 to 4 s, with no copy** (7281dd98) | 7,202 to 3,291, against 3,858 now | A power cut took an order's outcome, who gave it and its hold's event. No promise names those, and I took that for leave. But 0.8.0 kept them, so it was a skipped sync |
| A journal that all logs share, from an earlier study | Disk writes −20% | It saves only records that begin together, and the neighbours' notes begin alone. It was one more file whose rot lost records, and took 400 lines |
| Events with no sync, from the same study | Disk writes −27% | It gave up durability |
| Every job without haste waits for a thread | Not measured | An order's id could then wait behind another log's slow sync |
| Threads stay 4 s, and not 0.4 | 2,317 to 627 threads | Making them is about 1.4% of the controllers' CPU, and 12,000 more would nearly use up a machine's process ids |
| Mounting with `lazytime`; `O_DSYNC` with `O_DIRECT` | Still three requests a sync | |

With a fixed delay, the syncs that a storm's first second put off all came back in one second. Replayed on paper with 5 s, the peak was 345 a second, against 222 with delays that differ and 693 with none. So each controller's delay comes from its key.

## Reading the earlier patches

| patch | finding |
| --- | --- |
| No chores on routine wake-ups (84281d96) | I found no write that it can miss: a note changes only with the keeper's edition or the watermark, and both stir it. A second note of revisions could wait 3 s for the first one's thread, which is mended. Any pending timer made every wake-up do the chores, which a waiting sync would have made the rule. They now wait for the timer |
| Threads that stay (90e58084) | Sound. A job rings before its thread is idle, so the next may start a needless one |
| Logs laid out beforehand (5d10cf96) | Sound, and only the lab gains |
| One sync for a blank log (663ed11a) | Sound, but only for logs that the lab had laid out. The rule for names above replaces it |

## Tests

`log/tests/passengers.rs` fails each write and sync in turn, and after each step of four orders compares a start with and without a power cut. `shared_syncs.rs` does the same for the ring, and tears a write of several records at each byte.
Taking out the restoring, the carrying, the sync after a failed carrier, the limit of one block, or a start's sync of its forerunner's writes each failed one of them.
On real processes whose logs were put back to their last sync, five cuts in a row left `events` as it had been. `an_ordered_move_takes_few_syncs_and_its_neighbour_next_to_none` counts a real move's syncs under strace.

The simulator still syncs each note at once, so only its slow disks leave a deposit in the store alone at a power cut.

## What is left

A hold's event comes alone when an `open` is commanded, and at a `close` it comes with the position, whose slot has no room for it.
A hold's note and its position come together, and take a sync each. Those would need one file for all, and are worth about a fifth (argued).
