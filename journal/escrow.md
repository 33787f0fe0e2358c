# Escrow at the fork

Escrow has been [deleted](lateness-and-silence.md#escrow-is-deleted). The last commit that has it is 71599177.

## The problem

Each ask went to the breaker and back: 5 to 28 hops on average, by the tie's depth. Every controller on that way had to be up.
[Standing grants](trade-offs.md) had failed, because each tie held a part and a large island had to recall the rest.

A study of 0.3.0 saw that a feeder's ties share a trunk on which nothing competes. Held at the bottom of that trunk, the whole spare
never has to be recalled. It also bounded all such ideas: with every datagram in live sections made instant, p99 only went from
3.43 to 2.71 s, since seven in ten slow faults wait for another fault.

## What we built

The switch that feeds the fork books an ordinary allowance, and grants from it. It is all policy, in `core/src/escrow.rs`, but for one
forecast that lets the fork cut a plan's ask down itself.

| 24 storms, seeds 1000 to 1023 | without (61b633a) | with (251c47a) |
| --- | --- | --- |
| Faults only: on time; p90; p99 | 99.50%; 1.85 s; 3.03 s | 99.55%; 1.70 s; 2.94 s |
| Reboots: on time; p50; over 2.5 s | 98.90%; 2.00 s; 32.3% | 99.18%; 1.88 s; 28.0% |
| 2% dead: on time | 88.52% | 88.60% |
| Datagrams, faults only | 214,000 | 220,000 |

The study's prototype had gained 0.9 points with 2% dead, and ours did not. We did not trace why. One cost is known: a dead fork keeps the
whole spare, so no [loan](detours.md) can get round it.

## Impedances

The escrow is what the fork would draw with the most load at the deepest tie that the trunk can carry, vars and voltage included. A
ledger merges an ask with the escrow field by field, so a small ask for more voltage would be counted at the escrow's watts, and denied
though it fits. On a feeder with losses the escrow is therefore given up as soon as an ask has to go past it.

## Not built: limited sources

There the feeders do compete, so an escrow would need a recall. We reasoned through two: give it up when a sibling feeder subscribes, or
when the source denies an ask. Each makes the sibling's restoration wait for a trip down another trunk, which is what the escrow saves. In
a storm with 40 faults on 40 sources that is common. About 30% of deep ties go without.
