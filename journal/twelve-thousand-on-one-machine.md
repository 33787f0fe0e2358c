# The whole storm on one machine

This is a study of 17 prototype patches on 0.7.0 (fefd4f80). Most of them [landed after 0.8.0](a-valid-twelve-thousand.md).

## The problem

All nine runs of 0.7.0's whole storm on 12,000 processes, on an idle machine of 32 cores, were void: the lab did not keep up. With 16 of the patches, three of three were valid, and two kept every promise.
There was no room to spare. A storm on 18,000 was void, so 24,000 was not tried. **Every large run used one seed,** 4600000.

| three runs each | 0.7.0 | patches 1 to 15 | patches 1 to 16 |
| --- | --- | --- | --- |
| Valid | 0 | 2 | 3 |
| Longest wait for a core, ms (limit 250) | 5,005; 1,918; 811 | 421; 65; 247 | 76; 62; 203 |
| Longest sync, ms (limit 500) | 16; 2,931; 2,528 | 635; 9; 253 | 12; 5; 78 |
| Cases broken | 355; 1,641; 3,644 | 0; 0; 0 | 0; 10; 0 |
| On time, % | 58.8; 63.8; 92.1 | 93.3; 95.6; 94.3 | 93.4; 91.7; 92.5 |
| Cores: controllers | 16.3 to 18.0 | 9.2 to 10.5 | 9.3 to 9.7 |
| Cores: lab | 4.9 to 5.4 | 3.5 to 3.9 | 3.6 to 3.7 |
| KiB each | 463 | 241 | 242 |

The first two columns alternated on one machine. The third alternated on another with patches 1 to 15, which were valid there only once in three. Those three runs lost 1.2 to 3.1 cores to the hypervisor, against 0.3 at most, so patch 16's gain is uncertain.
The ten cases are Restore. `sim` also broke Restore ten times on this seed, and was 94.8% on time.

## What voids a run

1. **Fair scheduling.** The storm fills the machine, and 100 controllers queue on each core. Each gets an equal share, so those with real work wait for seconds. Served in order of waking, the worst wait fell to 97 ms.
2. **The write-back throttle.** The disk did 40,000 syncs a second for 64 writers, and the storm needs about 8,600. Yet up to 7,000 threads piled up. In a stall at 3,000 processes, most sampled stacks were in the kernel's `wbt_wait`.
   A writer seems to keep its turn while it waits for a core. That ext4 had no journal.
3. **Not the lab's threads.** None averaged over 0.5 cores.

**0.7.0's lab doesn't meter the logs' threads.** Three trials were "valid" and broke Agree 7,771 to 36,572 times, apparently because those threads queued. Patch 12 metered them. No limit was loosened.

## The account and the roofline

| for each controller-second | at rest | over the storm's 19 s |
| --- | --- | --- |
| Datagrams, in `sim` | 2.6 | 9.8 |
| Wake-ups, in `sim` | 3.8 | 14 |
| System calls, in a fleet of 300: 0.7.0; patched | 18; 9 | 103; 65 |

- **A turn on a core** took 87 to 103 µs, and 51 patched. An empty process takes about 40. So, by argument, these wake-ups alone cost 6.7 cores, and the floor of 2.3 needs fewer of them.
- **Datagrams:** 2.23 million. Bare answers were 39%, the view's records 37%, probes 12% and signals 12%.
- **The profile was flat.** Main threads spent 58% in user code, 10% waiting and 10% sending. The logs' threads added 7%.
- **Syncs:** 12.4 a move. Guards took 3.8, events 3.2, orders 2.2, the first use of files 2.2, and the operation 1.
- **The patched lab:** the relay 2.7 cores, the plant and trace 0.6, and reports 0.3.
- **Memory:** 204 KiB was stack. The kernel added 57 of page tables (32 patched), 16 of stack and 57 of slab.
- **Start-up** took 17 s. It cost 275 core-seconds, and 150 patched.

## What each patch gained

Times are from builds that were mixed in one busy fleet of 3,000.

| patch | its own gain |
| --- | --- |
| 1. A script that measures the storm | |
| 2, 3. The same addresses in each process; a static link | −112 KiB, and still void |
| 4. Two system calls a wake-up | −8%, in the `quick` profile |
| 5. No chores on routine wake-ups | −12%, likewise |
| 6. Give the stack back | −146 KiB |
| 7. Code in shared huge pages | −5% |
| 8. Fat LTO | −5%. Patches 3 to 8 together gave −29%, **and the run was still void** |
| 9. A log's thread stays for 400 ms | 70,000 threads became 31,000 |
| 10, 15. Real-time turns on 24 cores, each with its own shard of the relay, and 8 cores for the disk and the lab | The mean wait fell from between 4 and 15 ms to 0.8 |
| 11. Fewer tallies from the relay | Not isolated |
| 12. Meter the logs' threads | It only measures |
| 13. A slower beat for the plant | −0.25 cores |
| 14. Blank logs laid out beforehand | Not isolated. It resembles a fleet in service, and spares the storm some work |
| 16. One sync for a blank log's first record | Disk writes −7% |
| 17. Retry the page's lock | It mended a race at restart that came with patch 9. Not run at 12,000 |

The protocol was unchanged, and the one `sim` trace that was compared was identical. With patches 1 to 16 the tests of `node` and `rig` passed, as did 167 of 168 field tests.
The other was that race, and passed 20 of 20 with patch 17. The slow tests were not run. Patches 5 and 16 most need a second reader.

## What failed

| try | why |
| --- | --- |
| Real time on all cores; pinning alone; real-time threads for the logs; 2 to 6 cores aside | The disk stalled, or the logs' threads queued |
| Longer waits on the links | Datagrams fell by 11%. But 30 `whole` storms fell from 96.85% to 96.65% on time, with 15 missed deadlines against 6. Agree's p99 rose from 1.14 to 1.31 s |
| Sending what is nearly due | Wake-ups fell by 2 to 6%, with up to 2% more datagrams |

One sync a move, and reports through shared memory, were not built.

## What more would need

These are only argued. The storm's peak still took 27 cores. At 18,000 a sync took 1,286 ms, and the mean wait was 27 ms.

| goal | needs |
| --- | --- |
| 12,000, reliably | Half the syncs: one journal with group commit, which events ride on. Then more seeds |
| 16,000 | That, with four cores handed back, and bare answers that wake nobody |
| 24,000 | Half the wake-ups. No tuning that was tried comes near |
| 120,000 | About 15 hosts of 32 unshared cores, at 250 controllers a core, each with its own disk, and a machine for the lab. Hosts should format their own views. Patch 10 is untried across hosts |

Taking turns bounds the worst wait, so an overloaded host could then pass. A run whose mean wait passes about 3 ms should be void too.

Only many machines can say whether some host stalls in nearly every run: fifteen that are each clean 95% of the time give a valid run less than half the time. [On 14 hosts](where-the-time-goes.md), one run of five was valid.
