# A storm that lasts

## The problem

Every storm in the benchmark was ten seconds long, on a fleet in its normal layout with nobody dead beforehand. Real ones come in waves, with repairs in between. Single long runs had shown
that a dead controller keeps repaired lines dark and stops `normalize`, and no figure counted that.

## The row

[`days`](../docs/generators.md#a-storm-that-lasts) plays a quarter of an hour. We weighed a longer storm, but nothing in a controller waits for more than 15 minutes, and idle controllers cost most of a run.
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

Three known causes of lateness beside a dead controller remain, and each has a folder in known-issues: word of a lockout doesn't pass it, the unused part of a loan isn't repaid, and two ties behind it take turns to be denied.
Two of them are in loans, which stand-ins would replace.
