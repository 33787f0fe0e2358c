# SCADA events that wait, and changes between polls

This follows [the gateway's entry](scada-gateway.md), and replaces its rule for failovers.

## Whose events are they?

0.5.0 kept an ended connection's place for 60 s. After that, an event was gone once anybody had acknowledged it. A review measured it: a master that
was away for over a minute while a second client listened got 0 of 8 events, against 8 of 8 when alone, and nothing told it so.

IEC 60870-5-104 gives a master no name. All that the gateway sees is an address, and two things hide behind one: a master may have a standby on another
address, and two clients may share an address, as every client does on the default loopback.

| rule | fails when |
| --- | --- |
| A longer time limit | The master is away for longer. It only moves the loss |
| One place for each address | A second client on that address acknowledges the events |
| A count of places for each address, of which a new connection takes the furthest | A tool connects after the master has left, takes its place, and leaves. That looks just like the master's own return |
| Every place is kept for good | Each new connection is sent up to 20,000 old events, for ever |
| **A place waits for good for its address. Once a connection from there has taken it, it is still on offer for a day** | A second client shares the address, and the master is away for over a day |

The third rule was written first. It was dropped before it was committed, when the tool that comes and goes was thought of. The
two worlds can't be told apart, so the gateway takes the safer one and repeats. A repeat is in order and has the same time tag.

That costs something. A master that reconnects twice in a day is sent the events since its first break again, and a standby on its own address is sent
all since it was last connected. `--same-master` states who is who, and ends both. The first gateway's journal rejected such a setting because
forgetting it lost events. Here forgetting it only repeats them.

An address that is new is owed everything since the start. Otherwise, after a restart of the gateway, the first master to connect would take the second's events.

## A loss must show

Two losses are left, since events are kept in memory.

- A master can be more than 10,000 events behind. It was then started at the oldest event, in silence. It now gets a pulse of the point `events_lost` first,
  and gets that again until it has acknowledged it.
- A gateway can restart. Its first event is now the standard's end of initialization. A store on disk was not built: it would save what was undelivered, but not
  what happened while the gateway was down, so the master would have to be told all the same.

## Changes between polls

A breaker that tripped and reclosed in 300 ms had both moves told, from its log. Its sections' `live` points mostly had nothing, and one blink of 300 ms was told as
20 ms with a valid time. Any other state that came and went between two polls was missed too.

| option | why not |
| --- | --- |
| Poll every 50 ms | Twenty times the radio, and a shot of 80 ms is still mistimed |
| Work out voltage from the logged positions | Misses a lost source, and needs the whole layout in the gateway |
| Tell a blink from the count of voltage changes | It has no time |
| Put voltage in the operations log | A sync for each blink at every controller, and the moves are crowded out |
| **Each controller keeps its last 64 changes in memory, with their times, and a poll asks for those that are new** | Chosen. A quiet poll is a few bytes longer |

The count still serves for a spell that no reading showed, which is told with an invalid time.

A section has several members, and each has its own account of the same blink. To tell each would count it several times. So the first account has the others polled at once, and
one is told. No sensor invents voltage, so that is the account with the most voltage: a sensor's own lapse is then never told as a blink. An account that the others don't bear out is kept
for a poll or so, since a driver may lag by more than a whole blink. A member that lags behind what was told has that many changes dropped.

With the default poll, 5 of 5 blinks are now told within 100 ms of the breaker's moves.

This had a side effect. The prompt polls often caught a breaker between its move and its sync, when it shows no position. That was sent as invalid, and the dated move
was then sent twice, because it was older than that: 6 and 7 trips were counted for 5 blinks, in 2 of 4 runs at a poll of 50 ms. A position now has 0.5 s to be logged before it is invalid.

## A restart is a gap

An outside trial compared every event with the lab's trace, through random shots and blinks. With no controller failing, all 230 changes of position, `live` and `local` came in order and within 60 ms.
But the rule of the most voltage had a hole. A controller that restarts between two polls has an empty account, which won, so a blink that its neighbour had dated was dropped.
Nor did any point show that its memory had gone, since a new life's first change was taken to follow on. A blink is just when a controller is likely to restart.

| option | why not |
| --- | --- |
| Make `live` invalid at every member's restart | It still drops a blink that another member has, and raises an alarm for a section that was watched throughout |
| **An account with a gap ranks last, for changes from before the gap's end** | Chosen. The switch's own points show the gap, and a section's only if no other member was watching |

With a controller killed for 20 ms just after each of 11 blinks, all are now told at all four sections.

The same rule picks the latest account of a fall. So a member that was frozen for 300 ms, too briefly to notice, dated one 210 ms late. The earliest account would
instead let a failing sensor date it early, so this was left, and the manual says so.
