# Where a whole storm's time goes

## The question for many machines

[On one machine of 32 cores](twelve-thousand-on-one-machine.md), all nine storms of 0.7.0 on 12,000 processes were void, since controllers waited for a core. On ten hosts of 8 cores they waited up to 506 ms, which is void too.
So no valid run at full size says where the time goes. With enough machines, how much of a restoration is the computers' time, and how much is waiting?

**The computers hardly matter.** A controller is on a core for 0.2% of a storm. The typical fault waits for a neighbour's reboot, and the slowest also wait for an operator's order.

## Method

Release 0.7.0 played five whole storms on 12,000 processes, with ideal switchgear, on fresh seeds from 9700000. They ran on 14 hosts of 8 virtual AMD EPYC cores, with one more for the lab, and their traffic went through tunnels.
Each storm has 40 faults in ten seconds, about 100 reboots and 7,000 moves.

```sh
larkspur host --key KEY --dir DIR --listen HOST:7400 & scripts/sample_host.py $! > samples.jsonl   # on each host
larkspur generate utility --controllers 12000 --seed SEED --out SEED/grid.json
larkspur generate storm SEED/grid.json --seed SEED --out SEED/storm.json
larkspur run SEED/grid.json SEED/storm.json --out SEED/out --key KEY --hosts HOSTS
scripts/measure_time.py SEED... --samples SAMPLES...
```

**Only one of the five runs is valid.** In the other four a controller waited 395 to 741 ms for a core, where the lab allows 250. All five are counted below, so the tails include that harm.
The valid run kept every promise. The first void one broke Own switch by 27 ms and Restore once, and the other three broke none but the harness's own.

## The table

The limit is the checker's floor: 80 ms for protection, one hop, one open, the hops to the closing switch at their mean delay, and one close. It charges nothing for computing, disks, loss or reboots.

| each storm, in s from its first fault | half restored | 90% | the last | the limit for the last | on time |
| --- | --- | --- | --- | --- | --- |
| 9700000 | 9.5 | 12.2 | 14.7 | 10.9 | 99.07% |
| 9700001, the valid run | 8.9 | 12.2 | 12.7 | 11.6 | 96.98% |
| 9700002 | 9.4 | 11.6 | 12.3 | 10.6 | 93.29% |
| 9700003 | 8.1 | 11.8 | 14.8 | 10.2 | 94.27% |
| 9700004 | 9.6 | 11.9 | 12.7 | 10.8 | 92.40% |

Faults arrive over ten seconds, so a storm's length says little. Each fault's own time is what a customer sees. With 186 faults, the slowest 1% is two of them.

| each fault, in ms from its first current | half | 90% | 99% | the last | the long tail |
| --- | --- | --- | --- | --- | --- |
| Tripped | 80 | 81 | 88 | 89 | 8 |
| Located | 116 | 138 | 325 | 944 | 806 |
| Isolated | 529 | 580 | 1,348 | 1,720 | 1,140 |
| **Restored** | **2,544** | **5,626** | **11,757** | **12,461** | **6,835** |
| The limit | 955 | 1,155 | 1,705 | 1,730 | 575 |

So the typical fault takes 2.7 times the limit, and the one at 90% takes 4.9 times. Locating and isolating are within 50 ms of theirs at the median. All the rest comes after the fault is isolated.

| a controller's time, until 90% of a storm's faults were restored | all hosts | the worst host |
| --- | --- | --- |
| Computing | 0.10% | 0.11% |
| In the kernel, which is where it sends, receives and wakes | 0.10% | 0.15% |
| Waiting for the disk | 0.33% | 1.86% |
| Waiting for a core | 0.92% | 5.25% |
| Asleep until a datagram, its switch or a timer wakes it | 98.5% | |

| a fault's time, as mean ms | the first 90% of faults | the last 10% |
| --- | --- | --- |
| Protection | 80 | 81 |
| The travel of one open and one close | 678 | 725 |
| A controller is rebooting, on its feeder or a backup | **1,188** | **2,878** |
| Another fault there is being isolated | 13 | 74 |
| An operator's order is under way there | 359 | **2,841** |
| Other switches travel | 31 | 424 |
| None of those: messages and timers | 87 | 633 |

Each millisecond goes to the first row that applies. That shows what overlapped a fault, and not what caused its wait, so it flatters messages.
[An earlier study in the simulator](late-restorations.md) followed each close's triggers back, which does give causes. For the median fault of 2,297 ms it found 1,172 for absent controllers, 365 for the trip, reports and travel, 344 for orders and later trips,
162 for asks and grants, 94 for rejoining and 160 for all else. The two methods agree on the reboots and the orders.

## Why the last were last

- **Faults wait for others.** The six slowest took 9.0 to 12.5 s. Reboots covered 1.3 to 5.7 s of each, and operators' orders 1.0 to 6.6 s. Two of the six are from the valid run.
- **Three hosts were slower.** Their hypervisors took 14 to 26% of their cores, against 0.4 to 7% on the other eleven. Controllers there waited for a core for 2.5 to 5.2% of the storm, against 0.1 to 0.5%.
  We guessed that 860 controllers on 8 cores would be enough for a valid run. A controller uses far less than that, but one slow host voids the whole run.
- **A move's record** reached the disk 4 to 10 ms after the move at the median, and 79 to 719 ms at 99%.

## What to do about it

1. **Change how they coordinate.** Healing past a rebooting controller is worth up to half of the median. In the study, never killing a controller on the struck feeder gave 598 ± 106 ms, and on the backup 222 ± 77. Instant asks gave 157 ± 60.
2. **Then the tail:** a restoration that is behind an operator's order on its backup.
3. **Processor time buys no speed here, only fewer machines.** The controllers took 321 to 353 core-seconds a storm for 2.0 to 2.2 million datagrams, which is about 17 cores, and the lab 8 more.
   An empty process takes about 40 µs to wake, so today's 14 wake-ups a second cost 6.7 cores by themselves. A storm that fits one machine needs fewer wake-ups and fewer syncs.

None of this was started, since known wrong moves and false answers come first: see [the gate](gate.md).
