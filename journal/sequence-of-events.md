# The sequence of events, and the outage report

## The problem

`ask log` gave one switch's moves. No verdict, advice, tag, repair report or approver's name was on record, so a trial on advise only left nothing to score, and a regulator got nothing at all.

## Where the record is kept

| option | verdict |
| --- | --- |
| A watcher records what it is told | Not built. It would be a master for the record, and a storm is when the link to the control room fails. |
| More kinds of line in `operations.log` | Not built. A position is told to nobody until that log is synced, so each verdict would delay the next move. |
| **A log of its own on each controller, which nothing waits for** | Chosen. It reuses the ring, and is not made until something happens. |

Each line carries the holds, tags and modes that then stood. So after a restart the controller can tell what changed while it was down from its newest line alone.
The price is up to three more syncs for an order, each off the main thread. That has not been measured in a large fleet.

## Where the outages come from

The first idea was to log each change of voltage. One opening darkens some ten switches, so a storm's syncs would have grown about tenfold, and a failed sensor would have made an outage.
The report instead plays the positions, which are logged already, over the grid. Only a breaker logs a voltage, that of its bus.

## Clocks

The clock is asked for apart from the logs, three times, since a long answer's round trip says little. The gateway's way of narrowing an offset is reused.
A past step of the clock can't be undone. One that went backwards is named, and one that went forwards is not seen.

## What went wrong

The first comparison with a plant's trace, on 300 real processes, missed 2 or 3 of about 450 moves in each of four storms. CI was up to 28% low, and the answer named no gap.
In the two storms that were traced, every missing move had gone with an old or empty disk. A log that begins late looks whole, and so does one that was put back.
So every restart in the period is now named as a gap. The neighbours' logs could date such a lost trip, but they keep no voltages.

With no reboots, `scripts/measure_record.py target/release/larkspur --controllers 300 --storm='--reboots 0'` found all 454 moves. With 5 s as the longest momentary interruption:

| | CI | CMI | momentary |
| --- | --- | --- | --- |
| The report | 1,753 | 660.6 | 11,261 |
| Worked out from the trace | 1,753 | 660.7 | 11,261 |

## Against the trace

`scripts/measure_record.py` compares [the record](../docs/dispatch.md#the-record) of one storm with the plant's trace.

| processes | `ask events`; `ask report` | moves found | customers interrupted: report; trace | customer minutes: report; trace |
| --- | --- | --- | --- | --- |
| 2,400, with reboots | 0.32 s; 0.30 s | 1,767 of 1,768, and a gap names the other's switch | 1,398; 1,398 | 503.3; 504.0 |
| 12,000, with none | 2.20 s; 1.80 s | all 4,180 | 45,483; 45,377 | 8,603.5; 8,599.4 |
