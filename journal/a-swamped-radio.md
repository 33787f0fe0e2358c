# A swamped radio says so

## The problem

CI refused the gate's first rules for one storm on the imported case533. On 14 of 40 network seeds, running controllers were said not to answer, against none in 0.7.0.
The same false reason had long been known on sections of 32 switches, where the radios stayed congested for 20 s after a storm.

**Wrong guess.** We looked for a rule that had changed the answer. None had. The switch that was blamed joins two sections of six and seven switches, and its radio was already nearly full in 0.7.0.
[Hails](lateness-and-silence.md) gave it 15% more signals to send, and that tipped it over. Its radio was then 99 to 102% busy for ten seconds.

Three things made the overload feed itself:

- The radio served its links by strict priority. Urgent signals, up to three copies of each, took 78% of its bytes and starved its answers.
- A neighbour whose answer was late asked again, and then called it silent, which made more signals.
- Once six signals had gone unacknowledged, each further one went whole and not as a difference.

## What we tried

The first storm is case533 with only the events of that feeder, on network seeds 5 to 10. The second is the one on sections of 32, on three or four seeds.
The first three changes were tried on all of case533's events, and eight seeds. These are few runs, so they show only which designs don't work.

| design | case533: seeds that break Refuse | sections of 32: broken cases of Agree in a run | datagrams |
| --- | --- | --- | --- |
| As it was | 3 of 6 | 1,070 to 1,194 | 394,000 |
| Differences from up to 30 signals back, alone | 2 of 8 | broken | 377,000 |
| No second copies on a radio that has been busy for 100 ms, alone | 3 of 8 | broken | 366,000 |
| Links in strict turn on such a radio, alone | 6 of 8 | broken | 341,000 |
| The first two, and a link that has waited 150 ms goes first | 1 of 6 | 1,773 to 2,785 | 660,000 |
| The same, after 300 ms | 0 of 6 | 1,227 to 2,062 | 468,000 |
| The same as the first of those, going by the longest wait and not by how long the radio has been busy | 1 of 6 | 2,136 to 2,640 | 540,000 |
| **The same, and each datagram tells that wait** | 1 of 6, for a `busy` and not a silence | **0** | 362,000 |

Fair turns alone made the wide sections worse. A hub with 62 links takes about 500 ms to go round them, which is just over the time after which it counts as silent.
No order of service can mend that. The neighbours have to know, and they can't measure it, since a round trip leaves out the time for which the answer was held.

## The rule

A radio's **backlog** is the longest that any of its links has been waiting for it. Over 50 ms it is **swamped**:

1. It sends each signal once, until its answer is overdue.
2. A link that has waited 150 ms goes first.
3. Each datagram tells the backlog, in one byte. The receiver counts twice that as a queue on the way, which already spaced its repeats and probes, and stretched its patience.

So load falls as the backlog grows, and a silence always spans about five of the neighbour's turns. A radio that isn't swamped behaves as before.

With this and [leave for a close in the dark](held-line.md), the whole storm on case533 kept every promise on ten network seeds. Before, 4 of 16 broke Agree, which was an old known issue. That issue's own six storms kept it too, so it is deleted.

On six `whole` storms from seed 9900000, 96.52% was on time before and 97.01% after, with medians of 2.71 and 2.79 s and the same datagrams. That is within the noise.

## What it costs, and what is left

A controller that dies while it is swamped is found silent later, by four times its last backlog.
A hub still sends each record to every member of its section, and each member sends it to all the others again as a backstop. On sections of 32 that fills the radios for as long as the storm lasts.
Each member's asks also go to all the members, though only the holder of the key acts on them. They were in 40% of that hub's signals.
