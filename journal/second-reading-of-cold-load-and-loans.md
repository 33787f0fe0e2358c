# A second reading of cold load, loans and three broken promises

This covers each change to a judge, the plant or an existing test between 5cfc4905 and 9b20be60, and two older ones. Its reader wrote none of them.
The verdicts come from reading, except where a run is named.

## Three breaks of "always" promises

| break | wrong | cause | now |
| --- | --- | --- | --- |
| Holds, in the model's walk 772 of `one-tie` | The controllers | A release overtook word that an operator had fed part of the line. The released switch no longer knew that its hold had darkened anything. | See below. |
| Capacity, in seed 63004386 of `switchgear` | The controllers | A restarted breaker's first measure counted a new grant and a restarted member's worst case as flowing. They hid 25 kW above the plan, and later grants did too. | See below. |
| Right verdicts, in seed 63002291 of `sensors` behind drivers | The checker | The promise excuses a verdict beside a wrong flag. The checker forgot the flag at the next trip, 3 ms before the verdict and 110 ms before that trip was read. | A flag also counts as it stood 20 ms and `skew_ms` earlier. |

### The rest of a held line

The narrower excuse of a48169df showed four more such walks, in the first 13 grids of the walk with no faults. In one a switch was frozen while the part was fed and dropped again.
It now reads that spell from its driver's count.

| option for the release | outcome |
| --- | --- |
| Excuse it again. | The promise gives no such excuse, and the controllers had 2 s to do better. |
| A release first asks the line below. | Not built. Every release would pay a round trip, and a dead controller would stop it. |
| Use the planners' hint that a bar binds. | Not built. That hint is also given where a silent controller withholds leave, so an operator's close would strand line that no hold darkened. |
| Each switch remembers, for the outage, that a hold darkened its side. It gives its leave back when the word comes. | Built, for one more field in a status. All five walks pass. |

A close just before a release and one just after it can look the same, and the line then stays dark. The memory is not saved, so a switch that restarts between the release and the word can still keep its leave.

### Load that a restart hides

| try | outcome |
| --- | --- |
| None | The shrunk input breaks Capacity on 9 of 20 seeds (from 63004390). |
| The first measure leaves out grants that no member has taken up (85c530bf). | The first seed still breaks, since a member's worst case hides the load too. |
| That measure is also put right when each worst case gives way to a draw (78365091). | It breaks on 5 of the 20. In the run that we traced, the member's first draw already held room for a tie. |

Both were taken out. Bookings can follow each other with no gap, so no single measure is safe. A restarted switch would have to ask for idle room to be told, and hold back tight grants until it has been.
[The view made that needless](measured-load.md#load-that-a-restart-hides).

## The judges

| change | verdict | why |
| --- | --- | --- |
| The excuses for holds and tags (a48169df) | Right | Each is narrower, and has a trace that now fails. |
| A `normalize` may be refused for a tag on carried load | Right | That load must go dark on its way home, and no close may energize a tagged section. The sentence must name the tag. |
| Voltage is judged at warm loads | Right | Only Capacity promises anything of cold load. |
| A section's reason may count it as cold 5 s early | Right | Restore counts it so, and the reason explains why Restore owes nothing. |
| So may an order's refusal | Too wide | Operator gives no such time. A controller knows its switch's travel, and ours need only that and 2 s. It stays, marked † in docs/developers/checker.md, since the checker keeps one flow for orders and reasons. It errs towards darkness. |
| A polled driver may lock out a dead time with no supply | Outdated | No driver does so now. The excuse is gone, and its test demands a break. |
| A tag for a bypassed controller is passed on | Right | The harness accepts only the one controller that the rule names, and the tag binds as any other does. |
| The plant reports a trip when its island falls | Right | The driver's latches do the same from the same points. The plant needs a sound, quick indicator for it. |
| The wrong flags of a79818c4 | Right | The one that was too wide has since been narrowed to a report that is over within a poll. |
| The audit takes six verdicts from the checker (e44e0d78) | Weaker, as [its entry](audit.md#one-judge-for-deadlines-and-reasons) says | Deadlines have one judge, and nothing tests the sentences of `why`. The audit's own safety checks stay. |

## The tests

| change | verdict | why |
| --- | --- | --- |
| The test of a fault that has gone looked at the switch's other side | Too weak | The driver now drops the record in question after 40 ms of healthy voltage, so nothing was left to mislead the verdict. The test now also runs with 30 ms. |
| A swap's overload gained a second load | Right | With the first alone, both feeders fit at home. The controllers refuse that swap all the same, which is a known issue. |
| Two tests of playback show points that agree with the log | Right | Their assertions stand, and a new test covers logs that disagree. |
| The tests of the driver's lockout are gone | Right | So is the lockout. One input stays among the regressions. |
| Two setups in `lost_latches.rs` also clear the latched lines | Right | A new computer and an old release have none. |
| A test of the teller uses `no_path` | Right | A new test covers the shortfall, which replaces `busy` within 5 s. |
| tshark may find unknown data after object 51.2 | Narrow enough | It still checks framing and checksums there, but not the events that follow. |
| The gateway's counts and addresses, the log's format and the port's commands | Right | They follow new points and formats, and the old files are still opened. |

## Partial repayment of a loan

No flaw was found. The borrower tells a balance only while it is live with no petition out, and a balance covers only loans up to its id in that incarnation.
A loan never grows, and the oldest shrinks first, so a late or repeated balance takes nothing that a newer one needs. Losses, vars and export stay booked.
Its test covers one loan, and not balances that come out of order.

## Ratios on manual switches

No flaw was found in their fold. The merged section has the voltage of its lowest part, and the ratios along any way through it multiply to the real one.
An impedance that moves ahead of a step down is divided by the square of that ratio. One that moves ahead of a step up is left whole, which overstates its drop.
