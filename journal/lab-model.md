# What the lab assumes

The file formats define the plant and the network, and leave some choices open. A result from the lab holds for the
choices below, which were made for release 0.3.0. [The switchgear port](../docs/developers/switchgear-port.md) has what the plant's
equipment has gained since.

## The plant

The contacts stay where they were for exactly `operate_ms`. A device trips 80 ms after it becomes the nearest one to a fault
that draws current. In a loop, fault current takes one way at a time. Counts of voltage changes start at their own numbers,
some just short of wrapping. A move costs time in proportion to the feeder trees that it touches, whatever the size of the grid.

`larkspur_lab::Circuit` is the plant with no clock and no flows. It can be cloned and hashed, and its driver chooses when
each move and each trip lands.

## The network

A datagram's fate is settled when it is sent, so a `cut` does not stop those already on their way. It waits for its
sender's radio, which is busy for the length of each earlier datagram, and then takes the link's delay. A `slow` link still
loses datagrams. Spells of loss have exponential lengths. Each sender has its own random stream.

The trace gets a `lost` record when five or more datagrams were sent over a working link within 400 ms and none arrived in
that time.

## The director

| case | what happens |
| --- | --- |
| Overlapping conditions | Each has its own `end` record, and the condition lasts until the last. The longest delay, or the highest loss, applies. |
| Overlapping kills and pauses | One restart when the last ends, with the last `disk` that was not `kept`. |
| `repair` | Every 250 ms the crew tells a running controller on the boundary, picked at random, until the section is `cleared`, faulted again, or live with its flags clear. Beyond another fault that is drawing current a section is live and keeps its flags, so the crew goes on. |
| A request to a paused controller | It waits. |
| `close` or `release` to a dead controller | The handle is raised and the request is lost. |

## The simulated controllers

Each runs the field program's `Controller`, and they exchange real, sealed datagrams.

| part | model |
| --- | --- |
| Process | One thread. Each send, write, command and report takes 1 µs, so a `kill` or `pause` can fall between any two, or between a reading and its command. An event comes before an action at the same microsecond. Thinking takes no time. |
| Socket | It holds 256 datagrams for a paused process. |
| Disk | A sync takes 0.3 to 3 ms, and one in a hundred up to 30 ms. A `slow` disk adds its delay, but not beyond the end of its spell. At a kill an unsynced entry survives one time in three, and is otherwise torn or dropped. The disk holds entries and not bytes: the field program's own tests show that its log reads a torn entry as absent and a corrupt file as empty. |
| Clocks | Wall clocks are set anywhere from 1970 to 2096. Each life's monotonic clock has its own origin. All run at the same rate. |
| Switchgear | It keeps the watermark through every kill. |
| Start-up | Controllers power on within 200 ms, with empty disks. Time 0 is when all are ready and every view shows every owner's newest version. Grids of over 200 switches leave start-up's `view` records out of the trace. |

## Speed and size

One thread of a busy, shared 32-core AMD EPYC, timed with `/usr/bin/time`. The grids are from `larkspur generate utility
--controllers N`. Each storm is `larkspur generate storm --window-ms 1000 --switching 0 --reboots 0`, with a fault for each 3,000
controllers. `sim` includes the check and the report.

| controllers | virtual time, start-up + scenario | `sim`, CPU time | for each controller | peak memory | `check` alone |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 3.5 + 10 s | 6.6 s | 0.55 ms | 0.39 GiB | 0.04 s |
| 120,000 | 4.2 + 10 s | 81 s | 0.67 ms | 3.6 GiB | 0.8 s |
| 1,200,000 | 4.5 + 10 s | 942 s | 0.78 ms | 36 GiB | 6.4 s |

Memory is about 31 KiB a controller. The time for each grows 1.4 times over that range, since time 0 waits for the slowest of more
controllers and less of the fleet fits in the cache. The default storm on 12,000 controllers, 19 s long, takes 13 s on an idle machine.
