# SCADA in two protocols

This follows [the gateway's entry](scada-gateway.md), [its events](events-that-wait.md) and [the DNP3 stack](dnp3.md).

## The problem

US control rooms speak DNP3, and the gateway spoke only IEC 60870-5-104. It could only open and close, so a dispatcher needed a terminal to finish any fault, and it lacked most alarms of `ask status`.
Now the point list, the values, the selections, the event queue, the alarms and the orders know no protocol. Each protocol only encodes them.

## Whose queue is it?

The stack was written for one lasting outstation to each master. Only the last row was built.

| design | fails when |
| --- | --- |
| An outstation for each listed master | A master is not listed, or a tool borrows its addresses and confirms its events |
| An outstation for each address that has called | The same tool calls. A master that first calls late has also missed events, and nothing tells it |
| **An outstation for each connection, fed from the queue that IEC 104 has** | An event comes twice, in order and with its stamp |

The outstation's confirms acknowledge the shared queue. The queue's two notices, of a restart and of a loss, become the restart and overflow bits.
A test of 40,000 events showed that a master of `--same-master` got 10,001 of them again if it connected twice within a minute. A place that its successor has taken is now owed to nobody.

## What opendnp3 showed to be wrong

- **The guess was that a master speaks first,** so its link address could be taken from its first frame. The empty unsolicited response went out before that frame, to the wrong address, and events then waited 5 s for its repeat.
  Worse, a master that relied on unsolicited responses reconnected and said nothing at all. It got no event in 30 s, and had no error. A plain switch for unsolicited responses therefore became `--unsolicited-to IP=LINK`.
  Such a master gets the restart bit on each connection, since nothing else has it turn them on again. Keeping its subscription by address would spare it that, but two clients may share an address.
- **The guess was that a master makes an integrity poll when it reconnects.** That one didn't, so it would have kept old currents, which don't wait in the queue. Each connection now begins with every current as an event.

## What DNP3 can't say

| it lacks | instead | rejected |
| --- | --- | --- |
| A command's termination | An outcome point for each control | Holding the answer until the order ends: that may take 35 s, and a master would time out and send it again |
| An invalid bit on an absolute time | 2.3 after an unsynchronized common time | 2.1 has no time, so the master would use the time of arrival, which may be days late |
| Double bits, at level 2 | Two binaries, of which one falls before the other rises | |
| A holder's name, as IEC 104 does too | One holder for the gateway, and the point `own_tag` | The unnamed holder: SCADA could then lift the tags of 0.5.0 |

Without TLS, anyone on the network can forge a command. So listening beyond loopback takes TLS, or `--plain-text` for a master that has none.

Direct operate is not offered. Its repeat on a new connection can't be told from a new command, and could end a hold that came between the two.

tshark 4.0 names the unsynchronized common time, but calls the rest of that fragment unknown data. The check allows that only after this object, and yadnp3 is checked to read those events and their quality.

## Alarms

Running the console's monitor in each gateway would have 40 gateways watch 12,000 controllers, and a controller gives notice to only eight watchers. So the gateway applies the same survey to its own polls.
A parallel runs through another substation's breaker, so it also watches the feeders beyond its ties, at the console's pace.

After an untag, a bench relay was seen still blocked with no tag, which is the blocked recloser's alarm. It must now stand for 3 s.
The first version also showed `loop` as unknown during a parallel, since that tie could close a ring. A confirmed ring now settles both points.

## Figures

`crates/scada/tests/measure.py` ran once at each size, on the `quick` build. The cluster, the gateway and yadnp3 shared 4 cores of a busy machine. The gateway reached the controllers over loopback with no loss, and responses were unsolicited.
A gateway serves one substation, so its size is what counts. The generator's usual one has 300 switches.

| controllers | switches and points served | integrity poll, median / worst of 20 | from the plant's move to the master, median / worst (moves) | stamp's error, worst | the gateway at rest |
| --- | --- | --- | --- | --- | --- |
| 80 | 34 and 1,057 | 7 / 14 ms | 46 / 142 ms (26) | 12 ms | 0.011 cores |
| 1,200 | 622 and 19,611 | 253 / 318 ms | 68 / 442 ms (134) | 29 ms | 0.07 cores |

Every move of the plant's trace came, in order for its switch. The last integrity poll equalled what the events had built, and its dark and faulted sections were those of `ask status`.
The poll's time includes Python's work on each point, which was not measured apart. A master that polls adds up to its period. Nothing was run at 12,000 controllers.

## Still to do

The gateway must be restarted after a push or a bypass that changes its substation. Masters are told, but events that waited are lost. It could follow the provisioning as the console does.
