# The outside check of 0.7.0

A model that wrote none of the product ran the two checks that record clients' requests under faults, once each, on 8566c5d0, after the last fixes.
**Both exited with 1.** No promise of safety or durability broke. Of the 18 broken cases, 17 are put down to a starved harness, and one showed a new wrong sentence. None was a known issue.

The checks ran side by side, while CI kept the machine's load average between about 150 and 260.

| check | played | held | excused | broken |
| --- | --- | --- | --- | --- |
| [`audit/poles/run`](../audit/poles/README.md), on 4 cores | 8 sites, 109 episodes, 1,578 mishaps, 10,995 calls | 43,276 | 70 | 1 |
| [`audit/history/run`](../audit/history/README.md) `--rounds 16 --at-once 4 --doctor`, on 2 cores | 16 rounds, 43 faults, 44 kills, 20 pauses, 7,171 calls | 133,961 | 356 | 17 |

The history's judge caught all 31 forgeries.

## The breaks

| where | cases | what broke | verdict and evidence |
| --- | --- | --- | --- |
| Poles, site 2 | 1 | At rest, `status` had an open switch and its dark section as unknown. | **New.** The bench had just stalled for 129 and 111 ms, under the 150 ms that the judge excuses, so "unknown" was fair. But the answer said that a switch had measured load current, and none had. A script showed that in 3 of 3 runs. [It is now fixed](bugs/scada/an-old-reading-is-told-as-load-current.md). |
| History, rounds 10 to 12 | 4 | `status` took 3.2 to 4.1 s, where 3.2 s is allowed. | Starved. The traces say that a controller waited 0.4, 8.3 and 2.2 s for a core. The judge excuses only a lab that fell behind. |
| History, round 3 | 1 | `status` took 3.9 s, with a controller dead. | Probably starved, though the trace doesn't say so. The round's median `switch` took 906 ms, against 68 ms in round 14, where seven such `status` calls took 2.1 to 2.2 s. |
| History, round 11 | 2 | `watch` did not name two dead controllers in 8 s. | Starved. They died in the first 1.1 s, and the harness started `watch` only at 8.5 s. Its first list, 2.3 s later, named both. |
| History, round 12 | 10 | `events` dated moves 45 to 55 ms early, where about 40 ms is allowed. | Starved. The harness sets its clock by timing calls, and the round's shortest call took 330 ms. All nine verdicts, from four controllers, are early too, eight of them by 54 to 58 ms. |

## What they judge

| promise of the project's goals or [the manual](../docs/what-holds.md#the-promises) | history | poles |
| --- | --- | --- |
| One source; no close onto a fault; no load-break switch opens under fault current | Yes | Yes |
| Right verdicts | Yes | Not a false `cleared` |
| Capacity | At planned load | At planned load |
| Holds, tags and modes; true answers; Operator | Yes | Yes, but not that a refusal leaves load live |
| Durable; Own switch; Versions | Yes | Yes |
| No hunting; Ride-through | Yes, with 4 cases of Ride-through | No |
| Locate; Isolate; Restore | Yes, with 26, 19 and 3 cases | Only that 26 fresh faults were healed in 5 s |
| Agree; Refuse; Restart | Yes | Only at rest |

Neither judges:

- Voltage, phases and losses, or capacity with cold load, generation or load above its plan.
- Relieve, priority, or islands that compete for a backup.
- The target storm: 12,000 controllers, 40 faults in 10 s, and 30 hops. The largest grid had 36 controllers.
- That a sync outlasts a real loss of power.
- That a controller stores only its domain, and talks only to its neighbours.
- Keys, logins, the console, SCADA's commands, upgrades and import.

These 16 rounds of the history drew no cut link and no pulled handle, so only the poles tried those. Its rules for `approve` restoring load and for a full disk met no case.

## Again, on 606b6c92

Another model that wrote none of the product ran each check once, with fresh seeds and unchanged limits. **Both exited with 1.** No promise of safety or durability broke.
The machine was shared, and the host stole 39% of these cores' time in the last four minutes. The lab fell behind in 10 rounds, whose deadlines were excused.

| check | played | held | excused | broken | exit |
| --- | --- | --- | --- | --- | --- |
| `audit/poles/run --seed 860601`, on 6 cores | 8 sites, 109 episodes, 1,566 mishaps, 10,972 calls | 41,548 | 112 | 3 | 1 |
| `audit/history/run --seed 860701 --rounds 42 --at-once 6 --doctor`, on 6 cores | 42 rounds, 120 faults, 40 kills, 8 pauses, 27 cuts, 17 handles, 34,820 calls | 856,399 | 1,243 | 137 | 1 |

The history's judge caught all 31 forgeries. Its rule H17 met no case. `audit/history/owners.py` found nothing wrong in 14 rounds, from seeds 860801 and 860811.

| where | cases | what broke | verdict |
| --- | --- | --- | --- |
| Site 860608 | 1 | A repeated `tag` hung again after its `untag`. | **New**, and [since fixed](answers-to-orders.md). |
| Round 860702 | 1 | Automation went off again when a link healed. | **New**, and [its answer has since been put right](answers-to-orders.md). The manual foretells it, but the answer says the opposite. |
| Round 860708 | 72 | `why` and SCADA showed a relay's tag for over 5 s after it came off. | **New**, and [shown by a script](../known-issues/interlock/a-relays-tag-lingers-in-a-dark-ring/about.txt). |
| Round 860733 | 32 | A healthy section was a suspect, beside solar and a dead voltage sensor at its breaker. | Looks like [a known issue](../known-issues/history/generation-and-one-dead-sensor-strand-a-healthy-section/about.txt). The simulator shows it too, and never locates the fault further down. |
| Round 860726 | 25 | `report` lacked the outages of a lost source. | Probably the judge. The report has them, but 2.07 s later, and solar there holds an island for 2 s. On a small grid, `source_off` was logged 2.00 s late with such solar, and on time without. docs/dispatch.md#the-record doesn't mention generation. |
| Site 860603 | 1 | At rest, `status` had a switch as unknown, since its relay's word was old. | Probably starved. The bench had just stalled five times for 100 to 130 ms. |
| Site 860605 | 1 | A breaker's trip became a hold. | Probably the bench, which stalled for 148 ms from that trip, and then cut one of that pole's links. Not replayed. |
| Round 860724 | 3 | An `approve` was done, and restored nothing. | **New**, and [shown by a script](../known-issues/orders/an-approve-is-refused-after-dead-voltage-sensors/about.txt). Its cause in the code was not traced. |
| Round 860721 | 3 | A refusal for advise only fell back to `busy`, and became `no_capacity` within 3 s. | **Not traced.** `larkspur check` passes a replay of its events. |
| Round 860740 | 1 | `watch` had a dark section's alarm as ended. | **Not traced.** Both breakers had a dead voltage sensor, and it raised `unknown` 0.8 s after it ended the alarm. |

Of 2,551 variations on the five newest regressions, the simulator broke Holds in 22, Restore in 12, Refuse in 9 and Locate in 8. The breaks of Holds all vary the story of
a known issue. One, with a source lost in the recloser's dead time, was also shown on real processes.
Two others became scripts on real processes, and in both a released spur stays dark: after a refused close,
and beside a frozen tie. Four more were each shown once on real processes, and not traced: three in which line is left to an operator, and a fault that was located late after its breaker's `open` beside solar. The rest were not followed up.

The list above has every row of docs/what-holds.md#the-promises, and the five promises of the project's goals. Neither check judges their rule that a change of layout is coordinated, except by its results.
The largest grid had 38 controllers.
