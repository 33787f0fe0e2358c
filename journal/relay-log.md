# Reading the relay's own log

## The problem

Up to 0.5.0 the driver polled a relay's points, which may lag each other by 100 ms, and guessed the order of events from them. In 8,000
random runs behind it, 66 broke an "always" promise and 50 closed onto a fault. Most were one kind: a second, nearer fault took over the
current just before the trip, and the lag hid that the first current had ended. No cleverer inference can mend that, since the two worlds give
the same polls. A whole release of such mending had left the figure where it was.

The simulator made it worse by having its own copy of the driver's loop. That copy had no reclosing block and refused no late close.

## Options

The first five rows are from a prototype, on 2,000 runs of the `sensors` profile or on the same 8,000.

| option | result |
| --- | --- |
| Leave every doubt dark behind polls | Every plain fault leaves a doubt above it. The on-time share of five storms fell from 98.6% to 46.7%. |
| Read again after the trip | The driver did already, and the first fault has lit the indicator by then. |
| Believe a counted trip whenever `panel_opens` stood still | Late runs fell from 126 to 37, but some relays count a person's trip, and a test that guards crews failed. |
| A log with stamps good to 16 ms | Closes onto faults fell from 27 to 9. |
| **A log with stamps good to 4 ms** | They fell from 27 to 0. Of the 8,000, the runs that broke an "always" promise fell from 66 to 11 by this alone. |
| **A latch for "picked up when the voltage went", with polls** | In 1,500 `sensors` runs from seed 9600000, closes onto faults fell from 22 to 6, and all "always" failures from 27 to 10. False reasons stayed (70 and 73). |

The log is used where there is one, and the latch is the fallback. The latch was measured by setting `fault_at_loss` in the lab's relay by hand. No
scenario can ask for it yet.

## The design

**The port carries no log.** The driver plays the entries back as the polls that a relay with no lag would have given, `skew_ms` behind the relay's clock,
where nothing more can come. The fault recorder and the latches are the same for both kinds of relay, and DNP3 can supply the same entries.

**Entries are points going on and off.** The prototype logged counters' values, which few relays do. The driver now counts for itself, and compares its
counts with the relay's. That also finds a point that was left out of the relay's list of events, which would otherwise look like one that never changes.

**All of playback runs on the relay's clock.** Mapping each stamp onto the driver's clock was weighed and dropped: the estimate of the offset moves by the
length of a slow poll, which would stretch a current. The driver's clock only serves to notice a step.

**A restart is no gap, because the watch is saved with the latches.** Saving only the place in the log is not enough. A restart in the middle of a current would
begin a new recorder, which counts one more pickup and one more live spell. Replaying from an older, quiet place fails too, since commands have changed the latches
since. So each write of the latches carries the state of the recorder at that place. It is no stored format: a release that can't read it starts with a gap.

**The driver trusts no place that the relay keeps.** It reads the newest record at each poll, and goes back to the last one that it knows, by number and stamp. That costs three
requests a poll, and catches a cleared log, an overflow and another client alike. The layout is that of ABB's Modbus manuals for the 615 and 620 series. No real relay has been tried.

**One loop.** A session reaches the relay, the disk, the port and the clock through one trait, which the simulator implements. Calls in place of returned actions kept the loop as it
was, in order. The simulator's kills now also lose what the driver had not saved.

## Wrong guesses

- The prototype told an event as soon as the log had rested for 4 ms. That works only in a plant whose contacts, voltages and trips change in the same instant. A real trip comes
  before its opening, and auxiliary contacts are late, so the opening would have had no cause and been held. An event that is half told now waits up to 100 ms.
  For the same reason a switch stops counting as closed at its trip.
- Points that had frozen were taken for a log that lacked a change, and the gap then stranded a tie. They are a witness only once their heartbeat has moved.
- A hold was dated by the end of its event, so a `release` that came just after a handle was refused if a fault's entries followed. It is dated by the handle's own entry.
- Local mode after a command was taken for a person's open. That is needed only where the relay doesn't count them.
- A log that the points contradict was only a gap. With the two directions' ids swapped in a map, a breaker then closed onto a lasting fault. Such a log has already been played, so the relay
  now counts as unfit, and its feeder advises.

## What it gained besides

The log names overcurrent protection's own trip, so a trip with a blind fault sensor is believed. With that and the real loop, failing runs among 1,000 of `sensors` from
seed 9400000 fell from 51 to 18. The prototype's 35 wrong holds among them fell to none.

## Where it stands

The goals were no "always" promise broken in 20,000 runs, and one false reason in 1,000. Neither is met. [The tables below](#the-price-of-polling) have the figures of the 14,000 that were run.
[The three grave runs](#three-grave-runs) have been traced since. By their wording, which is all that was read, the 25 false reasons are these:

| runs | the reason |
| --- | --- |
| 6 | It blames a silent controller where something else, or nothing, was in the way. |
| 6 | It names a hold or advise only, and is not what held. |
| 4 | It says that a switch may have missed fault current. |
| 3 | It names a fault on the path, where capacity or a silence held. |
| 3 | It blames a switch that failed. |
| 3 | It is a shortfall or a `normalize` refused for the wrong cause. |

## Three grave runs

Two of them came from a kill between a command and the driver's write of it. No run without a driver has that window.

**A reset showed before it was saved.** Records were shown at once, as something that a restart would find out again from the relay. A reset is not. A breaker reset its spent
record, the switch below dropped its own on that word, and the breaker's driver was killed 2 ms later. The restart brought back a current that went in and never left, so a healthy
section was located. In another run the same window brought back a repaired fault. The port now shows the old record until the reset is saved. Showing the saved record instead
needs no state, but a slow disk can leave that a whole outage behind.

**A verdict's latch was lost behind its own open.** A breaker opens on a present fault before its verdict is certain, and the driver takes no command while a move waits to be saved.
So the verdict was announced, and its latch was still in the port at the kill. Our first guess, that the two commands were only in the wrong order, was wrong. The source then came back 15 µs
before the contacts parted, and with no latch that spell with no current disproved the record. The rule that a spell proves nothing if the switch itself cut it shorter than a shot was
there already, but only for a current of that same spell. It now covers earlier ones. Announcing a verdict only once its latch shows was weighed, and not built: it delays every verdict by a turn of the
driver, and the breaker would have closed onto the same fault, only unannounced. So a verdict can still be announced a turn before it is saved.

**A voltage sensor's blink aged one record and not its neighbour's.** That run had been mended already, when a relay that shows full voltage stopped recalling a current in (4b595c03). Behind a
relay with no log, that section is now only in doubt until it is live again.

| 1,000 `sensors` runs from seed 12300000 that failed, none of them an "always" promise | before the two mends | after |
| --- | --- | --- |
| With no driver | 7 | 7 |
| With `--skew-ms 100` | 6 | 7 |

The one more is a late refusal, which both builds show with each of 16 other network seeds. These runs are too few to show a gain. Over 40 network seeds each, the three shrunk cases of the two mends failed 8 times before, and never after.

## What a log can't do

- Within the stamps' error, a fault that goes by itself just before a person opens the breaker looks like one that the breaker's trip ended. So only the switch that tripped says that a current ended its supply.
- A close that is lost on the wire looks like a slow motor, and an open that lands late like a person's. The first is never sent again, and the second is held.
- An open can be sent some tens of ms into a current that no driver has seen. The relay must refuse it, as ABB's `BLK_OPEN` input can.

## The price of polling

In random runs that are dense with failures, a switch closed onto a fault in 1 of 14,000 behind relays with a log, and in 23 of 4,000 behind relays whose polls were taken on trust. That is why a relay with no log is never fit for closing.
`larkspur verify swarm --profile PROFILE --skew-ms 100 --from 9900000` gave these before the three grave runs were traced, on seeds that no fix was tuned on.

| relays that are fit for closing: runs, by their gravest failure | `all` | `switchgear` | `sensors` | `worn` |
| --- | --- | --- | --- | --- |
| Tried | 6,000 | 6,000 | 1,500 | 500 |
| Broke an "always" promise | 0 | 2 | 1 | 0 |
| Of those, closed onto a fault | 0 | 0 | 1 | 0 |
| Gave a false reason | 11 | 11 | 2 | 1 |
| Only missed a deadline | 5 | 13 | 5 | 2 |

| relays that are only polled, with every close made | `all` | `switchgear` | `sensors` | `worn` |
| --- | --- | --- | --- | --- |
| Tried | 1,000 | 1,000 | 1,000 | 1,000 |
| Broke an "always" promise | 7 | 3 | 17 | 2 |
| Of those, closed onto a fault | 6 | 2 | 14 | 1 |
| Gave a false reason | 15 | 13 | 13 | 6 |
| Only missed a deadline | 21 | 34 | 64 | 23 |
