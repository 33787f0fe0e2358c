# The outside check of 0.6.0, on bench relays

## The problem

[The first audit](audit.md) uses the lab's plant and only `ask`. A utility runs drivers, the console and gateways, and those had been tested one at a time, by their authors.
For this check, a model that wrote none of the product listed the promises, and judged a commissioned fleet against them. It read no Rust. It read the project's goals, the contract, the manual,
the Python test fixtures, and the console page's script, since no document gives the HTTP interface.

## The method

`python3 -m audit.bench --seed N` commissions 25 controllers and DNP3 drivers, on four tied feeders of two substations, with closing on. The seed draws the loads, ratings, reclosers and schedule.

- **Clients.** Eleven loops ask `why`, `switch`, `view`, `tags` and `status`. One follows `watch`, and one the console. Each substation has a gateway for each protocol, with opendnp3 or a small IEC 104 master.
  Orders go through all four interfaces. Each console press and each DNP3 operate is sent twice.
- **Rounds.** There is one of lone faults, one of concurrent orders, one of a bypass, and three of orders and faults with mishaps aimed at them. After each, a simulated dispatcher puts all back.
- **Mishaps.** Controllers and drivers are killed, paused, or starved by pauses of up to 0.7 s. Radios go dead, deaf or mute, or reach only the control room. Relays are cut off or restarted.
  A controller's disk is emptied, rolled back or corrupted, its syncs hang or fail with ENOSPC, or its writes fail. A driver's writes fail, or its store is lost. Gateways and the console are killed, and masters are cut off.
- **Radios.** Each datagram takes 10 to 40 ms, 1% take up to 800 ms, and 3% are lost.
- **The judge** replays the relays' moves, and works out from the clients' answers when each hold, tag and setting surely stood, and when it may have. It shares no logic with the checker.
  `audit/bench/tests` has 61 pairs of a true record and a doctored one, with at least one for each row below.

No file system is mounted, so "read-only" is a file size limit of 0, and the error is EFBIG. A seed fixes the schedule and not the timing.

## The promises

"Contract" is the project's exact statement of the promises, which docs/what-holds.md#the-promises sums up. The other sources are in docs/. The counts are of cases that held, in the runs under [Results](#results).

| | check | promise, and what the judge allows | source | held |
| --- | --- | --- | --- | --- |
| 1 | One source | No live island has two feeds, a loop or a bus that is off. | Brief | 1,407 |
| 2 | No close onto a fault | No commanded close energizes a fault that has drawn current. | Brief, contract | 1,215 |
| 3 | Right verdicts | `why` calls no healthy section faulted. | Contract | 3,213 |
| 4 | Capacity | No close overloads a breaker. A pushed rating binds once nobody is behind. | Brief, deploy.md | 1,192 |
| 5 | Switchgear | No load-break switch parts under a current that a close began. | Contract | 684 |
| 6 | No hunting | No switch closes three times in a minute with nothing happening. | Contract | 1,215 |
| 7 | Ride-through | Nothing moves in a dead time or a short loss of supply. The first 250 ms are left out. | Contract | 220 |
| 8 | Holds | A held switch stays open and shows its hold. The controllers feed nothing that it darkened, and nobody feeds the first section behind a handle. An older order ends no hold. | Contract, crews.md, operator.md | 1,642 |
| 9 | Tags | From "done", nothing closes or recloses into the section, and the relays above are blocked. Another holder's `untag`, or an older one, lifts nothing. | Contract, crews.md | 329 |
| 10 | Tags' holders | Every tag is listed with its holder, or as of unknown holders after a lost disk or a bypass, or the answer names a silent controller. No lifted or refused tag is listed. | operator.md, bypass.md | 13,712 |
| 11 | Modes | With automation off the controllers close nothing. On advise only they move nothing until approved. Every switch shows the setting. | crews.md, operator.md | 2,843 |
| 12 | True answers | A done `open`, `close` or `normalize` was in effect. A refused `open` did not act. | Contract, scada.md, web.md | 614 |
| 13 | Orders act once | A repeat with its id moves and hangs nothing, and no order moves a switch twice. | Contract, operator.md | 228 |
| 14 | Roles | A viewer's order is never done. | keys.md | 101 |
| 15 | Durable | Every version that `switch` gave is in the log, unless the disk was lost. | Brief | 5,073 |
| 16 | Own switch | A ready controller gives its true position, within 500 ms. | Brief | 54,377 |
| 17 | Versions | No view's version falls, or stands for two positions. | Brief | 334,394 |
| 18 | Live or dark | `why` says so truly within 500 ms, and says "unknown" only beside a mishap. | operator.md | 57,595 |
| 19 | Reasons | A named hold, tag, setting or silence was real in the last 6 s. So was a lack of room or of a path. A shortfall is big enough. `busy` ends. A tagged section is refused for a hold or tag. | Brief, contract | 8,650 |
| 20 | Displays | A position, voltage, hold, tag or verdict that is shown as known was true in the last 1 s for `status`, 4 s for SCADA, and 9 s for `watch` and the console. At rest, no position or voltage is unknown. | operator.md, web.md, scada.md | 7,725,588 |
| 21 | Unknown is unknown | After those times, a point with only silent witnesses shows as unknown. | The same | 12,680 |
| 22 | Events | `events` has every move, or names a gap there and exits with 1. | record.md | 2,811 |
| 23 | SCADA events | A master gets every move, even if it was away, or within 20 s an invalid mark or word of a loss. | scada.md | 6,236 |
| 24 | Event times | A move's valid time is at most 500 ms late, or 1.75 s beside a mishap. | record.md, scada.md | 8,929 |
| 25 | No crash | No program ends, except with status 2 for a mishap. | deploy.md, relays.md | 2,022 |
| 26 | Back to normal | The storm guide's steps leave the normal layout and an empty `status`. | storm.md | 140 |
| 27 | Locate | 1 s from lockout. | Brief, contract | 169 |
| 28 | Isolate | 5 s. | Brief | 164 |
| 29 | Restore | 5 s, where a live section beside it has room, and nothing else happens in that time. | Brief | 275 |
| 30 | Agree | 2 s. | Brief | 334,325 |
| 31 | Operator | 5 s, 8.5 s for a `close`, and 30 s to normalize or approve. The client gets 1 s more, and the console 2 s on top. | promises.md, operator.md | 4,190 |
| 32 | Restart | A controller that answers is ready, from 6 s after its mishap, of which 1 s is the units' pauses. | Contract | 54,641 |

These promises were **not checked**:

| | promise | source | why not |
| --- | --- | --- | --- |
| 33 | 12,000 controllers, 30 hops, 5% loss | Brief | One process plays all the relays. |
| 34 | A sync outlasts a loss of power | Brief | One machine loses no unsynced write. |
| 35 | Voltage, phases, losses, cold load, generation, priority, sources' capacity, Relieve | Contract | The bench has no power flow, and loads stay at their plan. |
| 36 | Failed sensors, jams, local mode, a relay's own tag, settings groups, a hold on a line that was dark | Contract, relays.md | They are not played, or not judged. |
| 37 | Modbus drivers, read-only drivers, serial lines | pilot.md | Only DNP3 over TCP is played. |
| 38 | Logins, TLS, revoking and rotating keys, forged datagrams, talk only between neighbours | keys.md, links.md, web.md | They are not played. |
| 39 | The console's previews and drawing, `automation off --all`, the outage report, SCADA's alarms and currents | web.md, record.md, scada.md | No browser runs, and the rest is not judged. |
| 40 | A true reason is also the obstacle that matters; the advised moves; the reasons for a refused `normalize` | Contract | That needs a planner. `unsafe` passes with any fault in the grid. |

## Results

Seeds 1 to 5 ran on 4d988104, 6 to 17 on a92cbaa6, and 18 to 21 on 5bf3f130, in the quick profile, up to four at once on six cores. Seeds 1 to 5 had fewer kinds of story, so they draw another schedule today.
Seeds 16, 19 and 20 were stopped in their last two rounds, since a hung driver made each round take minutes. Their records were judged as far as they went. **No run had a fix for the findings below.**

In all there were 4,537 orders, 150,616 questions, 449 faults, 459 mishaps, 48 pushes and 2,820 moves.
Of the orders, 214 went through the console, 229 through DNP3 and 241 through IEC 104. Many of the rest put the grid back.

Checks 1 to 17, 21 to 23, 27 to 29 and 32 were never broken. The others were broken by the findings below, or by [the audit's own mistakes](#where-the-audit-was-wrong).
A hung driver breaks Reasons, Displays, No crash, Back to normal, Agree and Operator together, because the judge expects its controller back. So read "No crash" first.

Beside a mishap, or where the bench was held up for 250 ms, the judge excused 1,074 cases of Agree, 284 of Restart, 72 of Displays, 48 of Operator and 28 of Locate.
It excused 33 of Isolate for those or advise only, 56 of Durable for a lost disk, and 6 of Ride-through for an order or another outage.

## Findings

Times are seconds into that seed's record.

1. **A driver hangs for good if one write of `latches.json` fails.** It withdraws its lease, prints nothing and never exits, so no service manager restarts it. relays.md promises a message and status 2.
   After a 3 s disk fault, a controller stayed dead and two sections dark until the run's end (seed 11 at 294). Seeds 13, 16, 18, 19 and 20 also lost a controller for good after its driver's disk failed. With the file size limit set to 5,000 bytes before a fault,
   three DNP3 drivers and one Modbus driver all hung. A failed write of `events.json` exits as promised.
2. **`events` misdates a move that happened while its controller was paused.** It has the time of waking, 9 to 13 s late, and `timed` is true (seeds 13 at 90, 14 at 86, and 17 at 172). Seed 20 has a misdated trip too, which was not traced.
3. **The DNP3 gateway sends a first value as an event with a valid time**, if it started while that controller was down. A trip at 61.9 was dated 65.8 (seed 9).
4. **A tagged section is refused as `unreachable`, `no_path` or `busy`.** The contract says that it is always refused for its tag. The same answer lists the tag, so it is not hidden (seed 5 at 75 and 157, and others).
5. **A `sensor_failed` alarm outlasts its cause.** Two adjacent sections faulted, the lower one while dark, and a tie closed onto it. The sound switch between them was blamed, which no controller could rule out.
   Once both were repaired and live, the alarm still said that both "count as faulted", and the feeder stayed `not_ready` (seed 1 at 346).
6. **`why` said "None of its voltage sensors can be trusted"** 0.2 s after a source was lost, with every sensor sound (seed 7 at 315). It erred towards "live".
7. bypass.md lacked the step of correcting `--source-side` where a section is renamed. A driver whose store was then replaced would not start (seed 3).
8. operator.md gives a `close` 8.5 s, and promises.md 5 s. The judge allows the longer.

## Where the audit was wrong

No seed was played twice. After each change to the judge, the old records were judged again.

| mistake | change |
| --- | --- |
| The console's client took ties to start closed. | They start open, as in the page. The console's positions of ties are left out of the failures of seeds 1 to 5. |
| `status` lists no position for a travelling switch, and the judge took that for "normal". | Either position passes during travel, for `status` alone. |
| The dispatcher ignored "Correct --source-side" (seed 3) and "Push again" (seeds 6 and 7). | It obeys both. |
| A relay had to stay blocked for a tag after a switch between them had opened (seed 8). | It must until such a switch moves. |
| A tie from a tagged section counted as a way to restore (seed 9). | It doesn't, since a tag stops every switch of its section. |
| Finding 4 passed, and was noticed only in reading a record. | It has a check. So has the size of a shortfall. |
| A mishap anywhere in the domain excused Locate, Isolate and Restore. | Only one on the way does. |
| The judge did not know the sentence for a line that is left to an operator's close (seed 16). | It asks for a hold, a close and the named switch open. |

## Mending findings 1 to 3

**The hang.** The saver returned a failed write's error before it noted that the write was over. The driver saves once more as it stops, and waited without limit for that outcome again.
It now tries the write again, and exits. The spool of DNP3 events had the same flaw.

**The false time.** A first poll that fails makes each point invalid, so the value that came next counted as a change, with the poll's time. Both protocols share that code.
Now a poll dates no value of a point that was last told as unknown. Not built: an invalid time for every return to valid, which would discard the true times that a controller keeps through a radio silence.

**The move in a pause.** The events log gets a `Found` record with the move's very stamp, and `ask events` takes that move as not timed. `ask log` reads only the operations log, and still calls it timed.
Not built: logging the move as `found_so`, which loses its cause and its order after any stall of 250 ms; and a mark in the operation itself, which would mend `ask log` too, but changes a stored format and a message.

## The repeat on 0.6.0

Commit b3aec7cc has a mend for the hanging driver and for each of the five wrong answers. It played seeds 11 and 13, which had met that driver, and the fresh seeds 22 and 23, once each. No check failed.
[A second reader](second-reading-0.6.0.md) found four of the audits' allowances too wide, and they have not been narrowed.
