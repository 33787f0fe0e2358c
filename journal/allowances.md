# Allowances: when to ask, and what a need holds

## When to ask

The ask's round trip to the breaker is 8 to 36 hops. After the key it would come on top of the floor, so the tie asks as soon
as its task arrives, while the isolating switch is still moving. The median time to restore came to 1.07 times the floor in
the first measurement (2,400 controllers, 200 faults).

Asking when the key arrives, asking at loss of voltage, and standing grants all [measured worse](trade-offs.md#3-when-to-ask-for-capacity).

Asks are relayed as a cumulative list, not one at a time. With 6,000 moves in ten seconds a feeder sees about one close a
second, and a queue of round trips would have set the tail. A denial is acted on only at the head of the list, since an
earlier ask may yet fail.

## Losses and voltage with no power flow

A need is a conditional bound: at this voltage or more, at most this power. It is worked up from the leaves with each node at
its lowest allowed voltage. That refuses the normal layout itself where a feeder normally sits at its floor, so a need that
is purely a part of the normal layout skips the checks.

That shortcut was unsound. Swarm seed 2877 added load on one branch, which lowered the voltage on another, which raised its
losses to 2,730.1 kW on a rating of 2,730.

| mend | result |
| --- | --- |
| Refuse any abnormal load beside such a branch (9070f85) | Safe, but it refused restorations that were owed (seed 246). |
| Have the branch ask for the voltage at which its losses fit (c9dd9d7) | Kept. A refusal for that cause is told as capacity, not voltage. |

## Denials

A tie that is denied remembers it, and offers less. At first it remembered for a fixed 3 s. But the commonest denial is
passing: the device that tripped still holds its old allowance for a hop or two. Forgetting a denial as soon as the backup's
room grows ended those.

On feeders 60 hops deep the tie gave up waiting for its cuts after a fixed 1.5 s and asked for more. That voided its first
ask, and cost a second round trip. The wait now grows with the depth of the cuts, and an ask in flight is not replaced.

## A source's ledger

The source's first breaker keeps it. [Standing shares](trade-offs.md#2-a-sources-ledger) gain too little. A planner sees few of a source's feeders, so its first
plan often ran into the source's capacity. Breakers now publish what the other feeders draw, at most once a second and only
when the source could fill first.
