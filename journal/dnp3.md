# A DNP3 stack of our own

US recloser controls and SCADA masters speak DNP3, so no US utility could pilot a product that has only Modbus and
IEC 104. DNP3 also has what Modbus lacks: a queue of dated events. `crates/dnp3` is the protocol in both roles. The
[relay's driver](dnp3-driver.md) is built on it.

**No real relay or SCADA master has been tried, and the text of IEEE 1815 was not at hand.** The rules were recalled, and
then checked against two other stacks and tshark.

## Why not a library

| option | finding |
| --- | --- |
| Step Function's `dnp3`, `dnp3_rust_lib` | Not open source. Neither was read. |
| `opendnp3-rs` | Both roles in 11,500 lines, but new, and Cargo did not find it. |
| IEC 61850 in its place | The `iec61850` crate has no controls, built only with a dependency held back, and then failed to connect to open61850. GOOSE needs raw Ethernet and has no queue. |
| IEC 104 to the relay | Cheap to add, but US controls seldom have it. |
| Our own | The guess was 3,000 lines before tests. It came to 3,800. |

The subset is level 2, with double bits, floats, output and frozen counter events, and the serial number. One table
(`wire/layout.rs`) gives each variation's layout for both reading and writing. So a mistake in it would cancel out
between our two roles, and only the other stacks can find one.

Secure Authentication is left out. Version 2 is deprecated, and version 5 doesn't encrypt. TLS with a certificate at
both ends does the job, and a peer that demands the other gets an error that names it.

## What real controls offer

These were read in excerpts of their manuals:

- The SEL-351R scans ordinary points about once a second, and gives them the scan's time. Only points in its sequential
  events list get their true time, under a second index.
- The SEL-351P and 351A, Eaton Form 6 and NOJA RC-01 offer position and pickup or logic bits. The Form 6 excerpt showed
  no fault direction. On S&C's controls a point may have any index.
- The ABB RER615 keeps local time by default. Its unsolicited responses are off, and when on wait for two events or 50 ms.
- The ABB 670 keeps 1,000 events of each type, and blocks a point that changes over ten times a second.

It is recalled, and needs a bench, that stamps are true to 4 to 20 ms, that queues hold from 100 to a few thousand events,
and that a restart empties them. **No source bounds an event's delay, or promises order between points.** So the queue
cures polling's bugs only for points that are stamped at their source.

| what a driver may assume | who sees to it |
| --- | --- |
| Only one point's events are in order, so put the deciding binaries in class 1 and sort by stamp | The driver |
| A point is scanned, and can miss a pickup, unless its map says otherwise | The driver |
| An empty poll proves only that nothing is queued | `whole_until` says when. The driver takes off the report delay and the stamp error |
| Poll, with unsolicited responses off | The stack |
| Save events before confirming them, and drop repeats | The stack, through a `Receipt` |
| A restart, an overflow or a clock step is a gap | The stack |
| So is an offline flag, or a value that no event explains | The driver, since only the map says which points make events |
| Compare only one relay's stamps, and never set its clock during an event | The driver. The stack sets it only when asked, and tells that as a gap |
| Success means accepted, not moved, and an operate is never resent | The stack |

## Decisions

None of the options that lost was built. Each fell to a case that is now a test.

**A gap is a span, not a moment.** The restart bit can't show a second restart before it is cleared, nor the overflow bit a
second loss. So a gap lasts until the end of an integrity poll that was sent after it, and that met no other. Whatever
the bits hid is then inside it.

**Repeats.** The plan was to drop an event with the index, value and stamp of a recent one. That loses events in silence
in two cases. If a contact bounces on, off and on within a millisecond, the second "on" goes, and the point is left
wrong. And a clock that stands still makes all but a point's first two events look like repeats.
So once one event of a point is new, all after it
in the fragment are, and what is remembered is forgotten when the queue is found empty. Two worlds still look the same:
a lost confirm, and the very same changes again with the same stamps in the next poll. The second is taken for the
first, and counted in `repeats`. An event with no stamp is never dropped, so it may come twice.

**Clock steps are found from the stamps.** Neither test outstation lets its clock be read. Each event bounds the offset
between the clocks from both sides, and a step shows as bounds that don't overlap (`master/clock.rs`). The same bounds
give the driver the relay's clock, to play the log behind. A step smaller than the report delay, plus the poll period and
twice the stamp error, may go unseen, unless it turns one point's stamps backwards. A step is seen only at the next event.

**What can't be parsed is not confirmed.** Objects have no length, so an unknown one hides the rest. Confirming would
keep the polls going and lose whatever was hidden. The master tells a gap that names the object, and stays in it until the
relay is set up otherwise. That stopped the driver, so [the driver now has the master go round it](asking-less-of-a-relay.md).

**A command waits for a save.** Any new request makes the outstation give up on its confirm. Letting commands pass would
need a second set of states, and would send a close on older news than the master has. So one rule holds all requests,
and `send_by` ends a command that has waited too long. The cost is that a stalled disk holds up an open too.

**A read-only master can't clear the restart bit**, so it takes each break in the answers for a restart. It would miss a
restart that fell wholly between two polls of a serial line. It does confirm events, or they would never leave the queue.

**The outstation answers a repeated read with the same bytes.** A fresh answer with the same sequence number could hold
more events, and the confirm of the first would drop them unseen.

**Each class has its own room, but all share one order.** A day's measurements can't crowd out a trip, and a poll of all
the classes still gives the events as they happened.

**Unsolicited responses and direct operate are off in the outstation.** On loopback, between the other two stacks, an
unsolicited event took 1 to 2 ms, and one polled every 20 ms took 11 to 13 ms. But an unconfirmed unsolicited response
held up their reads until its timeout, which is 5 s in opendnp3. Direct operate saves a round trip, and lets one message
move a switch.

**TLS uses `aws-lc-rs`.** `ring` was tried first for its quicker build, but rustls has deprecated that provider. The C
library takes about a minute to build on a busy machine.

## Where peers have disagreed

The first four come from public bug reports, and each is a test.

| pitfall | what we do |
| --- | --- |
| A master's "disable unsolicited" crossed the empty start-up response, which it never confirmed (opendnp3 197) | Our outstation holds a read only behind events, not behind the empty response. Our master confirms one at any time |
| An outstation used qualifier 0x27, and its high points had no events (opendnp3 429) | 0x17, 0x18, 0x27 and 0x28 are all read |
| An outstation sent confirmed frames with no reset after the master restarted (opendnp3 398) | The first frame count bit is taken as it comes |
| A master sent trip and close with no "pulse on" (Scada-LTS 2098) | 0x40 and 0x80 get status 4. Our master sends any code that it is given |
| Without `TCP_NODELAY`, a poll after a confirm took 43 ms, not 0.3 ms | Both ends set it |
| A poll between a select and its operate cancels the select | Nothing goes between them |
| py1815's master can't read past a double-bit input | The gateway should give a position as two binaries |
| yadnp3's outstation stamps no event that is read by class | Such a relay can't give a driver a dated log |

yadnp3 also says `SUCCESS` of a command whose point refused, and ends a task before it shows the last indications.
dnp3-python was passed over: it has no wheel for Python 3.11, and aborted at exit on 3.10.

## Tests, and what they found

| test | size | result |
| --- | --- | --- |
| Both roles on a line that loses, repeats, cuts, delays and damages up to 30% of writes, with restarts and overflows | 15,000 seeds (`DNP3_SEEDS`), of which `cargo test` runs 300 | Of 23.6 million events, 5.4 million were lost to restarts and overflows, all inside gaps. None came twice or out of order. No command was done twice, or against its outcome |
| `cargo +nightly fuzz run stations --sanitizer none`, on both roles | 15.8 million scripts in 7 minutes | Nothing found. The crate has no unsafe code |
| py1815 0.3.0 and yadnp3 3.2.1.4, each in both roles over TCP, TLS and a pty | 11 pairings in 9 s. py1815's master has no serial line | All pass, and tshark 4.0 finds no flaw in about 1,400 frames. 36 runs, twelve at a time on three cores, all passed |
| Taking out a safety rule | 26 rules | Two went unnoticed at first, and now have tests |

- A property test found that noise, arriving a byte at a time, filled the outstation's outputs and kept the next request
  out. Noise is no longer queued.
- The cost measurement found a needless poll after each answer of several fragments.
- Seed 611 failed the check of recovery, and the check was wrong: the run had ended inside a periodic integrity poll.
  But it shows something that the driver must allow for. **`whole_until` stands still during an integrity poll**, and one
  full fragment takes 2.5 s at 9,600 baud.

A pty has no baud rate, so parity, speed and RS-485 turnaround are untried. The serial number, reading the clock,
confirmed link frames and the Secure Authentication challenge were tried only against our own scripts.

## Cost

`cargo run --profile quick -p larkspur-dnp3 --example dnp3_cost` joins the roles in memory, with 8,000 binaries and 4,000
analogs. These are medians of 1,001 polls on one core of a shared AMD EPYC. The smallest varied by half between runs.

| poll | master | outstation | bytes, both ways | those at 9,600 baud |
| --- | --- | --- | --- | --- |
| Empty | 1 µs | 1 µs | 41 | 43 ms |
| One event | 1.5 µs | 2 µs | 72 | 75 ms |
| 1,000 events, for each | 0.42 µs | 0.18 µs | 10.8 | 11 ms |
| Integrity, 12,000 points | 0.34 ms | 1.4 ms | 33,377 | 35 s |

The stack's share of the 25 ms that a driver may add to an event is under a ten-thousandth. The poll period and the line
are the limits, so nothing was tuned.

## Left to its users

The gateway must bound its connections, give each master's connection to that master's `Outstation`, and drop one whose
host has vanished, since the outstation sends no link keep-alive. Certificates are not checked for revocation.
