# `report` uses today's grid

Found by a reading of the manual. N1 was opened and closed, its controller died, and it was bypassed. The outage was then gone from `report`.

**Two worlds.** Only N1's log has those moves, and no neighbour logs a section's voltage. So the logs that can be fetched are the same whether or not N1 ever opened. The report names the restarts round the bypass as gaps, and exits with 1.

**Considered, and not built.** To keep each earlier grid would give the other outages the customers of their day, or at least let their steps be marked as [not known](report-takes-a-silent-switch-as-normal.md).
But nothing records when a grid came into force: a revision is a count, and a controller logs a change of grid as any other start. That needs a new field in `events.log`, and the old grids in every key's folder.

**Fix.** [Each outage is played on the grid of its day](../../the-record.md#the-report), and the figures are marked as not known where a log has gone.
