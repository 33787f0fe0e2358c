# A storm that lasts

## The problem

Every storm in the benchmark was ten seconds long, on a fleet in its normal layout with nobody dead beforehand. Real ones come in waves, with repairs in between. Single long runs had shown
that a dead controller keeps repaired lines dark and stops `normalize`, and no figure counted that.

## The row

[`days`](../docs/developers/generators.md#a-storm-that-lasts) plays a quarter of an hour. We weighed a longer storm, but nothing in a controller waits for more than 15 minutes, and idle controllers cost most of a run.
One storm takes about half a minute of a core, and is run twice for [its fixed divisor](roofline.md#rows-with-dead-controllers).

The on-time share can't see a line that stays dark after its repair, since a later fault there draws no current. So the row also gives the load that is dark at the end.
That counts a section as having a path if running or bypassed switches lead to a live one, whether or not it would fit.

## First figures

These are four storms from seed 5100000, so they show only large differences.

| row | on time, by the checker's divisor | by the fixed one | kW dark at the end: in all; with a path |
| --- | --- | --- | --- |
| Nobody dead | 99.6% | 99.6% | |
| `days` | 85.5% | 80.5% | 10,192; 9,330 |
| `days-bypassed` | 95.6% | 93.3% | 924; 913 |

We sorted the dark load by its last reason, in the seven runs that missed a deadline. With no bypass, 87% was refused because a controller does not answer: a crew may have opened that switch, so nobody can give leave.
Another 11% was short of capacity. With bypasses, five sixths of what was left was short of capacity, all in one storm. We did not trace whether that storm's layout could have gone back to normal.

## What stays dark with bypasses

A section's last reason misled us: it names the best tie's shortfall, and not what keeps the normal supply away. So we followed each dark section's normal path, in 12 storms from seed 8,100,000.

| on that path | kW a storm | what would end it |
| --- | --- | --- |
| A breaker that is open, with its controller dead | 558 | Mending it |
| A tag that a bypass in the dark hung, or whose `untag` went to a controller that was down | 358 | An `untag`, which the row's operator never gives |
| A switch whose controller died while it stood open, so that its bypass is refused | 198 | Mending it, or a new grid file |
| A closed breaker with its controller dead, which can grant nothing | 86 | Mending it |

Each is kept dark by Holds, One source or Capacity, or has no room another way. The figure "with a path" counts paths through tagged sections, and through those on whose boundary a dead controller may hold the key.
So `bench` now also gives the load whose path has neither.

We did the same for the four storms from seed 2,470,000, once merged sections needed patrols. They still leave 1,545 kW a storm, and none of it waits for a patrol.

| on that path | kW a storm |
| --- | --- |
| A tag that is never lifted | 846 |
| A switch whose controller died while it stood open | 656 |
| A breaker whose controller is dead | 43 |
| Anything else | 0 |

So no change to the controllers alone can meet the goal of none. The second row needs an order that bypasses a switch once a crew has closed it by hand, and the plant has no such close.
These storms also miss deadlines by the dozen, mostly Restore on their slow radios. We have not traced those.

## What bounds each row

| row | bound |
| --- | --- |
| `dead-bypassed` | [Dead breakers and ties](bypass.md#what-is-still-lost), and most of all the breakers of sources with a capacity. [Faults that a bypass could hide](bypass.md#a-second-fault-on-a-bypassed-branch) cost 1.7 points more. |
| `dead`, at either reach | [No key, report or leave passes a dead controller](detours.md#where-the-dead-controller-stands). A prototype of stand-ins reached 88.4% at `reach` 1, and 91.2% at `reach` 2. They are not built. |
| `slow-boots`, at either reach | The same. The prototype won 2.3 points at `reach` 1 and about 10 at `reach` 2. [The roofline is too kind here](waiting-for-reboots.md#slow-boots). |
| `days-bypassed`, on time | In 11 of those storms the checker counted 7.8 points as lost. It put 6.2 down to a controller nearby that was down, and 1.4 came back late. |
| `days-bypassed`, dark at the end | The tables above. |
| New loads in force on 12,000 real processes | [Not run](pushing-a-grid.md#measured). 1,200 took 12.6 s, and a simulated 12,000 take 38 s at 50 Mbit/s. |
