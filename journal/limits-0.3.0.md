# Limits and scale of 0.3.0

These sweeps were made on 0.3.0 and have not been repeated since. They used that version's checker, whose on-time share still counted
load that was restored and then dropped, so they can't be set beside [today's figures](../docs/what-holds.md#performance). The commands were
`larkspur bench limits --runs 3` and `larkspur bench scale --largest 1200000`, on a virtual machine with 32 AMD EPYC cores and 125 GiB
that had other jobs.

Each sweep changes one condition. "Faults at once" puts all the faults at one instant, on an area that grows with them, with 102 reboots
in the whole storm and no time for switching. Deadlines don't bind at over 5% loss, with bursts, on radios under 250 kbit/s or with
switches over 1 s, so few can be broken there. Safety always binds.

## Limits: 3 storms at each point, on 12000 controllers, from seed 149163000, at 1586950

Each cell is the on-time share, the median time to restore, and the broken cases of the promises that always hold and of the deadlines.

![On-time share against faults at once, for 12,000 controllers](limits-0.3.0/faults.svg)

| faults at once, for 12,000 controllers | keys, faults only     | keys, whole storm    | textbook, faults only  |
|----------------------------------------|-----------------------|----------------------|------------------------|
| 40                                     | 99.75%; 0.99 s; 0, 0  | 99.60%; 2.27 s; 0, 0 | 98.56%; 1.37 s; 0, 0   |
| 100                                    | 98.88%; 1.01 s; 0, 29 | 98.82%; 1.41 s; 0, 0 | 97.64%; 1.28 s; 0, 10  |
| 200                                    | 97.23%; 1.02 s; 0, 15 | 97.05%; 1.22 s; 0, 2 | 96.31%; 1.35 s; 0, 39  |
| 400                                    | 96.85%; 0.99 s; 0, 20 | 96.85%; 1.07 s; 0, 0 | 95.47%; 1.34 s; 0, 204 |

![On-time share against datagrams lost (%)](limits-0.3.0/loss.svg)

| datagrams lost (%) | keys, faults only    | keys, whole storm    | textbook, faults only |
|--------------------|----------------------|----------------------|-----------------------|
| 0                  | 99.37%; 0.98 s; 0, 0 | 98.90%; 2.45 s; 0, 2 | 97.68%; 1.40 s; 0, 32 |
| 5                  | 99.37%; 1.00 s; 0, 0 | 99.16%; 2.59 s; 0, 4 | 97.67%; 1.46 s; 0, 32 |
| 10                 | 99.61%; 0.99 s; 0, 0 | 99.06%; 2.57 s; 0, 0 | 97.67%; 1.52 s; 0, 0  |
| 20                 | 99.61%; 1.06 s; 0, 0 | 98.23%; 2.74 s; 0, 0 | 97.67%; 1.57 s; 0, 0  |
| 30                 | 99.61%; 1.12 s; 0, 0 | 98.59%; 2.81 s; 0, 0 | 97.22%; 1.74 s; 0, 0  |

![On-time share against mean burst of loss (ms), at 5% lost](limits-0.3.0/bursts.svg)

| mean burst of loss (ms), at 5% lost | keys, faults only    | keys, whole storm    | textbook, faults only |
|-------------------------------------|----------------------|----------------------|-----------------------|
| 50                                  | 99.98%; 1.03 s; 0, 0 | 98.77%; 2.63 s; 0, 0 | 97.67%; 1.57 s; 0, 0  |
| 200                                 | 99.42%; 1.14 s; 0, 0 | 96.82%; 2.97 s; 0, 0 | 95.33%; 2.11 s; 0, 0  |
| 500                                 | 98.65%; 1.62 s; 0, 0 | 92.94%; 3.14 s; 0, 0 | 84.28%; 3.54 s; 0, 0  |
| 1000                                | 95.17%; 1.63 s; 0, 0 | 83.29%; 4.28 s; 0, 0 | 79.14%; 5.34 s; 0, 0  |
| 2000                                | 87.22%; 2.84 s; 0, 0 | 82.37%; 5.07 s; 0, 0 | 62.66%; 17.73 s; 0, 0 |

![On-time share against radio speed (kbit/s)](limits-0.3.0/radio.svg)

| radio speed (kbit/s) | keys, faults only    | keys, whole storm    | textbook, faults only |
|----------------------|----------------------|----------------------|-----------------------|
| 25                   | 99.18%; 1.66 s; 0, 0 | 76.06%; 5.18 s; 0, 0 | 90.76%; 2.89 s; 0, 0  |
| 50                   | 99.61%; 1.25 s; 0, 0 | 94.27%; 3.22 s; 0, 0 | 95.90%; 2.00 s; 0, 0  |
| 100                  | 99.61%; 1.06 s; 0, 0 | 97.87%; 2.80 s; 0, 0 | 97.67%; 1.70 s; 0, 0  |
| 250                  | 99.37%; 1.00 s; 0, 0 | 99.16%; 2.59 s; 0, 4 | 97.67%; 1.46 s; 0, 32 |

![On-time share against a switch's travel (ms)](limits-0.3.0/switches.svg)

| a switch's travel (ms) | keys, faults only    | keys, whole storm     | textbook, faults only |
|------------------------|----------------------|-----------------------|-----------------------|
| 400                    | 99.37%; 1.00 s; 0, 0 | 99.16%; 2.59 s; 0, 4  | 97.67%; 1.46 s; 0, 32 |
| 1000                   | 99.97%; 2.17 s; 0, 2 | 95.08%; 3.51 s; 0, 11 | 96.57%; 2.25 s; 0, 32 |
| 1500                   | 98.51%; 3.15 s; 0, 0 | 89.10%; 4.06 s; 0, 0  | 94.43%; 3.20 s; 0, 0  |
| 2000                   | 97.32%; 4.15 s; 0, 0 | 78.12%; 5.09 s; 0, 0  | 91.56%; 4.18 s; 0, 0  |
| 2500                   | 75.59%; 5.15 s; 0, 0 | 67.62%; 6.14 s; 0, 0  | 74.42%; 5.18 s; 0, 0  |

## Scale: faults and reboots, seed 146460000, at e927dcf

| command          | controllers | s       | peak MiB | µs a controller | KiB a controller |
|------------------|-------------|---------|----------|-----------------|------------------|
| generate utility | 12000       | 0.18    | 36       | 15.3            | 3.0              |
| generate utility | 120000      | 0.67    | 174      | 5.6             | 1.5              |
| generate utility | 1200000     | 4.57    | 1429     | 3.8             | 1.2              |
| generate storm   | 12000       | 0.13    | 42       | 10.9            | 3.6              |
| generate storm   | 120000      | 0.35    | 120      | 2.9             | 1.0              |
| generate storm   | 1200000     | 3.39    | 990      | 2.8             | 0.8              |
| sim              | 12000       | 14.95   | 451      | 1245.5          | 38.5             |
| sim              | 120000      | 179.19  | 4180     | 1493.2          | 35.7             |
| sim              | 1200000     | 1910.69 | 41617    | 1592.2          | 35.5             |
| check            | 12000       | 0.12    | 52       | 10.2            | 4.5              |
| check            | 120000      | 1.53    | 198      | 12.8            | 1.7              |
| check            | 1200000     | 22.04   | 1578     | 18.4            | 1.3              |

| controllers | faults | on time | restore p50 | restore p99 | radio kbit/s | broken |
|-------------|--------|---------|-------------|-------------|--------------|--------|
| 12000       | 39     | 99.69%  | 2.00 s      | 5.24 s      | 1.35         | 0      |
| 120000      | 393    | 98.33%  | 1.97 s      | 6.99 s      | 1.42         | 0      |
| 1200000     | 3888   | 98.18%  | 2.01 s      | 5.64 s      | 1.42         | 22     |

## The whole storm on 12000 real processes, at 1586950

| seed      | on  | on time | restore p50 | locate p50 | agree p99 | moves in 10 s | radio kbit/s | KiB a controller: mean, most | controllers' cores | broken |
|-----------|-----|---------|-------------|------------|-----------|---------------|--------------|------------------------------|--------------------|--------|
| 149367000 | run | 98.92%  | 2.88 s      | 0.11 s     | 1.14 s    | 6819          | 7.9          | 220, 326                     | 11.0               | 0      |
| 149367000 | sim | 98.92%  | 2.93 s      | 0.10 s     | 1.07 s    | 6829          | 7.8          | -                            | -                  | 0      |
| 149367001 | run | 97.48%  | 3.08 s      | 0.11 s     | 1.23 s    | 6845          | 8.5          | 220, 398                     | 11.1               | 0      |
| 149367001 | sim | 96.69%  | 3.11 s      | 0.11 s     | 1.11 s    | 6878          | 8.5          | -                            | -                  | 0      |
| 149367002 | run | 95.25%  | 2.39 s      | 0.11 s     | 1.27 s    | 6816          | 9.0          | 221, 334                     | 11.8               | 1      |
| 149367002 | sim | 99.81%  | 2.29 s      | 0.11 s     | 1.13 s    | 6856          | 8.8          | -                            | -                  | 0      |
| 149367003 | run | 99.76%  | 2.21 s      | 0.11 s     | 1.14 s    | 6892          | 7.5          | 219, 342                     | 10.3               | 0      |
| 149367003 | sim | 99.82%  | 1.93 s      | 0.11 s     | 1.09 s    | 6909          | 7.5          | -                            | -                  | 0      |
| 149367004 | run | 94.18%  | 3.20 s      | 0.11 s     | 1.40 s    | 6779          | 7.9          | 221, 334                     | 11.9               | 0      |
| 149367004 | sim | 96.48%  | 3.00 s      | 0.10 s     | 1.11 s    | 6842          | 7.9          | -                            | -                  | 0      |
| all       | run | 97.02%  | 2.71 s      | 0.11 s     | 1.28 s    | 6830          | 8.2          | 220, 398                     | 11.2               | 1      |
| all       | sim | 98.29%  | 2.51 s      | 0.11 s     | 1.10 s    | 6862          | 8.1          | -                            | -                  | 0      |

Two of the five real runs are over 2 points below the simulator. We have not traced that.
