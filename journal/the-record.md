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

### Tags

A named master's holder is its name, and `own_tag` has a value for each holder. A 0.7.0 command line with two commanders would still share `SCADA`. Refusing to start would blind a control room
at the upgrade, and a made-up holder for each would orphan the tags that hang. So everything else works, and only `tag` is rejected.

### A select that waits

A select was dated at its arrival, so one that waited in the network ended a hold that came meanwhile.

| option | why not |
| --- | --- |
| Date it from the switch's last poll | That poll often begins within a round trip of the hold that it shows, so a fair close would be refused until the next one |
| Reject the select while a hold is unacknowledged | It misses a hold that the gateway has yet to hear of |
| **Note what the master had acknowledged at its select. At the operate, poll the substation, and refuse if any hold is newer** | Chosen |

Both protocols say exactly what had been acknowledged when a request left: IEC 104 in the request's own frame, and DNP3 by the order of confirms. The links now pass acknowledgements and requests on in that order.
It costs each close one round of polls, and a close is refused if any switch of the substation is held between its select and its operate.
A select that waits inside the master, while that master acknowledges the hold, looks like a later one. That is on the limits page.

### TLS

IEC 104 now uses the listener that DNP3 had. The list of revocations is read every second, and connected masters are checked against a new one, since a master may stay connected for months.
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
- **Silence.** A poll that runs out while the watcher was held up is asked again, and makes the picture old. A controller that misses one poll is asked again at once, and not after 6 s.
  One that a neighbour still hears is said to be perhaps running, and no bypass is advised. None of this has been measured on 12,000 processes, where up to 605 lines called running controllers silent.

## The report

Each outage is played on the grid that had been provisioned when it began. A bypassed controller's log can't be fetched, and its neighbours' voltages could only suggest its moves, so the figures are then marked as not known.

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
Going by that count everywhere, in place of the trips, was considered. Between two closed readings it can't say which of the openings were protection's, so it would have cost real shots their cause.
A switch that a person opens and closes again between two readings therefore still leaves no line.
