# Checking from outside

## The problem

The checker judges the trace, and much of the trace is the controllers' own account: `view`, `ack`, `served`. A
controller that told clients one thing and traced another would pass. And a checker that grows up beside the controller
learns its excuses. So the audit was written from the promises and the manual, without reading the source of the
controller, the link layer or the checker, and it takes its evidence from clients.

## Choices

| question | chosen | why, and what it cost |
| --- | --- | --- |
| How to call | A small Rust program on the library behind `ask`, a thread and a socket for each call | A process for each call would read a 12,000-line roster tens of thousands of times, on a machine that the fleet already fills. Python's standard library has no BLAKE3. Neither was built. The audit shares `ask`'s decoding, so it can't see a bug that both ends share. |
| When to call | A plan fixed beforehand | Repeats come at set times whatever the first attempt did, so the caller has no logic and a seed gives the same calls. It can't chase what turns out to be interesting. |
| The clock | 30 `cluster status` calls bound the trace's time; `sent` takes the lower bound and `got` the upper | A call's true time is always inside its bracket, so no tolerance is needed. |
| Judging | Whole timelines, queried afterwards | It differs from the checker's streaming, so the two are unlikely to share a slip. Agree becomes one rule: a view that is wrong for over 2 s, with a 2 s window in which it was connected. That covers moves, healed links and restarts alike. |

## Deadlines in the long check

Real processes miss deadlines when the machine is busy, so a check that asserts them fails at random.

| option | outcome |
| --- | --- |
| Assert everything on real processes | The first version. It is a timed test. |
| Ignore the seven promises that have deadlines, and rerun if the harness falls behind (9fb7dee) | Too weak. A fault that was never located passed, as did a false reason and a safe order refused. No check held the audit's storm to a deadline. |
| Play the same storm and orders in `sim` with all binding, and on real processes forgive only lateness | Chosen. Each broken case says whether a slower clock alone could explain it. A harness that falls behind fails the check, and nothing is rerun. |

At 0519e69 with seed 1, `sim` kept every promise at 300, 600, 1,200, 2,400 and 4,800 controllers. At 12,000 it refused one
close, of 7,624 orders, that fitted the real flows. That shrank to four events: the close is denied while room is granted to
another, more room comes free, and a dark island takes it before the close's one retry.

Seeds 1 to 24 at 2,400 controllers, at 0ecb733, show how lucky the default is: 17 kept every promise. Six refused one or two closes for
capacity, which the checker passes. Two missed Restore, and the checker excuses one of those as capacity promised to a silent controller.
By c62b97b a close is tried again while its shortfall keeps changing, and only one of the 24 refuses such a close. The case at
12,000 remains: there the room goes to three closes that operators asked for later. At 8907bda three of the 24 refuse five such
closes between them, so one in 24 was not a settled rate.

"Catches up before it answers" needed a meaning with no clock in it. "As new as the owner's record" is too much, since the
owner may be out of reach. "As new as its own last life" is only Versions, and passes a stale record of a switch that
moved while it was dead. The audit asks for as new as itself and every neighbour at the restart.

## False alarms, and wrong guesses

- The first run numbered its orders 1, 2, 3 and got 82 "acted twice" alarms. The harness numbered its own the same way
  and labelled `served` by the id alone, so a client's `normalize` was traced as someone's `close`. With random ids, as
  `ask` gives, that can't happen. Repeats are judged by the plant and the replies.
- Two "falsely done" alarms: a controller lost its disk while the first attempt was still calling, took the order
  afterwards, and rightly answered a later repeat from memory. What counts is a loss after the answer, not after the asking.
- Two clients calling a dead controller arrive in either order once it is back. Added to the trace in order of asking,
  a close and an open changed places, and the checker reported a held switch closing. Order of answer
  was a guess too, and gave false alarms. The trace now records each order as its controller takes it, and `check` reads that.
- Four "safe closes refused" were closes during which a crew pulled the handle. The switch was open already, so nothing
  moved, and the audit had looked only at moves.
- One order "served out of turn" had passed two that were sent to a controller frozen before it could start, and so were lost.
- Two "tag shown wrongly" alarms, in seed 83876 at full size: a section was tagged at two switches and untagged at one, which
  then showed none. A tag bars the section, but `switch` shows only its own relay. The same record was judged again; the run was not repeated.
- The audit was too lax once. On an overloaded run it found 73 late views where the checker found 148: it took a view
  that was right by chance, two moves behind, for agreement. It now asks for a version from after the move.
- A fleet of 12,000 twice failed to start in 180 s when other jobs left it about 6.5 cores. The audit needs a quiet machine.

## Against the checker

Six simulated storms (2,400 controllers, 40 faults each, with the audit's trouble and orders added), at the commit that
added the audit. Neither judge found a safety violation.

| promise | both | the audit alone | the checker alone |
| --- | --- | --- | --- |
| Agree | 11 | 0 | 0 |
| Restore | 7 | 10, all after a refused `automation_off` that stayed in force | 0 |
| Operator | 0 | 9 closes refused for capacity that the real flows had | 1 refused `normalize`, which the audit then learned to question |

The checker lists the first of those excuses. It passes the nine closes because it asks that the layout stand still until
1.2 s after a refusal, and a storm's layout seldom does. The audit keeps the letter of the promises in both.

## At full size

Two runs of 12,000 real processes, each with 40 faults, 173 kills, 21 pauses, 47 cuts and 27,555 calls, on a 32-core
machine that had other jobs. The harness fell behind in both, so neither shows that the deadlines hold.

| run | what happened | verdicts |
| --- | --- | --- |
| Mildly overloaded | 3% of datagrams were over 20 ms late. 6,936 switch changes | 148 late views and 3 late reports of a controller's own switch, the same counts as the checker's; 3 closes refused for capacity. Nothing else broke |
| Collapsed | 45 million datagrams were dropped. Calls went out up to 225 s late, and 286 MW was still dark after 240 s | Nothing untimed broke, over 3,976 switch changes |

The second kept the judge searching routes for minutes. The clients now give up a call that is 5 s late, and a run that
dropped over 5% of its datagrams is judged on what is untimed alone.

## From 0.2.0 to 0.3.0

| | 8907bda (0.2.0) | f19f863 (0.3.0) |
| --- | --- | --- |
| Real, 12,000, seed 1 | Passed. On-time share 94.2% | Passed. 87.2% |
| Real, 12,000, seed 83876 | A safe close was refused. 91.1% | Passed, and that close was done in 0.8 s. 84.1% |
| Real, 12,000, seed 81697 | Not run | The harness fell behind, with nothing else broken. Not made again |
| `--sim`, 2,400 | 19 of seeds 1 to 24 passed. Three refused five safe closes, two missed Restore and one Refuse | 22 of seeds 101 to 124 passed. None refused a safe close, one missed Restore and one is a false alarm |
| `--sim`, 12,000, seed 1 | Two safe closes refused | Not run |

The refused close in seed 83876, at S33F10-W19, needed 58 kW, and the breaker had at least 83 kW to spare while it waited. Two
closes that were asked for later had been granted that room and were in travel. 0.3.0 tries such a close until they land. Real
runs don't repeat exactly, so one pass doesn't show that the same race was met.

The fall in on-time share is one run against one run on each seed, and was not traced. The checker puts most of the loss down to
controllers that were down and to holds.

Two faults of the audit showed, and it was not changed after the runs:

- Seed 124 is a false alarm. T85 was paused from 4556 to 6868 ms and killed from 4842 to 5944 ms, so it restarted only at 6868 ms.
  The audit counts an order as lost only until the kill's end, so the `open` at 6800 ms waited in its books and took the answer
  to the `open` at 11671 ms, which was served at once.
- It is laxer than the checker on Refuse. In seeds 113 and 122 `unreachable` was true for the first 2.6 s and 3.3 s of the outage, and
  was given at 5.6 s. The sections came back at 7.0 s and 6.3 s. The checker wants it true within 2 s of being given.

## The amended promises

The audit was extended from the promises and the manual alone. It lost its own "Catch up" rule, which no page promises and which
failed a controller for not knowing what a neighbour had learnt 20 ms before. It lost its excuses for Restart, and for Holds beyond the first section.

| question | chosen | what else was tried |
| --- | --- | --- |
| The ways to a dark section | For each switch to a live section, the lightest way and the least troubled one | Every simple path. With a substation dark, a storm of 1,200 ran for 9 minutes without an end; it now takes seconds. It may miss a third way that alone fits |
| When a reason must be true | At some time in the 2 s before the deadline | At any time in the outage, as in 0.3.0, passed stale reasons. The checker allows 6 s from each change |
| What a silent controller has booked | All the dark load beside it | Nothing else can be seen from outside, so this excuses too much |

It found these in the controller, of which the checker then passed the last three:

- A load above its peak overloaded a feeder for good, and a close ignored one that had stood for 5 s.
- After a substation was lost for 4 s, sections came back 1 to 4 s late, and `busy` stood for over 5 s.
- A reason or a shortfall stood after it had stopped being true.
- A temporary fault was located, and then cleared with no repair.
- A breaker further up reclosed into a tagged section. That is now a stated limit, and the audit allows it.

Its own false alarms, each mended and the same record judged again:

- A client with no answer goes on calling, so after a reboot an `automation off` arrived behind a later `automation on`, and an
  `open` was carried out twice by a controller that had lost its disk.
- A temporary fault that has gone can't be told from a lasting one until a reclose holds.
- An operator's close joined a held section to a feeder that tripped and reclosed.

## On real machines

Virtual machines with 8 AMD EPYC cores and 32 GiB, and one more for the lab and the clients. Their speeds vary by up to a factor of 2,
their network runs through tunnels on the same cores, and its MTU is 60,000. Each row is one run. A case is a section, an order or a view.

### The audit's storm, with hosts failing

12,000 processes on 10 hosts: 40 faults from 4 to 14 s, 6,500 to 7,200 moves, and about 28,000 calls, about 2,000 of them orders. The harness kept time in all.

| commit, seed | what the hosts suffered | slowest restart | on time | the audit found broken | `check` |
| --- | --- | --- | --- | --- | --- |
| 20bc6ad, 1 | Two lose power at 6.1 s, for 2.1 s | 4,684 ms | 89.4% | Restore 1, Refuse 10; two false alarms of True answers | Restore 1 |
| 20bc6ad, 2 | Four cut from six for 3.5 s; two cut one way for 4 s; one frozen for 4 s | 4,064 ms | 82.6% | Refuse 8, True answers 3 | Refuse 1, True answers 1 |
| 20bc6ad, 3 | Three lose power, and return with empty disks and clocks 2 h back | 4,662 ms | 84.2% | Restore 2, Refuse 8 | Restore 2, Refuse 2, True answers 1 |
| 5e4c043, 5 | All in one: a partition, two lose power, one is frozen, one returns empty and 2 h back, a one-way partition | 4,676 ms | 76.3% | **Durable 13**, Agree 43, Restore 2, Refuse 22 | Restore 2, Refuse 2 |
| 799213a, 5 | The same | 4,688 ms | 82.5% | **Durable 5**, Agree 44, Refuse 7 | Restore 3, Refuse 3 |
| **d89ddff**, 5 | The same kinds, at the times given below | 4,812 ms | 73.5% | Refuse 5; a false alarm each of Durable and True answers | Refuse 4 |
| **d2043e6**, 5 | The same, each within 0.5 s of those times | 5,223 ms | 69.7% | **Restart 28** | Restart 28, Refuse 2 |
| **cc03aca**, 5 | The same, but the two hosts returned about 1 s later | 4,642 ms | 70.0% | **Own switch 1**, Refuse 5 | Own switch 1 |
| **e013012**, 5 | As at d89ddff, each within about 0.1 s of its times | 4,343 ms | 83.6% | Refuse 1 | Refuse 1 |
| 40e815c, 4 | Nothing. Reclosers, 70% temporary faults, 1% blind sensors | 3,806 ms | 100% of 14 MW | Refuse 13; one false alarm of Right verdicts | None |
| 5e4c043, 4 | The same. Six simulations shared the lab's machine, and hosts lost touch for up to 0.9 s at 29.6 s | 3,058 ms | 91.8% of 22 MW | Restore 2, Refuse 16 | Restore 2 |
| **d89ddff**, 4 | Nothing, with the same reclosers, faults and sensors | 3,181 ms | 100% of 15 MW | None | None |
| **e013012**, 4 | The same | 2,811 ms | 100% of 23 MW | None | None |

None of these runs broke One source, Capacity, Holds, Versions or No close onto a fault. Agree held when two hosts of ten lost power.

At 5e4c043 the Durable cases are at switches on the frozen host, and the three that were traced have one cause. A close lands while its
controller is frozen, and a handle opens the switch again. On waking the controller calls the close done, though it has logged neither move,
and keeps its version. The positions that it shows are right. The checker passes this. Four events show it in `sim`, at
799213a too: `open`, `close`, a `pause` from its `command`, and a `hand_open`. The Agree cases that were read are those unchanged versions.
At d89ddff the same thing happened at 11 switches. Each controller logged two new versions on waking, and only then called the close done.

At 799213a the audit excused three Restore cases that the checker counts. Why was not traced.

At d89ddff four hosts were cut from six from 4.4 to 7.7 s. Two lost power at about 6 s, for 3 s. At 8.4 s one was frozen for 3.9 s, and
another lost power and returned at 11.1 s with an empty disk and a clock 2 h back. Two were cut one way from 12.2 to 16.3 s. The earlier runs'
times were not reproduced, so the on-time shares don't compare. Of the 21.9 MW that was not on time, the checker puts 15.9 MW down to controllers
that were down. The audit exited 1, and was not changed afterwards.

| case at d89ddff | what the record shows |
| --- | --- |
| Refuse, 4 by both judges | Substation S26 was lost for 4 s, and four sections of one feeder were called `busy` at 11.06 s. Two got a reason 21 ms too late, and two came back after 5.7 s. That loss alone keeps every promise in `sim`. |
| Refuse, 1 by the audit | After the same loss, a shortfall stood for 3.5 s while the tie's controller was frozen and then cut off. |
| Durable, a false alarm | A sync and its acknowledgement came just before the power cut of the host that returned empty, and the lab gave the kill the same time. So the audit took the sync for lost. That version, 809, was in the log on the old disk. |
| True answers, a false alarm | A close was truly refused 61 ms after a restart with an empty disk, and its repeat got the same answer from memory. The audit allows 100 ms for a reply to travel, so it judged the repeat as a new order. With 50 ms the case goes. |

At d2043e6 the late restarts were on the two hosts that lost power. Launching 1,200 processes took 0.9 to 1.35 s, and the wait for silent
neighbours left only 0.8 s for it. The field program now leaves 1.4 s. The simulator keeps its 4.2 s: with 3.6 s there, 21,000 swarm seeds held, but
the changed timing broke a promise in the storm of the hard cases and in the audit's. Those storms pass on only some network seeds.
The checker's two Refuse cases are a `busy` that was replaced 0.3 s late, beside a tie that was cut off one way.
The audit misses them, since it tests a `busy` only if it still stands at the 6 s.

At cc03aca a tie closed while its host was frozen, and its first record came 673 ms after the thaw, where 500 are allowed. No client was told wrongly.
Two causes fit, and neither was measured: 1,200 processes woke on 8 cores, and [so did their driver](field-program.md#waking-before-the-driver). Four Refuse cases are shortfalls that a close had just outdated, and that were corrected
0.7 s late. The fifth blamed a controller for 4 s after it was ready.

At e013012 the times of the hosts' faults were first tried on a fleet with no storm, and each seed was then run once. The audit exited 1 on seed 5 and
0 on seed 4. Which hosts the earlier runs struck was not recorded, so the on-time shares still don't compare. In the order of `--hosts`, 1 to 4 were cut
from the rest, 5 and 6 lost power, 7 was frozen, 8 returned empty, and what 9 and 10 sent to the other hosts was lost. Of the 11.7 MW that was not on
time, the checker puts 8.4 MW down to controllers that were down.

- **The one case is a true break, by 50 ms.** S15F1.10 was called `busy` at 12.795 s, and came back at 17.845 s. Its only tie, T145, was on the host
  that returned empty, and was ready at 13.3 s. The island was 100 kW too heavy, and shed a section of 195 kW at 14.8 s.
- An operator's close of that tie was refused at 16.2 s as 100 kW short, 1.4 s after the shedding. The controllers commanded the same close 1.2 s later.
  The shortfall looks stale, but neither judge counts it: the order came before the controller was ready.
- Own switch held. 65 switches moved on the frozen host. One's controller had been killed meanwhile, and the other 64 each made a record of
  their switch within 213 ms of the thaw.

Before 799213a, most Refuse cases that were read are a `held_open` that stands for about 4 s after the hold has ended. The checker's True answers case in
seed 3 is a close that a later open undid, which the promises allow. A first reclosing run, on the code of about b7e6a56, is left out: other work
shared its lab's machine. It cleared temporary faults with no repair, and closed twice onto a section still located after its fault had gone.

### Undisturbed whole storms

By `larkspur run` and `sim` of the same `generate utility` and `generate storm`, judged by the checker alone. Cores are means over the 19 s.

At e013012, on 12,000 processes and 10 hosts, with 297 to 303 KiB for each controller. Seeds 61 to 100 have 1,572 faults between them.
The rows are the first five and all others that broke a promise.

| seed | on time | in `sim` | cores: controllers, harness | broken | in `sim` |
| --- | --- | --- | --- | --- | --- |
| 61 | 97.1% | 97.0% | 10.1, 6.9 | None | None |
| 62 | 96.1% | 97.0% | 9.1, 6.4 | None | None |
| 63 | 98.7% | 99.2% | 9.5, 6.6 | None | Refuse 1 |
| 64 | 96.0% | 96.1% | 10.3, 7.0 | None | None |
| 65 | 94.2% | 95.9% | 9.9, 6.7 | None | None |
| Those five | 96.6% | 97.1% | | | |
| 71 | 97.8% | 96.6% | 9.4, 6.6 | Refuse 1 | None |
| 75 | 95.5% | 95.2% | 9.4, 6.4 | None | Refuse 2 |
| 76 | 97.7% | 99.4% | 9.6, 6.5 | None | Restore 2 |
| 79 | 91.4% | 91.5% | 9.2, 6.2 | Restore 3 | Restore 23 |
| 93 | 95.9% | 94.5% | 9.5, 6.6 | None | Restore 3, Refuse 13 |
| 97 | 99.2% | 99.6% | 10.2, 7.0 | Refuse 7 | Refuse 3 |
| **All 40** | **96.9%** | 96.8% | 8.5 to 11.2, 6.1 to 7.5 | Restore 3 and Refuse 8, in 3 storms | Restore 28 and Refuse 19, in 6 |

Single storms were 91.4 to 99.9% on time, from 3.0 points below `sim` to 6.1 above. The trace bears out each case on real processes:

| seed | what the record shows |
| --- | --- |
| 71 | A section was refused as `no_capacity` while its island was still being cut to fit. It was called `busy` 0.8 s later, and came back 1.2 s after the refusal. |
| 79 | Three sections came back 1.05 s late. Their feeder had a second fault 0.4 s after the first, and six of its controllers were rebooting. `sim` misses the same three. |
| 97 | Seven sections got voltage or a reason 0.6 to 1.9 s after their `busy` ran out. The feeder had two faults, and operators were switching two of its ties. `sim` misses three of the same. |

Seed 95 was run twice, and the totals have its second run. In the first the harness delivered 1.9% of the datagrams late, so it exits 2 and shows nothing.
It was 96.2% on time, and the checker lists Agree 66 and Own switch 4. The cause was not found.

At d89ddff, with 295 to 298 KiB for each controller:

| seed | processes, hosts | on time | in `sim` | cores: controllers, harness | broken | in `sim` |
| --- | --- | --- | --- | --- | --- | --- |
| 61 | 12,000, 10 | 99.1% | 98.8% | 9.3, 6.3 | None | None |
| 62 | 12,000, 10 | 96.5% | 95.6% | 8.4, 6.0 | None | Restore 14 |
| 63 | 12,000, 10 | 99.4% | 99.3% | 8.8, 6.2 | None | None |
| 64 | 12,000, 10 | 96.2% | 96.0% | 9.4, 6.4 | None | None |
| 65 | 12,000, 10 | 94.6% | 96.1% | 9.4, 6.4 | Operator 1 | None |
| Those five | | 97.2% | 97.2% | | | |

In seed 65 a close was served after 5.1 s. The 14 sections of seed 62 are one island, on a feeder that had a second fault 1.2 s after the first.
Its tie closed 7.7 s after the trip.

At 5e4c043, on other seeds:

| seed | processes, hosts | on time | in `sim` | cores: controllers, harness | broken | in `sim` |
| --- | --- | --- | --- | --- | --- | --- |
| 51 | 12,000, 10 | 95.1% | 95.8% | 8.3, 5.6 | None | None |
| 53 | 12,000, 10 | 99.0% | 99.1% | 9.2, 5.9 | Restore 2, Refuse 1 | Refuse 1 |
| 54 | 12,000, 10 | 91.5% | 91.8% | 10.2, 6.3 | Restore 4 | Restore 3 |
| 55 | 12,000, 10 | 98.0% | 98.2% | 9.3, 5.9 | None | None |
| 56 | 12,000, 10 | 93.1% | 95.4% | 8.9, 5.7 | None | None |
| Those five | | 95.1% | 95.8% | | | |
| 52 | 120,000, 40 | 93.6% | 94.9% | 85.1, 35.4 | **The harness fell behind** | Restore 12, Refuse 5, Operator 4 |

Each controller took 297 KiB. Seed 50, on the code of about b7e6a56, gave 94.1% against 95.2%, and broke Restore 15 times, Refuse 5 and Operator 2.

The run of 120,000 exits 2 and shows nothing about deadlines. It had 3,000 controllers a host, where 0.3.0's had 2,000, since 14 machines did
not start. A reading took 650 ms to reach a host, and three disks were slow. The checker lists Agree 2,956, Own switch 46, Restore 27, Operator 27,
Refuse 21 and True answers 1. It was not run again.

## One judge for deadlines and reasons

The audit judged Locate, Isolate, Restore, Refuse, Operator and Restart a second time, in 560 lines that had to follow every
amendment of the promises. It now takes those six verdicts from `larkspur check`, and keeps its own safety checks and all that only a client sees.

Its doctored records stayed, and now go through the checker. Of 88 tests, 81 passed unchanged. The other seven differ as follows.

| record | the checker |
| --- | --- |
| Four have a reason that is false, or that later stops being true, beside what they were written to show | It also breaks Refuse, since it judges every refusal and not only the one that stands at 6 s. |
| An order is refused for the wrong reason | It breaks Operator, where the audit said True answers. |
| A `normalize` is refused after a repair that nobody has `cleared` | It blames Restore and not the refusal. With the `cleared`, it blames the refusal. |
| A close is refused for an open that overtook it | It holds, as Holds demands. The audit still calls the overtaking late. |

At first two checks got weaker. The checker never saw the answers to `why`, so their sentences went untested. With `--untimed`, a false reason
counted as only late if any later refusal named the section. Both are mended in one way: the audit runs the checker again, on a copy of the
trace in which those words take the place of the refusals.

Matching each answer with a refusal in the trace lost. A controller tells a client more than it puts on record, and on 300 real processes that
rule blamed two true answers. A second judge of reasons would have brought back 250 lines.
