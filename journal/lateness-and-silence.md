# Lateness and silence permit nothing, and relief waits for neither

## The problem

Release 0.7.0 had eleven known or suspected ways to pass a rating, or to open under fault current. Each earlier fix had added a case: one for a
frozen tie, one for a frozen escrow, one for a silent trunk. No swarm profile aimed at overloads, so we wrote one first. `overloads` picks a feeder up through a tie, raises a load
past some limit, and adds sluggish switches, an overdue close, or controllers that die or freeze.

## A switch that was overdue stays open

A sluggish cut lands late, so the tie opens in its place and then picks the load up again in steps. The cut's late close brings the overload back, and the tie hunts.

| 4,000 runs of `overloads`, from seed 0 | No hunting | Restore |
| --- | --- | --- |
| 0.7.0's controller | 3 | 2 |
| Every switch stays open for a minute after an overdue move | 0 | 12 |
| Only beside load above its plan | 0 | 11 |

The wider rule also left a sluggish breaker's whole feeder dark for a minute after its repair, which a regression caught, and `worn` failed 8 of 500 runs against 4.
An allowance answers for planned load however late its close lands, so we tried the narrower rule. It let three more closes pass a rating.
The cause was another bug: the booking of an overdue close counted as flowing, and so hid as much load above the plan. That booking is now told as idle.
On 8,000 runs the two rules then broke Capacity once each, and we kept the narrower.

The minute is forgotten in a restart. A restart is an event, so that is no hunting.

**Wrong guess.** We first counted 45 breaks of Capacity in those 4,000 runs. All but a few were the checker's: the contract judges a sluggish close at its command, and the checker judged
standing flows when it landed. Nothing can call such a close back. The checker now follows the contract.
It also took relief for another cause of darkness only where the tie itself opened, and not a cut beyond it.
