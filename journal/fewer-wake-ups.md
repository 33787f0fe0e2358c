# Fewer datagrams and wake-ups

This follows [link cost](link-cost.md). It won 11% of a storm's datagrams and 18% of its wake-ups. The aim was a third, and [the rest has a price](#what-stands-in-the-way).

## The problem

On [12,000 real processes](twelve-thousand-on-one-machine.md) a turn on a core costs about 55 µs, and an empty process pays 40 of those. So the machine's limit is set by how often controllers wake.

`8d13ca4f` has counters in `sim`. These are the busiest 8 s of one storm on 3,000 controllers, with 10 faults and 1,738 moves, in thousands:

| sent for | datagrams | timers that woke a controller for it |
| --- | --- | --- |
| New records | 113 | 22 |
| Answers to records, bare | 74 | 39 |
| Answers to records, with records riding | 15 | 5 |
| Repeats of records | 16 | 14 |
| Backstops to section mates | 8 | 5 |
| Signals: first copies; further copies | 36; 29 | 2; 13 |
| Answers to signals | 18 | 9 |
| Probes; their answers | 16; 13 | 14; 0 |
| Nothing | | 7 |
| **All** | **337** | **129** |

Of 473,000 wake-ups, 321,000 were for a datagram. At rest a controller sent 1.1 datagrams and woke 1.7 times a second.

**The least that the job needs.** In those 8 s controllers heard 182,000 new records and about 36,000 different signals. Records came 1.4 to a datagram. So 160,000 datagrams would do with no loss, no answers and no probes, which is half.

Two guesses were wrong.

- **A move is not many records.** The storm's 1,805 moves came with 857 changes of detail, such as a handle coming up or a tie seeing darkness, and 195 rewrites. A move's own details already wait for it.
- **Records seldom cross a link in vain.** Backstops are 2% of the datagrams, since most ride.

The waste was in the answers. Six bare ones in ten had only 40 ms to find a ride. They answer records that have far to go, and so come from the thin end of a domain. The other direction of such a link is the busy one.

## What was kept

`25a014b3`, `66d670b9` and `7cc9bf2c` have each option behind an environment variable. Each figure is the mean of two or three storms on 1,500 controllers, on seeds from 100, in the busiest 8 s. The noise is about 1.5%.
A gain marked † is what was lost by taking that change out of the whole set, or won by adding it. The others are against the old code.

| change | datagrams | wake-ups |
| --- | --- | --- |
| On a busy link, an answer may take 60% of the records' spare time | −3% | −5% |
| It may take all of it † | −3% | −3% |
| A datagram from the neighbour that lacks our batch has it sent again at once † | −3% | −4%, and 30 ms off Agree's p99 |
| A record that has been answered no longer hurries those behind it † | −2% | −2% |
| A repeat of records that crosses our answer gets no second one † | −2% | −1% |
| A change waits 70% of its spare time for company, not 40%, but goes up to 120 ms sooner if the controller is awake † | −2% | −6% |
| [The end that heard last probes](bugs/links/both-ends-probe-an-idle-link.md) | −3% of the whole storm | −3.5% of it |
| It probes up to 0.6 s sooner if it is awake † | none | −2% |
| A busy radio is fed when 2 ms are left in it, not at each datagram | none | −2% |

Long waits for answers had been [tried before](twelve-thousand-on-one-machine.md#what-failed), and cost Agree 170 ms. The difference is that these spend only the spare time that a record already had, and only on a link that carried records in the last 400 ms.
There a loss seldom waits for the timer. Each batch repeats those in flight, and each datagram that comes back tells when it left and what it had heard.

Urgent records and all signals keep their waits.

The tests of this found [an old fault](bugs/links/a-neighbour-that-only-answers-is-taken-for-silent.md) that longer waits would have made commoner. They found another waste too: once a newer record had replaced the one in flight, the link probed at once, although the answer was not yet due.

## What was left out

| option | gain in wake-ups | why not |
| --- | --- | --- |
| A record that has gone twice gets 150 ms more | 3% | On 30 hops of 40 ms with 10% late, p99 rose from 1,766 to 1,869 ms, and the worst of 1,500 to 1,982 |
| Long waits on quiet links too | none | On those 30 hops, 20% more datagrams, since one loss used up all the spare time |
| Long waits for urgent records too | 2% | Plans wait on them, and a dead neighbour is bypassed 0.2 s later |
| 150 ms for the answer to a signal that went twice | 2.5% | Silence is noticed 110 ms later, just when a close waits on it |
| Without an alarm, only awaited signals go twice | 1 to 2% | Operators' closes [ran out of time](link-cost.md#results) when their signals were routine |
| 34 hops' time for a routine change, not 28 | 5% | Agree's p99 rose by 120 ms, and real processes need that margin |
| An answer of 40 ms goes at once, with no timer | 2% | 4% more datagrams |
| Feeding the radio 20 ms ahead | 1% | 2% more datagrams, since fewer signals replace each other |
| Two copies of an awaited signal without an alarm; 200 ms for the answer to a routine signal; 500 ms for records; backstops after 700 ms; no wait for company | none | |

The first form of the radio's refill (`bc915c0e`) put off even an urgent signal until the radio ran low. It would have left no later, but it waited 50 ms, so the radio counted as swamped. A test of slow radios caught that. A wake-up is now put off by 6 ms at most, and not at all on a slow radio.

Rarer probes at rest were not built. Twice the gap would save about 4% of the wake-ups at the peak, and 8% of the storm's (*argued* from the counts). A dead neighbour would then show after 12 s, not 7, and `bypass` and the console's alarms wait on that.

## Results

Before and after, on the same seeds.

| | before | after |
| --- | --- | --- |
| Three whole storms on 1,500 controllers: datagrams, thousands | 238 | 212 |
| Their wake-ups, thousands | 332 | 272 |
| Their radio MB | 19.4 | 18.0 |
| Their Agree, ms: p50; p99; worst | 616; 1,042; 1,257 | 604; 1,046; 1,230 |
| 1,500 changes over 30 hops of 40 ms, with 5% lost and 10% late, amid nine others a second: p99; worst | 1,739; 1,857 | 1,741; 1,811 |
| Swarm runs that fail, of 3,000 `all`; 1,500 `reboots`; 1,500 `failures`; 700 `silent` | 7; 14; 9; 17 | 7; 13; 8; 17 |
| 30 cut-down `faults` storms behind the ordinary relay: on time; median | 99.45%; 1.41 s | 99.43%; 1.41 s |
| 60 `whole`, on seeds from 9000 and 9100: on time; feeders that miss a deadline | 96.0%; 40 | 96.2%; 46 |
| Six storms on `case533mt_hi`: the worst Agree, ms; datagrams, thousands | 2,199; 555 | 1,796; 523 |
| 32 `slow-radio`, on seeds from 9000 and 9200: on time; feeders that miss a deadline | 82.9%; 27 | 80.2%; 20 |

For each `whole` storm the on-time share moved by +0.2 ± 0.3 points, and the misses by +0.10 ± 0.09. No run on real processes was timed: the machine was too busy.

**Radios of 25 kbit/s may have lost.** Their share fell by 3.1 ± 1.5 points a storm, and they send only 3% fewer datagrams. The cause is not traced.
Eight of those storms gave 82.1% before, 83.5% at `bc915c0e`, and 76.0% at the end. So the first suspects are the later changes: the quick repeats of an overdue batch, and a wait that goes by the newest records alone.
Both put more bytes on the air. Neither has been tried switched off on slow radios.

## The budget

`a_storm_keeps_to_its_budget_of_datagrams_wake_ups_and_syncs`, in `crates/verify/tests/storm.rs`, plays four storms on 600 controllers. They take 467,000 datagrams, 590,000 wake-ups and 7,700 syncs, and it allows about 7% more of each.

`sim` has only the log of operations and the note, so the syncs of orders and events are not counted. Nor is the field program's look at its sensors once a second.

## A turn of the field program

`perf` on 1,000 processes, in the `quick` profile on a busy machine, found 38% of the controllers' time in the kernel and 10% in the C library. No function of ours had over 1.3%.
The protocol's steps, in `core` and `interlock`, took about a quarter, and `mesh` 9%. In `sim` only 15% of the wake-ups step the protocol, and six steps in ten are for a new signal or order. So there is no cheap path left to add.

A second reading of the socket's `recvmmsg` and its count of idle time found nothing wrong. A prototype that gave back the stack took pages to be 4 KiB. With larger ones, and under 512 KiB of stack, the kernel would have rounded its length up into frames that were in use. `53d15b81` mends that, but the prototype has since been taken out.

## What stands in the way

With the options that were measured together, of 136,000 datagrams at the peak on 1,500 controllers:

| | share | to cut it |
| --- | --- | --- |
| New records | 46% | They come 1.5 to a datagram. More company takes longer waits, which Agree pays for at each hop |
| Signals and their answers | 27% | The protocol must say less, or give up the second copy, which is worth 36 ms of a restoration |
| Bare answers to records, repeats and backstops | 16% | More spare time, as above |
| Probes and their answers | 10% | Later news of a dead neighbour |

All the options that were left out come to about a fifth more, and each spends a margin. So by argument this work moves the limit of one machine by about a fifth, from 14,000 controllers to under 17,000, and not to 20,000.
