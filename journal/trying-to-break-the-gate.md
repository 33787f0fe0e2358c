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

## The upgrade of a working fleet

`audit/walks/upgrade_from_0_7.py` later played the changelog's steps on 21 poles in four groups, with 0.7.0's own programs and maps. The fleet had two holds, four tags, a feeder off and one on advise only,
two standing faults, a bypass and two revoked keys. The groups changed over one at a time.

| played | result |
| --- | --- |
| Modbus | Nothing was lost, no tag or stop was added, and no switch moved, even when every pole then restarted. All 155 events and logged moves, and all 5 outages, were kept. A new fault was healed through the bypass in 1.6 s |
| DNP3 | **Both confirmed faults became suspects, and so did two healthy sections behind a hold.** Nothing moved. It is cured, as below |
| Going back, over DNP3 | Nothing moved, and no revoked key was obeyed. Tags lost their holders, each feeder only advised, and each open switch beside dark line was held |
| A gateway, and an old order's repeat, in one run by a script that was not kept | All 80 addresses stayed, and the new gateway lifted the old one's tag. The repeat of a lifted tag hung nothing |

**The cause.** This release takes a `stamp_ms` of 4 as 48, and the driver dropped its place in the log whenever its timing changed. That is a gap. A Modbus relay's counters bridge one, but the DNP3 example has none.
No test saw it, since none ran 0.7.0's DNP3 driver beside dark line. A new map was the first guess, but the old map did the same, and a restart of either release alone did not.

The driver now keeps its place if only the stamps' error has grown, and no event is under way. Telling users to patrol would also have been safe, but it would cost a patrol of every dark section at the upgrade.
Any other change of timing, such as another number of dead times, is still a gap. The test is `stamps_that_are_trusted_less_after_a_restart_cost_no_verdict`.

**The steps** did not keep 0.7.0's programs, or say that a new point also goes in `log.events`, without which the driver won't start.

An install by `cargo install --locked --git` from a local URL worked. Its demo held every promise on two cores of a busy machine, in 27 s, with 99.4% on time.

## What was not traced

About 400 of the last two trials' stories missed Restore or Refuse, and several hundred of the first's. Those that were read look like known kinds.
