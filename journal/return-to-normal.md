# The return to normal

## The problem

A `normalize` was the commonest cause of a broken promise in the swarm. It failed in four ways:

- It was late on a long feeder.
- It was refused, for capacity or for a hold, though it was safe.
- It opened a tie, could not finish, and left the tie's island dark for over 5 s.
- It was answered as done while a restoration was moving a switch.

## How we measured

The swarm draws these a few times in 100,000 seeds, too seldom to compare designs, and any change of timing mends most single
seeds by chance. So we drew denser runs on the swarm's small grids, with a throwaway program, and replayed each failure with 100 seeds.

| runs | what happens |
| --- | --- |
| Deep | A feeder 12 or more switches deep, radios of 20 to 100 ms, one or two faults, their repair, and `normalize`. About half have a switch to move. |
| Broken | The same on a feeder 5 or more deep, with one of: a kill, a cut link, a 3 s link, a jam, a hold, a tag, another fault. |

These runs were tuned on.

## Lateness

Most late cases had a tie within one feeder. The open switch asked for its load while the tie still carried it, so the load
was counted twice. The ask was denied, the denial came back down, and a second ask went all the way up: five crossings with the order.

| design | late or wrongly refused | time to normal, p50 / p90 / p99 |
| --- | --- | --- |
| Before: a plan's divisible ask, made again once | 76 in 12,000 | 2.13 / 3.40 / 4.87 s |
| The open switch asks only once it has the key | 18 in 5,000 | 2.40 / 3.62 / 4.81 s |
| An all-or-nothing ask ahead, repeated until the ties are open | 31 in 6,000 | 2.17 / 3.46 / 4.77 s |
| And a holder renews a relayed ask when its need falls | 11 in 6,000 | 2.12 / 3.21 / 4.31 s |
| And an opening tie says that it is shedding, so a holder waits before it denies | 6 in 6,000 | 2.04 / 3.11 / 4.25 s |
| That, with a denial also held back by each shedding holder below | 6 in 6,000 | 2.02 / 3.08 / 4.23 s |
| That, with a relayed ask renewed only once it is denied | 10 in 5,000, and 7 more islands late or misreported | 2.01 / 3.11 / 4.25 s |
| Renewal, shedding, and each closed switch keeps its booking up to its normal draw | 2 in 12,000 | 1.88 / 2.79 / 3.90 s |

We chose the last. A tie within a feeder only moves load from one branch to another, so the switches above the fork already
have the capacity. If they keep it, the ask is granted at the fork. A switch keeps only what its last word already booked, so this
grants nothing new, and a neighbour on the earlier release sees an ordinary word.

We did not build an allowance that rides down with the wave, which would take out one more crossing. Every closed switch would
need an ask of its own. Asks are served in order, so one that waited for a tie would hold up a restoration behind it.

## Wrong refusals and islands left dark

An open switch had three waits, each counted from the wave's arrival: 1 s for a bar, 3 s for a denial, and 2 or 3 s for a dark supply.
On a long feeder the first had run out before the tie opened. The bar that an island carries until word spreads of why it went
dark was then taken for a hold. Where the ties opened at once, the second kept the island from the planner for too long.

| cause | now |
| --- | --- |
| A denial, or a passing bar, was final too soon or too late. | It is final on a try made 1 s after the view shows the ties open, or 3 s after the wave came, or once a branch below has failed. |
| Two waits for a dark supply | One, of 3 s. |
| A tie stayed out of plans for 3 s after the order had been refused. | It comes back once the wave is over and its planner has found no other way. |
| A tie that a restoration had closed again was opened again, over and over. | It fails the order. |
| A controller died in the wave, and idle probes took too long to show it. | A switch that waits for a reply probes often, and gives up on a missing member after 3 s. |
| The wave crossed a 3 s link and opened a tie, sometimes after the order had been refused. The ask or the key then had to cross that link too. | A wave that took over 2 s on one hop goes no further while the view shows a closed tie. |

Of 15,000 broken runs, 51 broke a promise before and 12 do now. Ten of those have a 3 s link.

For the slow link we thought of giving the island back after 3 s in the dark. On a very deep feeder that would undo
every `normalize` just before it finished. A link's measured round trip takes dozens of samples to reach seconds, so the
rule uses the age of the datagram, which the link bounds from the first one.

## Done while a switch moves

The breaker's view can't settle this, since it is as old as the replies. Two rules do.

- A closed switch replies only when its section is live. A plan cuts only dark islands.
- An open tie takes its reply back as soon as it wants to close. That travels in the same words as its ask, so the breaker hears it before it can grant.

So a `normalize` of a feeder whose source is off is now refused, even if every switch is in its normal position.

## Wrong guesses

- That the reply's trip was part of the lateness. An order counts as done once the plant shows it, so only the trips before the last close matter.
- That asking again more often would be enough. Alone it changed nothing: the trips were the cost.
- That mixing `normalize` into the swarm's other trouble would find the rest. It gave 5 failures in 30,000 runs. One lasting failure beside an ordinary return to normal gave 51 in 15,000.

## What is left

- An open switch's order, ask and grant still cross the feeder as far up as the fork, or to the source if the tie is from another feeder.
- A slow link that the wave doesn't cross, or that turns slow just after it has, can still keep a tie's island dark for over 5 s.
- A `normalize` opens the ties of its sound branches even while another branch has a fault. With several faults and a repeated order, an island has come back late.
