# Watching a fleet

## The problem

A trial of 0.5.0 as a utility would use it found no view of a fleet. The live page read the lab's trace. Finding one storm's outages took 128 `why` calls,
a dead controller was only invalid points in SCADA, and stopping automation took an order for each feeder. The goals, for 12,000 controllers, were `ask status`
in 5 s, a change shown within 2 s at p99, and under 0.5 kbit/s of radio for each controller at rest.

## How changes reach the watcher

Only the last row was built. The others' figures are worked out from the sizes of the datagrams: about 270 bytes for a call and a short answer, and roughly 450 with a whole status.

| design | radio at rest | why not |
| --- | --- | --- |
| Poll each second, as the gateway did | about 3.5 kbit/s | Seven times the budget |
| Poll each second, with a short answer if nothing is new | about 2.1 kbit/s | Seals and headers are most of a datagram |
| Poll each 6 s | 0.36 kbit/s | A change is up to 6 s late |
| Ask one controller of each feeder for its view | little on average | A view has no reasons or sensors, and that controller's death blinds the feeder |
| The controller sends its new status unasked | 0.36 kbit/s | It saves a round trip, but needs its own acknowledgements, and the gateway dates events by timing its own calls |
| **The controller sends a notice, and the watcher polls** | 0.356 kbit/s, measured | Chosen |

A notice carries no news, so a lost or replayed one costs only time. The controller compares a digest of its status, less the meters, with the one that it last gave each watcher.
A field that is added to the status later is therefore noticed by default. A dead controller gives no notice, but its neighbours' links change, and the watcher then polls it.

One race shaped the list of subscribers. On a slow link a call is repeated, the watcher takes the first answer, and the repeat's answer, which is newer, is thrown away.
Had the controller remembered its last answer, that change would have had no notice. So it remembers the first answer to each call.

## Figures

`scripts/measure_console.py` ran once at each size, on 6 cores of a busy machine. Its relay adds 10 to 50 ms and loses 5% each way. Bytes include IP and UDP headers, both ways.

| controllers | `ask status`, 3 runs | page, p50 / p99 (moves) | SCADA, p50 / p99 (moves) | radio at rest | the console at rest |
| --- | --- | --- | --- | --- | --- |
| 400 | 0.75 to 1.18 s | 0.35 / 0.99 s (71) | 0.26 / 0.67 s (45) | 0.355 kbit/s | 0.019 cores |
| 1,600 | 0.87 to 1.01 s | 0.54 / 1.20 s (157) | 0.52 / 1.16 s (38) | 0.356 kbit/s | 0.044 cores |

With so few moves, p99 is about the worst one. The radio's load doesn't grow with the fleet. First polls go out at 12,800 a second at most, so 12,000 controllers should add about a second
to `status`, and any silent one adds up to 2 s. The console's processor time grows in proportion, to about a quarter of a core. [Later runs](#a-page-that-seemed-seconds-behind) measured both at 12,000.

A provisioned fleet of 12,000 with no controller running gives the longest lists. `ask status` took 3.5 s, and the console 133 MiB. Chromium, with no GPU, opened the page in 1.5 s and took 80 ms
to apply an update and redo the lists. Painting took 250 ms with a badge on every switch, so the whole utility's map now leaves out a badge that over 1,500 switches have.

## A page that seemed seconds behind

With 110 faults on 2,400 processes, the script had the page 4 to 6 s behind at p50, and SCADA 0.3 s. At 12,000 only 40 to 60% answered `ask status`, and the radio at rest read 0.56 kbit/s.
The relay shared one Python thread with the rest of the script. At 1,500 that thread took a third of a core, and up to 540 kB waited in the console's relay socket.
The relay now has a process for each 1,000 controllers, and counts what it holds up or loses by accident. That share was 0.0000 in all six of its runs below.

Each row is three runs of the same program, 4d988104, on 32 idle cores. The new script also times every move, where the old one took each switch's last and left out those that never showed.

| processes | relay | page, p50 | page, p99 | Chromium, p99 | radio at rest |
| --- | --- | --- | --- | --- | --- |
| 2,400 | old | 2.13, 2.55, 1.88 s | 3.23, 4.56, 3.11 s | | |
| 2,400 | new | 0.37, 0.43, 0.40 s | 0.81, 1.00, 0.85 s | 0.96, 1.20, 1.01 s | 0.36 kbit/s |
| 12,000 | new | 1.91, 0.80, 1.71 s | 8.93, 2.30, 9.69 s | | 0.36 kbit/s |

All 12,000 now answer `ask status`. So the script caused the silence, the extra radio and the delay at 2,400. **The delay at 12,000 is the console's**, since SCADA had the same storms' moves in 0.3 s at p50.

Its cause is not proven. The console polls and judges on one thread, and sends no poll while it judges. In a profile at 1,500, judging took 23% of its time, and telling the page 6%.
The guess is that at 12,000 the polls fall behind, and that one which times out after 2 s then waits 6 s for the next roll call. That would fit a worst case near 10 s.
Commit c6e2a944 drafts a console that polls while it judges, and counts overdue polls in the picture's age. It does not compile, was never measured, and was reverted.

`scripts/measure_watched_storm.py` found costs of 0, 0 and -0.23 points in three storms on 2,400 processes. The console added 1.4 kbit/s for each controller, and the controllers took 4.1 cores where they had taken 3.4.

## A queue that was not the cause

The first guess from the code was that notices wait behind the roll call. Each tick also told again the sections of every controller whose poll was late, which took 6% of a profile at 3,000 on a starved machine.
Commit 7d7fc07b polls noticed controllers first, tells such a section once, and counts a poll's wait for its turn in the picture's age. **It did not cure the lag.**
These are three runs each of `scripts/measure_console.py --rest-s 6` at 12,000, in turns, in the `quick` profile on 32 cores.

| commit | page, p50 | page, p99 | longest "Live" after an unshown move | oldest picture admitted | orders sent | cores at rest |
| --- | --- | --- | --- | --- | --- | --- |
| bcc4d3ef, before | 0.69, 1.76, 2.70 s | 2.06, 9.01, 9.14 s | 2.9, 9.2, 10.0 s | 0.4, 0.7, 1.0 s | 39 of 47 | 0.20 |
| 7d7fc07b | 2.10, 2.34, 2.11 s | 9.88, 9.35, 9.24 s | 10.3, 9.8, 9.4 s | 2.2, 1.3, 0.8 s | 35 of 44 | 0.25 |

Every unsent order was turned down because the grid near it had changed, and none because the picture was not live.

So polls begin nearly on time, and the delay comes afterwards. The runtime reads 61 of the console's 1,500 sockets in a turn, and between turns the console repeats every call that is 200 ms old.
With thousands under way, the repeats may crowd out the answers. A poll would then time out after 2 s, and the next come 6 s later.

Commit a5b45cbe reads every socket before each tick. In three runs, on another machine of the same kind, p50 was 1.05, 0.79 and 0.97 s, and p99 8.68, 2.52 and 2.69 s.
That looks better, but lies within the range of the runs before. It came too late for 0.6.0, and was reverted.
Those runs also counted 605, 105 and 92 lines about silent controllers or unknown sections, though none had been stopped. So polls do time out. The console never took over 0.8 of a core in a second, so the late answers may not be its own doing.
Two things are untried: polling again at once after a first timeout, and finding whether it is the call for a status or for the log that times out.

## Three answers that testers doubted

- **`ask tags` after a bypass.** A controller that still ran the old grid had another name for the section, so its tag was left out, there and on the page. The tag is now listed as not confirmed, and each "unknown" has a cause.
  `why` still leaves such a tag out, and says that no answer came from that controller.
- **A viewer's `untag` was "done".** A member with nothing to lift counted as done whatever it answered. `automation on --all` likewise went only by the modes that it read back. A viewer now gets the refusal from both.
- **The page's repair report says "Outcome unknown" under load.** This was not reproduced in 43 runs of the repair tests, each on one core beside 1 to 8 busy loops.
  One suspect is that the lab's page waits 6 s by its own clock, however far behind its picture is.

## What the picture says

- **A condition ends only on evidence.** The plain way is to compare two lists. An outage whose controllers lose power would then be told to the outage system as over, and a tag would vanish with its controller. Such a condition stays, with `known` false.
- **A parallel is asked for twice.** Every transfer opens one switch and closes another, and statuses are not taken at one instant. A timer would only make a false alarm rarer. A ring is raised once each of its switches has answered a poll that began after it was first seen.
- **The page colours by measured voltage.** The lab's page walks from the sources through true positions. In the field that would draw a line behind a silent switch as dark.
- **A stop leaves advising feeders alone.** `automation off` still isolates, so giving it to a feeder on advise only would let that feeder move for the first time.

## What went wrong

- The first page gave each dark section a row, and one fault behind a dead controller made thirty with one sentence. A feeder's sections with one reason now share a row.
- With every controller silent, the first page said "Live" and "No alarm stands". It now says that none answers.
- The console's scripts pushed the report's file past its size test, since every page carried every module. The report now leaves out those that need a server.
- Advice and suspicion are recognized by their wording, because a status has only a reason and a sentence. A typed cause would be sounder.
- A breaker alone can set its feeder's mode, so a stop can't reach a feeder whose breaker's controller is dead. It names those switches.
- The browser's test waited for a fault to end and be raised again after a false repair report, and failed one run in five: both can fall between two polls. It now waits for the breaker's two moves, which come from its log.

## A trial by the manual

MATPOWER's `case16ci` was imported and commissioned on 16 DNP3 bench relays, and taken from read-only through advise to closing. Faults were then worked from the console in Chromium,
with one controller dead, and each answer was compared with the bench. No controller made a wrong move. These answers were wrong, and the tests had missed them because the lab is kinder than a relay:

| wrong answer | why the tests missed it |
| --- | --- |
| `automation on --all` named switches as unchanged, in 30 of 30 tries. A breaker says "done" once its feeder has heard, and the latches follow one by one. | The lab latches at once: 0 of 198 tries failed there. |
| In a parallel, the preview of the open that the alarm asks for said that it would cut off 15.1 MW. It cut off nothing. | The lab makes no parallel. |
| A tag that was lifted beside a dead controller stayed on the page. | No test lifted one there while watching. |
| Every read-only relay was called unfit, just after `check` had passed its fitness. 11 MW dark was "0 customers". | Their fleets had no read-only driver, and their grids had counts. |

The first had shown before as one failure in 40 runs of a test, whose report was not kept. The first guess was the rule that refuses a lift within a round trip of its protection. None of those 228 tries was refused so.
The breaker could wait for every latch, as it does for `off`, but a tie rightly stays off while its other feeder is. So the command asks the stragglers again until none has changed for 3 s. A stop still reports at once.

## Still to do

The page's sequence of events has a line for each section, and should pool them as the outages are.

A fault beside a dead controller is listed only as dark, though a live neighbour saw its current go in. During a parallel the page's "on backups", "Fed by" and list of backups still follow one of the two feeds.

## The figures against their goals

`scripts/measure_console.py --controllers N` strikes about 110 faults, and times how long after each move a watcher still shows the old position. `--browser` also times Chromium until it has drawn the move.
The script's relay adds 10 to 50 ms and loses 5% each way. A figure is the median of three runs of commit 4d988104 on 32 virtual AMD EPYC cores, with the worst in brackets.

| figure | goal | 2,400 processes | 12,000 processes |
| --- | --- | --- | --- |
| `ask status`, nine tries, in which all answered | 5 s | 1.0 to 1.2 s | 1.8 to 2.2 s |
| The page's feed, p50 | | 0.40 s (0.43) | 1.71 s (1.91) |
| The page's feed, p99 | 2 s | 0.85 s (1.00) | **8.93 s (9.69)** |
| Drawn in Chromium, p50; p99 | 2 s at p99 | 0.54 s (0.57); 1.01 s (1.20) | not run |
| SCADA, p50; p99 | 2 s at p99 | 0.24 s (0.26); 0.69 s (0.84) | 0.32 s (0.35); 0.88 s (2.00) |
| The console's radio at rest, for each controller | 0.5 kbit/s | 0.36 kbit/s | 0.36 kbit/s |
| The console's cores at rest | | 0.05 | 0.19 |

**At 12,000 the console misses its goal in such a burst.** It says "Not live" once a change that it has notice of has waited 1.8 s. That sign has not been measured at this size.
Three runs of commit 7d7fc07b, in the `quick` profile, gave the page 2.11 s (2.34) at p50 and 9.35 s (9.88) at p99. The gateway, which watches one substation, had 1.51 s (2.69) at p99.

`scripts/measure_watched_storm.py` plays whole storms on 2,400 processes, with a console and without. With commit 0a1c12b0 in the `quick` profile, seeds 1 to 3 were 100%, 93.70% and 97.91% on time alone,
and 100%, 93.70% and 98.14% watched. All six runs passed. They show no cost, but three storms are too few to prove the goal of under 0.2 points.
