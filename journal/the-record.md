# The record: written down when it happens

The rule is that history is written down when it happens, with only the cause that is proved, and is never rebuilt from the present.
This entry replaces the rule for failovers in [SCADA events that wait](events-that-wait.md).

## The gateway

Release 0.7.0 kept events in memory, and guessed from addresses which connections were one master. That took places that were waiting, spare for a day or taken, and a
minute in which any connection might be a standby. It still lost events in two ways: at a restart, and to a second client on a master's address after a day.

### Whose place is it?

| option | why not |
| --- | --- |
| Save 0.7.0's places and claims | The second client still takes the events |
| Treat each `--commands-from` address as a named master | No 0.7.0 user has said that nothing else runs there, and on loopback everything does. The loss would come at once, not after a day |
| Give a client with no name only new events, and tell it of a loss each time | The default command line would then lose events |
| Give it the last day's events | It loses events in silence after a long weekend |
| **Only a named master has a place. Any other client gets all that is kept** | Chosen. Forgetting a name repeats events, and loses none |

The cost is that a master with no name is sent up to 20,000 old events at each connection, where 0.7.0 repeated a day's. The gateway says so each time.

### The file

Each event is a line of JSON with a checksum, and names its point, so an edited point list sends it to the new address. A master's place is a line in the same file, so the two can't disagree.

- A sync in the gateway's loop was the first plan. A slow disk would then hold up polls and an `open`. A thread writes, and events wait for it for at most 1 s:
  a control room that sees nothing is worse than one that may lose what waited, and it is told of each restart anyway.
- Replaying old events showed a trap. A DNP3 event also sets its point, so after a restart the last event of the old gateway passed for the present, marked online,
  even for a controller that had died since. The points are now set again after the replay. A value that differs from the last one written is an event with an invalid time.
- First values were going to be written too. A master that connects before the first polls would have added thousands of lines at each start, and they are not history.
- The names of two gateways' files could have been chosen for them, by port or by the first one unlocked. Either can swap files at a restart and lose events in silence, so the second gateway is refused until it has `--events`.

A tester then zeroed the file's last kilobyte, and no master was told of a loss: anything after the last newline passed for a write that was cut short. Counting every bad line as damage mends that, but a file that is cut at
a line's end, emptied or removed can't show it. So a second file has the count of events. It is not synced, since that would double each event's wait, and a count that lags raises no false alarm. If both files go, it looks like a first start.

A second tester put an old copy back under a running gateway. It went on adding lines, so the count was right, and after a restart four of eight events were gone with no word of a loss. The gateway now writes the file afresh if its length is not what it left,
and a gap in the events' numbers is a loss.

The first tester also found that a restarted gateway showed the last outcome in its file, "refused", after a later command had acted. Writing "under way" before giving the order would let a bad disk hold up an `open`.
Showing every old outcome as unknown would raise an alarm for each control at each restart. An outcome of 0 now means no command since the gateway started, which is always true.

### Tags

A named master's holder is its name, and `own_tag` has a value for each holder. A 0.7.0 command line with two commanders would still share `SCADA`. Refusing to start would blind a control room
at the upgrade, and a made-up holder for each would orphan the tags that hang. So everything else works, and only `tag` is rejected.

### A select that waits

A select was dated at its arrival, so one that waited in the network ended a hold that came meanwhile.

| option | why not |
| --- | --- |
| Date it from the switch's last poll | That poll often begins within a round trip of the hold that it shows, so a fair close would be refused until the next one |
| Reject the select while a hold is unacknowledged | It misses a hold that the gateway has yet to hear of |
| Note what the master had acknowledged at its select. At the operate, poll the substation, and refuse if any hold is newer | Built first, in commit 890f5cbc, and taken out by 7367de67. It knew a hold only by its event, and a tester found three that make none: a renewal, one at the next substation, and one at a controller that the gateway can't reach. Nor did it cover tags, modes and repairs |
| Date it from the master's last acknowledgement of an event | On a quiet link that is hours old, so the first command after any hold that made no event would be refused |
| Date it from the answer to a DNP3 master's last poll | A master that gives up on an answer polls again, so a burst of stalled polls would pass for a live exchange |
| **Date it from when the master was last proved up to date, and test the link every second** | Chosen |

A master is proved up to date at a moment once it has answered something that was sent no earlier, and has acknowledged every event that the gateway had heard of by then. The date is when the thing was *sent*, since the answer may have waited beside the select.
The tests are the standards' own: a test frame, and a request for link status. Neither has a number, so only one is outstanding. The links pass answers and requests on in the order in which they came.
The controllers already refuse an order that may be older than what it would end, wherever that is, so the gateway judges nothing. Its screen of holds went, and so did its record of its own freezes, which a test of the link covers.

It costs two small frames a second for each master that may command. A command is refused if something that makes no event was set up to a second before its select. A close no longer waits for a round of polls, and a new hold elsewhere in the substation no longer refuses it.
The first rule promised that a master had been told of every hold. For a hold that the gateway has not heard of, the promise is now that of `ask`: the select left after it.
That second refused an ordinary sequence: SCADA could not lift its own tag just after another crew had hung one, since a section's tags had one date. Each holder's tag now has its own, and a tag of unknown holders counts as anybody's.
The keeper could have judged that itself, but the restart's doubt and the refusal's words are the protocol's, so it only tells the protocol whose tag an order is about.
A select that waits inside the master, while that master acknowledges the hold, looks like a later one. That is on the limits page.

### TLS

IEC 104 now uses the listener that DNP3 had. The list of revocations is read every second, and connected masters are checked against a new one, since a master may stay connected for months.

At first the file was simply the truth. An old copy readmitted a master, and one wrong bit in a signature locked all of them out, since rustls checks a list's signature only against a peer's chain and blames the peer.
A list is now verified when it is read, with the handshake's own algorithms, so its authority's certificate must be among the trusted ones. The lists in force are kept on the disk, and the DNP3 driver uses the same code for its relay.
Refusing every list with a lower number would ignore new revocations from an authority that has been restored from a backup. So an older list is refused only if it revokes less.

That rule opened a hole. An intermediate authority has to be among the trusted certificates, and a handshake checks none of those against a list, so revoking it shut nobody out. Each new list now takes the authorities that it revokes out of the trusted ones.
One authority's old list also held up another's new one in the same file, and is now only set aside.

c104 2.2.1 can't complete a handshake as a client, since it gives mbedTLS no host name (error -0x5d80, with or without validation). So the test carries its connection through OpenSSL.

## The console

A trial as a dispatcher found that the page said "Everything is normal" after a bypass, and "0 faults" after a trip beside a dead controller. It forgot an "Outcome unknown" at the next order.

- **Orders** are lines in the server's sequence of events, written when each is given and when it ends, so every page has them. An unsettled receipt stays until it is dismissed.
  A provisioning used to drop the lines of whatever had left the grid. It now keeps them, with no link.
- **A bypassed switch** is just a manual one in the grid file. A flag there would be lost when the engineer provisions from their own file, and reading every past grid would slow each `status`.
  The neighbours' slices already remember a retired controller, so their statuses now name it. That also covers bypasses that 0.7.0 made. A switch that is made manual for good stays listed.
- **A possible fault** is found by following the flags to the last stretch between controllers that answer. The first version began at a switch that protection had tripped.
  On real processes it found nothing whenever the controllers had opened a switch lower down and closed the breaker again. It now begins at any open switch that carried the current.
- **A parallel** is striped. The first stripes had gaps, and on the screen live line then looked like the dashes of dark line.
- **The preview of `normalize`** leaves out load whose way home is barred. Two tests had expected a blink with the faults still standing, and now report the repairs first.
- **Silence.** See below for a watcher that is overloaded. A controller that misses one poll is asked again at once, and not after 6 s.
  One that a neighbour still hears is said to be perhaps running, and no bypass is advised.

### An overloaded watcher

On 12,000 processes up to 605 lines called running controllers silent. The first cure excused a poll if the watcher had paused for over 500 ms and already had a status. That missed first polls, short pauses, and answers that lay unread.
Now a poll's 2 s count only time that was watched: at most 50 ms for each tick, and none for a tick that leaves datagrams unread. A late answer never makes a controller silent. The picture is marked as old instead.

`scripts/starve_watcher.py` stops and continues `ask status` beside 600 real controllers, all running, on four busy cores. Each figure is one run.

| it runs, ms | then stops, ms | called silent before | now | time to its answer now, s |
| --- | --- | --- | --- | --- |
| 100 | 0 | 0 | 0 | 0.2 |
| 5 | 95 | 600 | 0 | 1.3 |
| 2 | 200 | 600 | 0 | 6.0 |
| 5 | 450 | 446 | 0 | 10.5 |
| 20 | 900 | 507 | 0 | 7.4 |
| 50 | 2,500 | 286 | 0 | 7.7 |

The cost is that an overloaded watcher is slower to call a dead controller silent. A controller that is itself too starved to answer for 2 s is still called silent, which is true. This has not been run on 12,000 processes.

## The report

Each outage is played on the grid that had been provisioned when it began. A bypassed controller's log can't be fetched, and its neighbours' voltages could only suggest its moves, so the figures are then marked as not known. So they are if a controller answers, but has lost part of its log since the period began.

A period that begins before the logs was first to be a gap at every controller. But the audits excuse a missing event wherever a gap is named, so that would have weakened them, and the default of 24 hours would have failed on every new fleet.
It is a cause of its own, for `report` alone, and the default period now begins with the logs.

## The controllers' logs

- **A close that only the count of trips shows** is put down to protection only if the controller watched that count rise. After a start or a freeze the relay may have locked out and been closed by a person, so the cause is `not_recorded`.
  This replaces the rule that went by how the old log ended. A true reclose in such a time loses its cause too.
- **An approval names no move.** A cut that another controller asks for carries only an order's id, so it can't be told from the approval's own. Giving each cut its controller would change the wire.
  `events` still has the approver, under the same id. A `release` that closes its switch had been logged with no name, and now has its giver's.
- **DNP3's repeats.** The plan was to count events in place of comparing stamps, but DNP3 gives an event no number. One case is in doubt: a point goes there and back within one stamp, and the same comes again.
  That is a lost confirm or a second bounce. It is now a gap. Taking it as new would invent a pickup.
  The first version also doubted events that the master had not yet confirmed. The bench relay gives both edges of a pulse one stamp, so ordinary starts became gaps. Only the answer that follows a confirm is now doubted.
- **A read-only master** can't clear the restart bit. A pause of 2 s between answers, which is the least that a restart takes, now counts as a restart, as a timeout did already.
- **A controller's own open that is seen too late** still sets a hold, since a person may have finished it. The console and `status` had stated that it was opened elsewhere, and now say that nothing proves what opened it.

Two pairs of moves were not logged: a reclose that an `open` undoes with no supply, and a close of a dead switch that a handle undoes at once. No trip is counted and no voltage changes, so the reading showed neither.
The driver already read the relay's count of openings, and now passes it on. A switch that was open, is open, and has counted an opening but no trip has closed in between.
A switch that a person opened and closed between two readings still left no line, on all three kinds of bench relay. Now every counted opening that no reading showed is a pair of moves.
As many as the relay counted trips are protection's, and the rest are `not_recorded`. If both kinds fall between two readings, their order is not known, and neither has a valid time.
