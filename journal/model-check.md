# Model-checking the interlock

## The problem

The interlock claims to be safe under any requests. The simulator only ever makes restoration's requests, at its timing,
so it can't test that claim. The model of 0.3.0 drove the whole controller, and had its own 640-line copy of the safety rules.

## Who judges

| option | result |
| --- | --- |
| A clockless judge of its own, as in 0.3.0 | Dropped. The promises now have times in them (65 ms of current, a trip within 1 s, a hold 2 s old), and two copies would drift. |
| **The simulator's plant, and `check` on the trace** | A walk of 600 moves, judged, takes under 1 ms. It also found six wrong or doubtful verdicts of the checker. |

The checker wants orders and timed conditions. So the model writes an order when its effect shows in the switchgear, calls a
controller that lets time pass paused, and a link that does so cut. The first counterexample of Holds was this translation's
fault: a hold released during the travel.

## What to search

Requests drawn one by one seldom reach a close through a tie, which takes six or more in the right order. An errand makes
that chain, sees every interlock, and checks nothing. With errands a walk makes about five closes; 0.3.0's made two.

Two choices in every order are about 1 million states on all the grids, and found nothing. As in 0.3.0, the holes needed
three things or more, and the walks found them.

Loans came up in 1% to 5% of walks until errands froze their supplier on purpose, and in 10% to 20% after. That was still too
few: the last two holes below were found by reading, after 120,000 walks on four grids had passed. They have direct tests, and loans remain
the least searched part.

## What it found

| hole | promise | mend |
| --- | --- | --- |
| With no `flag_ms`, the flag that a trip implies waited for a request, so a blind breaker closed again and again | Close onto a fault | Flags count as shown at once |
| A held section was joined in the dark behind a close that was under way | Holds | A closing holder grants no such join. The first mend, at the live holder, missed a supply that went dark meanwhile |
| A tagged section was joined there too, on an ordinary grant | Holds | Only a join in the dark is allowed a tag |
| A hold's block went as soon as its switch began to close the other way | Holds | It stays until the switch is closed |
| `located` went out before its flag was stored | Close onto a fault | Store first |
| A switch that woke after a loan located its own healthy section | Right verdicts | It rules a loan out first; none is repaid in the dark |
| The same switch took a crew's word on that section, and a close then energized the fault beyond | Close onto a fault | A repair waits in the same way |
| A second petition with the same id was struck off by the repayment of the first | Capacity | One petition for each ask |
| A restarted lender's worst case gave way to the 0 W that its census had booked | Capacity | A lender's worst case always counts |
| A restarted borrower passed the audit with its old draw | Capacity | It latches its debt, and blocks until it knows its draw |
| A sensor that had failed unnoticed made a close look like one in the dark, which overrules a tag | Holds | The supply's holder must say that it is dark too |
| A borrower that read its opening with the outage went by its last status, and repaid in the dark | Right verdicts | It goes by the reading |
| A slow flag from an earlier fault cleared a section before the new flag showed | Close onto a fault | It waits as long as no flag would |

The last two came from the same 20,000 seeds that had passed, once one more kind of request had reshuffled the walks. So a clean run
means few holes, and not none.

Before those three the long checks had passed: 5.4 million states searched, and 350,000 walks with 2 million closes, 205,000 of them
in the dark, 226,000 turns, 93,000 escrows and 44,000 loans. One walk in 400 ends early, outside the model's assumptions.

The assumptions in the docs are holes too, which were left. The chief one: A recloser that recloses with no supply, while its controller is slow, lets a close above it
energize the fault. Ruling that out would make every dark section wait for all its members wherever there is a recloser.

## Mutants

| option | result |
| --- | --- |
| A patch and a build for each, as in 0.3.0 | A build costs more than most catches, and patches of whole lines broke whenever the code was formatted. |
| **One build of a copy, with each rule behind a switch** | A catch takes from 0.1 s. The field program's source still has no switches. |

The first run left over a quarter of the interlock's rules uncaught. Some needed a grid that the model lacks (a regulator, a
capacitor), or a sensor; the rest are backed by a second rule in most runs. Direct tests were quicker than steering the walks.

In the last run 123 removals were caught, in 12 CPU minutes. Four rules are redundant by argument, and three are untested.
