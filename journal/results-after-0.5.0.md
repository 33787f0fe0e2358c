# Measuring the work after 0.5.0

[The manual](../docs/what-holds.md#performance) has the latest figures. This entry has what the measuring taught, and the figures that those replaced.

## Why the lab exits 2 on 2,400 processes

Two of three storms had exited 2, and nobody had recorded the rule. The same seeds were run again on 4e435598 and on 0.5.0. Five of six runs exited 2,
each because "a controller waited" 1000, 1001 or 1002 ms "for a core". The controllers and the lab together were using under 6 of 32 cores.

A lack of cores would not give the same figure five times, and a controller's longest sleep is 1000 ms. The wait is the rise of the second figure in `/proc/self/schedstat`.
So the guess was that the kernel sometimes counts a sleep as a wait.

| try | result |
| --- | --- |
| 300 Python processes that sleep, work and read that figure, on Linux 7.3 | No miscount in three runs |
| Three storms on Linux 6.18, with a controller that prints the figure's rise round each sleep | All exited 2, at 999 to 1001 ms. One sleep was asked for 200 ms, ran out after 201 ms, and was counted as a wait of 201 ms |

So the kernel does miscount. Only the first 15 lines of each storm were read, and no sleep of 1000 ms was among them, so that part is inferred.
Most of those lines looked like real waits of 200 to 225 ms, which is close to the limit of 250 ms. The host was busy, so a true count might have failed these runs too.

Nothing was changed. Taking off a sleep that ran out is easy, but a sleep that a datagram ended would still be miscounted. That needs the datagram's time of arrival.
Leaving out all sleeps would hide real waits, which begin inside the same call. A false wait also gives the checker an excuse for that controller, so it is worth mending.

## Larger fleets

Two storms ran on 6,000 processes, and both exited 2. Seed 1380000 had the same wait of 1001 ms, 98.78% on time and 3 broken cases of Refuse.
Seed 1380015 had a wait of 2191 ms, 92.89% on time, 5 of Agree and 4 of Operator.

At 12,000 the figures say more about the host than about the controller. In the batch that held the worst storm, the virtual cores waited 1,543 s in all for the host's, against 12 to 463 s in the others.
So these runs can't rank the two versions.

The second and third runs of `scripts/measure_console.py` used the build that prints, with the printing off. At 12,000 about half the controllers did not answer `ask status` through the script's relay,
which is one Python thread. All did without it, but then nothing was lost or delayed either, so the relay is only a suspect.
The page's median delay was 4 to 6 s, against [0.54 s at 1,600](watching-a-fleet.md#figures) with fewer moves. Whether the console or the script is at fault was not found.

## Small batches

The deadline cases broken in `gusts` were 34 against 0.5.0's 9 on the seeds below, and 43 against 42 on the next. Those of `whole` went from 98 against 46 to 45 against 3.
One storm broke 24 of those 45, so a ratio of cases means little. In `whole` the newer commit had more both times.

## The figures of commit 75720263

The method was the manual's.

### Simulated storms

Each row is three batches of 15 storms, from seeds 1380000, 1380015 and 1380030. A figure is the median of the three, with the worst in brackets.
Broken cases are totals. All is in virtual time, so it doesn't depend on the machine.

| storm | controller | on time | curve at 2.5 s | at 5 s | time to restore, p50 | p99 | datagrams a storm | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `faults`: faults only | now | 99.42% (99.23%) | 98.32% (98.08%) | 99.47% (99.46%) | 0.96 s | 4.32 s (4.54 s) | 232,000 | 0, 0 |
| | 0.5.0 | 99.48% (99.08%) | | | 0.96 s | 4.67 s (4.78 s) | 233,000 | 0, 0 |
| | roofline | 99.84% (99.73%) | 99.77% (99.59%) | 100.02% (99.77%) | 0.92 s | 2.35 s (2.47 s) | | |
| `whole`: with reboots and 6,000 switch moves | now | 96.28% (95.39%) | 76.01% (74.43%) | 95.75% (94.93%) | 2.56 s | 10.75 s (10.81 s) | 924,000 | 0, 98 |
| | 0.5.0 | 95.87% (95.69%) | | | 2.54 s | 10.41 s (11.08 s) | 867,000 | 0, 46 |
| | roofline | 98.18% (98.10%) | 93.90% (92.12%) | 98.80% (98.46%) | 1.49 s | 8.59 s (8.69 s) | | |
| `gusts`: rivals for one backup | now | 97.62% (96.97%) | 94.62% (94.26%) | 98.74% (98.48%) | 1.13 s | 5.45 s (5.80 s) | 698,000 | 0, 34 |
| | 0.5.0 | 97.56% (97.10%) | | | 1.10 s | 5.61 s (6.56 s) | 699,000 | 0, 9 |
| | roofline | 98.89% (98.67%) | 99.80% (99.74%) | 100.32% (100.25%) | 0.98 s | 3.54 s (4.01 s) | | |
| `mixed`: amid nested switching | now | 94.24% (93.67%) | 81.49% (79.53%) | 96.25% (93.97%) | 2.25 s | 10.71 s (never) | 381,000 | 0, 102 |
| | roofline | 95.33% (94.89%) | 92.48% (87.95%) | 100.32% (99.30%) | 1.26 s | never | | |
| `solar`: `whole`, with solar on a third of the sections | now | 89.30% (88.44%) | | | 3.58 s | 14.01 s (16.21 s) | 1,173,000 | 0, 369 |

- The on-time shares differ from 0.5.0's by less than the batches differ from each other.
- More deadline cases are broken than on 0.5.0: twice as many in `whole`, where 14 of 45 storms miss one, and nearly four times as many in `gusts`, where 5 do. These runs don't show how much of that is the stricter checker.
- **With solar, 42 of 45 storms miss a deadline.** That row has no roofline.
- [Trips along deep feeders bound the p99](contests.md#what-bounds-the-p99).

### Faults amid nested switching

In [the row `mixed`](../docs/developers/generators.md#faults-amid-nested-switching), room on the backups comes and goes while it is needed, and no controller is down.
Of its 45 storms, 30 miss a deadline. [The journal](room.md) has what was tried, and why no safe protocol could meet every such deadline.

### A damaged fleet

The batches are the same. With nobody dead, about 99% of the load is on time in each of these rows.

| storm | controller | on time, fixed divisor | curve at 2.5 s | at 5 s | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- |
| `dead`: 2% of controllers dead | now | 85.22% (84.87%) | 84.47% (84.44%) | 85.84% (85.32%) | 0, 12 |
| | roofline | | 94.05% (93.39%) | 94.15% (93.97%) | |
| `dead-bypassed`: an operator bypassed them first | now | 95.50% (94.97%) | | | 0, 19 |
| `slow-boots`: reboots of 30 s on restoration paths | now | 62.80% (59.40%) | 62.14% (60.19%) | 64.21% (61.68%) | 0, 0 |
| | roofline | | 86.05% (83.50%) | 87.81% (85.15%) | |

[A storm that lasts](../docs/developers/generators.md#a-storm-that-lasts) has no roofline. Here are two batches of 8, from seeds 1380015 and 1380030. The batch from 1380000 was stopped for lack of time.

| storm | first seed | on time, fixed divisor | p99 | kW dark a storm once all is repaired | of that, with a path to supply (room or not) | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- | --- |
| `days` | 1380015 | 79.99% | 301 s | 11,051 | 9,295 | 0, 32 |
| | 1380030 | 78.79% | 324 s | 9,984 | 8,496 | **1**, 73 |
| `days-bypassed` | 1380015 | 92.36% | 164 s | 3,085 | 2,347 | 0, 23 |
| | 1380030 | 90.44% | 152 s | 2,066 | 2,049 | 0, 44 |

In each row, 9 of 16 storms miss a deadline. **One storm of `days` broke True answers**: on seed 1380032 a `normalize` was refused though it was carried out. Its cause has since been mended.
`larkspur bench quick --rows days --seed 1380030 --runs 8` runs that batch.

### Real processes

Three whole storms ran on 2,400 processes, one at a time, on a machine with 32 virtual AMD EPYC cores.

| seed | exit status | on time | time to restore: p50; slowest | promises broken | memory of a controller: mean; most | its radio | cores for all controllers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1380000 | 2 | 99.04% | 2.4 s; 10.4 s | Harness, once | 371 KiB; 527 KiB | 6.8 kbit/s | 2.6 |
| 1380015 | 0 | 99.19% | 1.7 s; 5.5 s | none | 375 KiB; 559 KiB | 5.0 kbit/s | 2.2 |
| 1380030 | 2 | 97.71% | 2.7 s; 4.7 s | Harness, once | 372 KiB; 515 KiB | 6.5 kbit/s | 2.4 |

The controllers broke no promise. But **in two runs the lab broke one of [its own rules](../docs/developers/lab.md#real-processes)**, so only one counts as a pass. Which rule was not recorded.

A fleet of 12,000 was last run on 0.5.0, from seeds 930000 to 930002, and **one such machine was too small for it.** Some controllers waited 1.0 to 1.7 s for a core, so the lab exited 2, with 90.2% to 93.8% on time.
Those runs broke Agree, Operator, Refuse, Restore and the "always" promise Own switch, which has a time limit too, and no other. Spread such a fleet over [several machines](../docs/developers/lab.md#many-machines).

Also on 0.5.0, with [the audit](../docs/developers/audit.md)'s clients, kills, pauses and cuts, and with slow and full disks added, three storms on 12,000 starved for up to 8 s. Neither the audit nor the checker found joined sources,
a close onto a fault, a wrong verdict, an overload or a lost record. The checker alone counted 7 breaks of Holds and 4 of True answers. They read like late orders that it matched wrongly, and were not traced further.
The same storm on 2,400 was not starved, and the checker found every promise kept.

### Random runs

These are fresh seeds, from 271000000, 272000000 and 273000000, with no driver. The goal of 200,000 runs of `all`, and 50,000 of each other profile, has not been run.

| fresh runs | `all` | `switchgear` | `solar` | `worn` |
| --- | --- | --- | --- | --- |
| Tried | 95,000 | 25,000 | 25,000 | 10,000 |
| **Broke an "always" promise** | 0 | 3 | 9 | 2 |

Four of those fourteen have since been mended, and the rest are known issues. Four are overloads beside generation.

## The last storms on one machine

Commit 4e435598 and 0.5.0 took turns at seeds 1380000, 1380015 and 1380030, on 32 virtual cores. A figure is the median, with the worst in brackets.

| processes | controller | exit statuses | on time | a controller's mean memory | its radio | cores for all controllers |
| --- | --- | --- | --- | --- | --- | --- |
| 2,400 | 4e435598 | 2, 2, 2 | 99.11% (93.50%) | 395 KiB | 6.6 kbit/s | 3.7 (4.2) |
| | 0.5.0 | 2, 0, 2 | 99.10% (97.71%) | 357 KiB | 6.2 kbit/s | 3.2 (3.4) |
| 12,000 | 4e435598 | 2, stopped after 140 s, 1 | 75.91% (10.70%) | 396 KiB | 5.6 kbit/s | 16.4 (24.9) |
| | 0.5.0 | 2, 2, 1 | 84.57% (69.35%) | 356 KiB | 5.8 kbit/s | 14.7 (16.6) |

## The figures of 0.6.0

All of these had ideal switchgear. The rooflines went round reboots and trusted opens that nobody heard of, so those of `whole`, `mixed` and `slow-boots` are too kind.

Commit 4760743d and 0.5.0 ran the same seeds, which had not been used for tuning. The misses of `whole` were then studied before b3aec7cc. Each ran in its own simulator and was judged by its own [checker](../docs/developers/checker.md#figures),
and the newer checker is the stricter. Neither has the Modbus driver's wait for its relay.

```sh
larkspur bench quick --ideal --roofline --seed 2470000 --runs 10 --rows faults,whole,gusts,mixed,solar,dead,dead-bypassed,slow-boots
larkspur bench quick --ideal --seed 2470000 --runs 4 --rows days,days-bypassed
larkspur bench quick --seed 2470000 --runs 10 --rows faults,whole,gusts # with 0.5.0's program (2e5373a5)
```

The next rows are of 0.6.0's code, b3aec7cc, in the same batches as the table after them. [The journal](awaited-signals.md#where-each-goal-stands) compares a slightly earlier commit with 0.5.0 under one checker.

| storm | on time | time to restore, p50 | "always" and deadline cases broken |
| --- | --- | --- | --- |
| `gusts` | 97.33% (97.25%) | 1.09 s | 0, 37 in 8 storms |
| `dead`, fixed divisor | 86.74% (82.85%) | 0.93 s | 0, 0 |
| `dead-bypassed`, fixed divisor | 93.88% (91.85%) | 0.95 s | 0, 0 |
| `slow-boots`, fixed divisor | 62.26% (62.10%) | 0.99 s | 0, 0 |

The next table has the rooflines. Each row is three batches of 10 storms, from seeds 2470000, 2470010 and 2470020. A figure is the median of the three, with the worst in brackets.
Broken cases are totals. All is in virtual time, so it doesn't depend on the machine.

| storm | controller | on time | curve at 2.5 s | at 5 s | time to restore, p50 | p99 | datagrams a storm | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `faults`: faults only | 4760743d | 99.32% (99.21%) | 98.81% (98.30%) | 99.84% (99.43%) | 0.97 s | 3.70 s (4.63 s) | 233,000 | 0, 0 |
| | 0.5.0 | 99.46% (99.25%) | | | 0.95 s | 3.04 s (4.89 s) | 230,000 | 0, 0 |
| | roofline | 99.89% (99.66%) | 99.90% (99.77%) | 100.20% (100.00%) | 0.91 s | 2.42 s (2.63 s) | | |
| `whole`: with reboots and 6,000 switch moves | 4760743d | 96.73% (96.64%) | 76.69% (75.30%) | 95.96% (94.92%) | 2.46 s | 10.58 s (12.84 s) | 944,000 | 0, 45 in 6 storms |
| | 0.5.0 | 97.13% (96.98%) | | | 2.40 s | 9.19 s (9.27 s) | 879,000 | 0, 3 |
| | roofline | 98.32% (98.09%) | 94.20% (94.15%) | 99.37% (98.62%) | 1.41 s | 9.31 s (9.44 s) | | |
| `gusts`: rivals for one backup | 4760743d | 97.10% (96.84%) | 93.52% (93.11%) | 97.76% (97.45%) | 1.14 s | 5.92 s (6.88 s) | 717,000 | 0, 43 in 11 storms |
| | 0.5.0 | 97.17% (96.95%) | | | 1.12 s | 5.99 s (6.56 s) | 714,000 | 0, 42 |
| | roofline | 99.09% (98.85%) | 99.43% (99.25%) | 100.09% (99.90%) | 0.98 s | 3.25 s (3.54 s) | | |
| `mixed`: [amid nested switching](../docs/developers/generators.md#faults-amid-nested-switching) | 4760743d | 95.07% (94.98%) | 85.65% (82.46%) | 96.75% (94.70%) | 2.19 s | never | 409,000 | 0, 118 in 17 storms |
| | roofline | 95.01% (94.94%) | 93.26% (91.74%) | 99.94% (97.37%) | 1.23 s | never | | |
| `solar`: `whole`, with solar on a third of the sections | 4760743d | 91.08% (89.73%) | | | 3.44 s | 13.29 s (never) | 1,198,000 | 0, 232 in 26 storms |

- Restoration is no faster than on 0.5.0. The broken deadlines of the two can't be compared here, since their checkers differ.
- **With solar or nested switching, most storms miss a deadline.** [No safe protocol could meet every deadline](room.md) of `mixed`. The row `solar` has no roofline.
- [Trips along deep feeders bound the p99](contests.md#what-bounds-the-p99).

### A damaged fleet

The batches are the same, except that each [storm that lasts](../docs/developers/generators.md#a-storm-that-lasts) has one batch of 4. Only two rows have a roofline.

| storm | controller | on time, fixed divisor | curve at 2.5 s | at 5 s | "always" and deadline cases broken |
| --- | --- | --- | --- | --- | --- |
| `dead`: 2% of controllers dead | 4760743d | 86.78% (82.70%) | 86.16% (80.86%) | 87.39% (81.85%) | 0, 0 |
| | roofline | | 95.61% (94.26%) | 96.08% (94.33%) | |
| `dead-bypassed`: an operator bypassed them first | 4760743d | 96.01% (93.62%) | | | 0, 0 |
| `slow-boots`: reboots of 30 s on restoration paths | 4760743d | 61.63% (61.57%) | 60.61% (60.49%) | 62.79% (62.71%) | 0, 0 |
| | roofline | | 87.93% (87.92%) | 89.22% (88.99%) | |
| `days` | 4760743d | 77.68% | | | 0, 84 in all 4 storms |
| `days-bypassed` | 4760743d | 90.43% | | | 0, 104 in all 4 storms |

A merged section that may hide a fault later came to [wait for a patrol](bypass.md), which these rows predate. That costs `dead-bypassed` about two points. The crews of `days-bypassed` now patrol too, and take no time over it.

Once all is repaired, a storm of `days` leaves 12,177 kW dark, and one of `days-bypassed` 1,545 kW.

### Real processes

These are whole storms on 12,000 processes of commit e56195eb, spread over [ten hosts](../docs/developers/lab.md#many-machines) of 8 virtual AMD EPYC cores. Their traffic went through tunnels, and speeds vary between such machines.

| seed | on time: real; `sim` | time to restore, p50: real; `sim` | "always" and deadline cases broken | longest wait for a core |
| --- | --- | --- | --- | --- |
| 4600000 | 93.61%; 97.07% | 2.60 s; 2.71 s | 0, 0 | 506 ms |
| 4600001 | 96.53%; 96.50% | 2.37 s; 2.24 s | 0, 0 | 374 ms |
| 4600002 | 96.96%; 97.66% | 2.33 s; 2.23 s | 0, 6 | 251 ms |

**None counts as a pass**, since [the lab allows](../docs/developers/lab.md#real-processes) no wait of 250 ms. The controllers used about 15 cores, against a floor of 2.3, and 401 KiB each, against 52.

- [Where the time goes](where-the-time-goes.md) has five storms of 0.7.0 on 14 hosts, phase by phase.
- [32 cores are too few for 12,000](results-after-0.5.0.md#larger-fleets).
- `cluster push` gave new loads to all of them in 28 and 29 s, with no restart. That leaves out the writing of the folders, and any loss on the way.
- [With power cuts](fleet-check.md#the-audit-with-power-cuts) there was no unsafe move, and no tag or push was lost. Other promises broke.

The rows `reboots` and `slow-radio` were last run [on 0.5.0](results-0.5.0.md). The other rows of `bench quick` and [the textbook protocol](../docs/developers/textbook.md) were last run [on 0.4.0](results-0.4.0.md).
The `limits` and `scale` sweeps were last run [on 0.3.0](limits-0.3.0.md).
