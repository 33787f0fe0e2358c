# A dead breaker stops its substation, and Capacity demands that

## The problem

Where a source has a `capacity_kw` and one closed breaker's controller is dead, no other breaker there closes again after a fault, and no tie draws on that source.
Release 0.5.0 went on from the dead breaker's last word, which [broke Capacity](bypass.md#a-dead-breaker-that-doesnt-keep-the-ledger). No row of `bench` showed the price, since only a quarter of its sources are limited. `dead-limited` is `dead` with half of them limited.

We looked for a rule that keeps Capacity without that price. There is none that rests on what controllers read today.

## Why none

Take a source of 4,500 kW with feeders of 1,500, 1,000 and 1,000 kW. The second feeder's breaker is dead, and a fault leaves the first with 900 kW to put back.
In one world the dead breaker's first section draws its planned 1,000 kW. In the other it has drawn 2,800 kW for a minute, and the close takes the source to 4,700 kW, which breaks Capacity.
Only the dead breaker measures that section, so every running controller reads the same in both. `no_breaker_closes_again_beside_a_dead_one_and_the_reason_names_it` plays the two.

## Options

The figures are from `larkspur bench quick --rows dead-limited --runs 12 --seed 9800000`, with ideal switchgear. They are the on-time share of what was restorable with nobody dead. None of these storms has load above its plan, so none shows the breaks.
Commit 5d28ea48 has the two that we tried.

| option | on time | keeps Capacity? |
| --- | --- | --- |
| Close nothing beside a dead breaker (kept) | 80.37% | Yes. |
| Put back: a tripped breaker closes on the allowance that it had | 82.97% | No. It leaves the source lighter than before the trip, but the source may have been overloaded then. It never makes a flow that had not stood before. |
| Go on from the dead breaker's last word, as 0.5.0 did | 84.00% | No. A tie can overload a source that was within its capacity, and nobody would relieve that. |
| Count what the switches below the dead breaker measure | Not built | No. They miss its first section, and their records don't reach the other breakers. |
| Charge the dead breaker its rating | Not built | No, since load can pass a rating. In the example it would not fit either. |
| Meter the source, at each breaker's relay | Not built | Yes, and it should win as much as the last word does. It needs a new point in the port, in both drivers and in the substation's wiring. |

So the rule costs 3.6 points, and putting back would win 2.6 of them. We had guessed 8, which was the whole gap to 0.5.0 on other storms.
**Our wrong guess** was that putting back keeps Capacity, since it adds nothing that the source did not just carry. The promise asks that a close fit, and not only that it make nothing worse.
Put-back is a small change, if the promise ever allows a close that restores no more than the same switch carried just before its trip. Until then the remedy is to mend that controller, and the refusal now names it.

## Radios that skip a hop

`reach` was one setting for the whole grid, which few fleets could give. Each switch may now have its own, and a link needs it at both ends, since a radio that is heard must also hear.
`study --reach` says which are worth having. It kills only the controllers on each fault's backups, since those are the ones that a loan can go round, and a random death mostly changes nothing.
On a generated utility of 120 controllers (seed 7), those deaths left 291,961 kW more dark, summed over the faults, and a reach of 2 won back 244,258 kW. That took 210 s of processor in a development build.
