# The DNP3 driver

The Modbus driver plays a log that stays in the relay, and can go back to any entry. A DNP3 relay has a queue, and forgets an event once it is confirmed. It has no counters of
voltage changes as shipped, and may not let its clock be read. The aim was to close those three differences below the `Relay` trait, so that one loop, one map, one set of verbs and one
list of cases serve both. No real relay has been tried. The options that lost were weighed and not built, so they have no figures.

## A spool makes the queue a log

| option | finding |
| --- | --- |
| Confirm at once | A kill between the confirm and the write of the latches loses events, and nothing shows it. |
| Confirm once the latches and their bookmark are saved | It needs no second file. But an answer of several fragments needs confirms before any of it can be played, and a gap must be saved before there is any bookmark. |
| **Number the events and gaps, and save the last 1,024 in a file of their own** | A mark then means what it does for Modbus. A lost file is only a gap. |

The stack held every request until a report was saved. A hung disk would then have stopped the controller, which a Modbus case forbids. So the driver polls on without confirming, the relay
repeats the events, and the stack drops the repeats. The write is thus off the path from an event to its reading. The latches may be saved ahead of the spool; after a kill the relay repeats those events,
and they get the same numbers.

The serial number is read by class 0 alone before anything else. The stack's usual start would have cleared another switch's restart bit and taken its events.

## Every poll reads every value

Polls for events alone are about a third of the bytes. But the load must be as fresh as the voltages, and analog events have dead bands. The values also let the shared audit find a point that makes no events.
The price falls on serial lines: an event takes 452 ms at 9,600 baud, against 113 ms over TCP. Reading only events while one waits to be played is the next thing to try there.

## The relay's time

| source | p50 from an event to its reading, with `skew_ms` 100 | if every event is 100 ms late |
| --- | --- | --- |
| Read before each poll, as group 50 | 113 ms | 120 ms |
| A lower bound from the stamps | 124 ms | 188 ms |

Both are kept, and the driver reads the clock if it can. The bound from stamps takes a relay's least delay for a slow clock, and so waits for it twice. It also needs a heartbeat that makes events.
The goal was the report delay plus 25 ms. The median meets it, except in the last cell. The p99 misses it by 15 to 28 ms, on a machine whose load was three times its cores; the tail was not traced.

## No counters

The driver counts from the events. Its counts would always agree across a gap, so a restarted relay's dark indicator would be believed. The counts therefore jump at each gap, which
puts the dark sides in doubt. `panel_opens` is still the relay's own counter, since otherwise a person's open of an open switch could vanish in an overflow.

Without counters, events that another master took, and that leave every point as it was, look like no events. So does an old copy of the whole state folder. The manual says so.

## What bounds healing

These are simulated storms of faults only, from `larkspur bench quick --rows faults --runs 30 --seed 7100 --stamp-ms 4 --skew-ms N`, or `--ideal` for no driver.

| `skew_ms` | load restored on time | p50 | p90 |
| --- | --- | --- | --- |
| 100 | 99.22% | 1.30 s | 2.34 s |
| 50 | 99.30% | 1.17 s | 2.18 s |
| 20 | 99.40% | 1.08 s | 2.00 s |
| No driver | 99.44% | 0.96 s | 1.76 s |

The goal of 99.4% and 1.15 s is met at a report delay of 20 ms, and missed at 100 ms, with 99.22% and 1.30 s. With no driver the same storms give 99.44% and 0.96 s.
Each ms of delay costs 2.7 ms at the median, which suits a wait at the trip and again at each open on the way. Playing sooner would bring back the guessed order that the log was made to end.
The shares are of 1,100 faults, and their error was not measured.

## The soak

[500 faults](#measured-on-the-bench) broke none of its three rules, so nothing was mended on its account. Verdicts were asked for once, after each fault had settled.

- A quarter of the gaps left load for an operator. A clock step loses no event, and a gap that comes after the verdict still undoes it, so some of these could be saved.
- One fault was left in doubt where only a controller had been killed, 172 ms after it. The answer said that the switch may have missed fault current. The drivers' messages were not kept, and the cause is not known. The soak now prints them.

## Measured on the bench

`imported.py` with MATPOWER's `case16ci.m --headroom 6 --min-voltage 0.7` isolated each of its 13 sections, and healed the rest in 1.1 to 1.5 s. [IEEE 9500](real-networks.md#on-bench-relays) took longer, mostly in the wait for its generation to stop.

`soak.py --faults 500 --sites 12 --seed 2` made no unsafe move, gave no wrong verdict and dropped no live load.

| mishap | healed | left in part for an operator |
| --- | --- | --- |
| None | 119 | 0 |
| A driver is killed, or its line is cut | 129 | 0 |
| A controller is killed | 59 | 1 |
| A relay restarts, overflows or steps its clock | 145 | 47 |

`latency.py` ran on a busy, shared AMD EPYC machine. Each row is of 200 changes over TCP with a `skew_ms` of 100, except as noted.

| relay | options | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| Its clock can be read | | 113 ms | 125 ms | 140 ms |
| The same, and every event takes all of `skew_ms` | `--late` | 120 ms | 131 ms | 153 ms |
| It reports within 20 ms | `--skew-ms 20` | 34 ms | 43 ms | 58 ms |
| Its clock can't be read | `--no-clock` | 124 ms | 136 ms | 148 ms |
| The same, and every event takes all of `skew_ms` | `--no-clock --late` | 188 ms | 216 ms | 221 ms |
| On a simulated serial line | `--baud 9600 --changes 80` | 452 ms | 537 ms | 543 ms |
