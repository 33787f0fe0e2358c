# Trying to break the gate's rules

Each rule was given for about half an hour to a tester who had not written it. The testers are models. [The gate](gate.md) lists what is still open, and [the held line's entry](held-line.md) has its own trial.

**The lesson: random swarms pass what aimed stories break.** The authors' swarms had shown hardly any wrong move. Four short trials then found over a dozen, many of them older than the rules.

| rule | how it was tried | found |
| --- | --- | --- |
| Held line | About 16,000 stories, with an oracle of the tester's own, and 11 sequences on real processes | Five kinds of break, which were cured. The worst was new: a person opened a recloser just after its shot, and ties fed the line while the hold stood. The recheck was only 820 stories |
| Stores | 11 stories on real processes and bench relays | A counter that had stopped, or was reset, proved an old image. That was cured. A tag that is hung in local mode can still be lost with every image round it |
| Changes of grid | 7 stories on real processes | Nothing |
| Revocations | 10 stories on real processes | A folder from 0.7.0 obeyed a revoked key, which was cured. Two neighbours that hear only each other still do, and an old copy of `fleet` signs with a key that nobody knows |
| The upgrade from 0.7.0 | 5 stories, by the changelog's steps | Nothing was lost, but four steps were wrong or missing. Going back, gateways and secrets from 0.6.0 were not tried |
| The gateway, orders and the record | Stories on real processes, over both protocols | Three wrong moves with one cause, one loss and five false answers |
| Verdicts | 4,931 stories, half behind the ordinary relay | Two closes onto a fault when a second fault strikes above a recloser near its trip, and a wrong verdict. 0.7.0 has all three |
| Ratings | 2,685 stories, and two on real processes | Two closes past a capacity as a link recovers, which 0.7.0 has too. Seven faults of relief and its reasons, five of them new |

## Two designs that the trials count against

**Judging a SCADA select by the holds that its master has acknowledged.** The gateway sees only the holds that make an event in its own substation. A renewal, the next substation's hold and an unreachable controller's make none.
The order still reaches the controller dated by the select's arrival. Dating it by the master's last acknowledgement would let the controllers judge every hold, as they do for `ask`. That has not been tried.

**The blink above an overdue close.** It passed 2,000 runs of its own swarm. It assumes that the line is dark for long enough for the tie to open, and that the device then closes again.
A driver's delay or an island breaks the first. A trip, or automation that goes off meanwhile, breaks the second, and leaves a healthy feeder dark. In 0.7.0 those overloads were simply never relieved.

## What was not traced

About 400 of the last two trials' stories missed Restore or Refuse, and several hundred of the first's. Those that were read look like known kinds.
