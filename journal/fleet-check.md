# Checking a whole fleet, with real power cuts

## The question that one machine can't answer

On 32 cores a whole storm [starves 12,000 processes](results-after-0.5.0.md#larger-fleets) for seconds, so those runs show nothing of the deadlines.
And a killed process keeps its unsynced writes. So two things need several machines:

1. With enough cores, does a whole storm on 12,000 real processes keep the promises, and restore as much on time as `sim` does on the same inputs?
2. When hosts really lose power in the middle of pushes, tags and moves, is anything lost that was confirmed, or is any client told something false?

The controllers used 16 to 25 cores on average while starved, and a storm's peak is two or three times its mean. So the smallest cluster that
can answer is about ten hosts of 8 cores, and one more for the lab and the clients.

A third question is asked of the same hosts while they wait for the audit's judge. Twenty-nine starved runs of smaller fleets never broke True answers.
Does seed 1380030 on 12,000 processes break it again, when they are crowded onto two or three hosts?

## The meter of waits for a core

The kernel [sometimes counts a sleep as a wait](results-after-0.5.0.md#why-the-lab-exits-2-on-2400-processes). Leaving out all sleeps would hide real waits, which begin inside the same call.
So a controller on a bench now works out how much of each sleep was surely idle: until it ran out, or until the kernel's date on the first datagram.
A wait counts for no more than the rest of the time. That is an upper bound on the true wait, so no real one is lost. It costs two system calls after a sleep of 100 ms or more.

Three storms on 12,000 then gave longest waits of 506, 374 and 251 ms, and none near 1,000 ms. Crowded hosts still gave 1.3 to 2.6 s.
The three storms on 2,400 that had all exited 2 now gave 337, 36 and 28 ms, and exited 2, 0 and 0. They had 12 cores of a machine that was building meanwhile.
A sleep that the disk or a pause ends can still be miscounted.

## What the lab needed

- **A push.** `provision --push` would point each link straight at its neighbour, past the lab's radio. So `cluster push` has the lab make the folders, and hands them to the same courier.
- **Folders that outlast a host.** A host that came back had new ports, and wrote every folder afresh, which would have undone any push. It now takes its old ports again and leaves the folders alone.
- **A disk that is lost while its host is down** was recorded as lost, and kept. A rehearsal showed that as a tag that an `untag` should not have lifted.
- The audit first pushed a watt more. That made true shortfalls 1 kW higher than the checker's, which gave false breaks of Refuse on seed 4600003. It now pushes a watt less.
- When one of three hosts restarted in a starved rehearsal, the gateways dropped their masters for falling 10,000 events behind. The audit's masters now call again.

## Results

These are of commit e56195eb, on ten hosts and one lab, each with 8 virtual AMD EPYC cores. Their traffic went through tunnels, and speeds vary between such machines.
Over the three plain storms the hypervisor stole 9 to 175 core-seconds from a host. Each seed was run once.

### Whole storms on 12,000

| seed | on time: real; `sim` | time to restore, p50: real; `sim` | broken: real | broken: `sim` | waits for a core of over 250 ms; the longest |
| --- | --- | --- | --- | --- | --- |
| 4600000 | 93.61%; 97.07% | 2.60 s; 2.71 s | none | none | 11; 506 ms |
| 4600001 | 96.53%; 96.50% | 2.37 s; 2.24 s | none | none | 3; 374 ms |
| 4600002 | 96.96%; 97.66% | 2.33 s; 2.23 s | Restore 1, Refuse 5 | Restore 2, Refuse 2 | 1; 251 ms |

No "always" promise was broken. **But all three exited 2 for those waits, so none counts as a pass.** The controllers used about 15 cores and 401 KiB each, and the harness 6 cores.

### The audit, with power cuts

Three hosts lost power on seed 4600003 and four on 4600004, each with about 1,200 controllers, during the push and amid tags and moves. Clients made 83,000 calls.
Both runs exited 2, since controllers starved and a reading took up to 628 ms.

There was no unsafe move, no lost tag, hold or revision, no order that acted twice, and no break of True answers. The push reached all 11,997 controllers in 27.5 s and 29.1 s, and restarted none.
That leaves out the time that `provision` takes to write the folders, and any loss on the way. What did break:

| promise | cases | what the trace shows |
| --- | --- | --- |
| **Own switch** | 18 and 8 | In the four that were read, the controller commanded a move and then did nothing for 1.1 to 2.9 s, on a host whose disk was slow about then. Its main thread was not waiting for a core. One suspect is `Log::run`, which waits for the last job's thread to end, and that thread's wait for a core is not metered. No client was told the old position. Not mended. |
| Durable | 1 | A client was told that a close was done 15 ms after its host's last record. The controller restarted with that move in its log, so only the trace's record of the sync was lost. |
| Durable, by the checker alone | 1 | The lab had put an old disk in place 0.2 s before the cut, and had not synced it. It now does. |
| Orders in turn | 4 and 1 | An `open` or a `tag` passed an order that waited. |
| Refuse | 13 and 1 | Five were only late, and most of the rest came of the pushed watt. |
| Operator | 13 and 12 | All were only late, but for two closes that were refused because a hold "may be newer". |
| Agree; SCADA | 257 and 1,952; 314 and 40 | All were only late. |

The console turned down 897 of 1,931 orders because the grid had changed while they were on their way. That is its rule, and it is safe, but a dispatcher would find it hard to close anything in such a storm.

### Why a starved fleet breaks True answers

Smaller fleets were starved by spinning processes, by stopping the lab, and by a busy machine, mostly with their disks in memory. That was the wrong guess: **the cause is a slow disk.**
Both runs of seed 1380030 on three hosts broke it, 5 and 3 times, and neither run on two hosts did. Three of the eight cases were read, and all are at ties.

- Six were a close that was refused as older than a hold, "though it was carried out". It seems to have been waiting for its record, while the tie closed by itself to restore load.
  A later `open`, which waits for no record, then set the hold. The trace dates a scenario's order from when it was sent, so the checker takes that move as the order's.
  To prove this, and to mend it, the trace must also say when a controller took such an order. That has not been done.
- Two were a close that was "served, but the switchgear shows otherwise". It had found the tie closed, and its answer waited for the log while a later `open` was carried out.
  When the tie then began to close by itself, the checker took the old close as not yet met. That was the checker's mistake, and is mended.

## The repeat on 0.6.0

The interlock, the keeper and the lab have all changed since. Do the answers to the first two questions still hold on the released code? Ten hosts just missed the lab's rule on waits, so the repeat takes sixteen.

Commit b3aec7cc played the audit of seed 4600004 once, with the same four power cuts. The plain storms were not repeated. Clients made 42,509 calls.
**It exited 2 again**: the harness was up to 771 ms late, and one controller starved. So more hosts were not the cure.

There was no unsafe move, no lost tag, hold or revision, and no break of Durable, True answers or Orders in turn. The push took 26.9 s.

| promise | cases | what is known |
| --- | --- | --- |
| **Own switch** | 21 | Each lasted 0.5 to 1.1 s. All fell between 41 and 47 s, amid the cuts, and 18 while the harness was late. |
| Restore; Refuse | 1; 1 | S14F7.7 stayed dark, refused for a hold that was not in its way. Not traced. It looks like a hold that the keeper set again. |
| Operator | 50 | 44 were only late. Six closes were refused because a hold "may be newer". |
| Pushes | 1 | A controller restarted during the push. The scenario had killed it, 771 ms later than planned. |
| Agree; SCADA | 21; 465 | All were only late. |

The console left 619 of 981 orders unsent.

A second reader found that the join in `Log::run` can wait only for a core, and not for the disk. Its guess for the stalls is that the main thread reads the logs for watchers, and that such a read stores an access time.
Commit 88cb0669 tried `O_NOATIME`. It was taken out, since no stall had been reproduced. That reader also found one stall of 5.3 s in the first record.
