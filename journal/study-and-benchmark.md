# The study and the benchmark

## The study simulates a neighbourhood

The goal is the default utility's 10,979 faults in a minute on 32 cores, which is 175 ms of one core for each. Simulating
all 12,000 controllers for one fault takes several seconds, so that was out by a factor of about thirty.

| option | cost for each fault | |
| --- | --- | --- |
| The whole grid | 273 ms at 900 controllers, and in proportion from there | kept as `--whole-grid`, for checking |
| The faulted feeder and those tied to it | 20 ms at 900 controllers, 22 ms at 12,000 | chosen |
| Several distant faults in one whole-grid run | not built | they would have to be proved not to share a backup or a source, which is the same argument as the neighbourhood's |
| The same, from a copy of the started fleet | 10 ms at 12,000 | chosen too |

The copy was first left out, since the generated utility met the goal without it. Imported models didn't look like that: with
a few feeders of 80 or more switches, a fault took 90 ms, and about 70% of that was the same start-up again. With the copy,
`faults.csv` is the same byte for byte, and the processor time falls from 30 to 11 s on `mv_oberrhein`, from 45 to 15 s on
`case533mt_hi`, and from 245 to 115 s on the default utility. A write's token can't be copied, on purpose, so a fleet that has
one out at time 0 is started afresh.

Electrically, the neighbourhood is exact. A single fault in the normal layout darkens one feeder, and no live load
is moved, so a path can leave that feeder by only one tie. The one thing further away that matters is the other feeders'
load on a source with a capacity, and that is subtracted. Compared on 1,900 faults, both ways left the same sections dark
for the same reasons.

The comparison earned its keep. On its first run it disagreed on one small grid, where the whole-grid run left 1,950 kW
dark and broke the restore deadline. That went away with the protocol's next two fixes. Later it disagreed again, on every
seed: 700 kW came back in the neighbourhood and 600 in the whole grid. The neighbourhood had dropped a backup's normally-open
breakers, which can restore nothing, but which the controllers' plans took into account. They are now kept. So the argument
covers what can be restored, and only the comparison covers what the controllers choose.

## What the benchmark got wrong at first

- Every command in the scale table showed 91 MiB. A child's peak memory starts from its parent's, and the parent had just
  simulated storms. The scale part now runs first, and reads its traces only after the last command.
- It named the first run that broke a promise. Three runs in 168 had broken a safety promise, and they were hidden behind
  missed deadlines. It now names the gravest.
- It ran the rival through reboots, where it overloaded a breaker, since a restarted switch forgets its locks. Beating a
  protocol at what it doesn't attempt shows nothing, so the rivals face only storms without reboots.
- The pooled p99 said that the tail was slow, and not why. `faults.csv` showed at once that it was almost all partial
  restorations, where an island has to be split among weak backups.

The variants share their faults and grids, so a difference between two rows is the variant's and not the draw's. A real run
in which the harness fell behind is reported and is not tried again.

## A thousand faults don't settle a p99

The p99 of 1,000 faults is the tenth worst. Two runs on fresh seeds, at 0b45be0 and 8fd5f3e, gave Larkspur 4.31 s and 4.18 s, but
put the textbook's p99 at 2.17 and then 1.53 times that. The page shows the later run, which misses the goal of 2. The earlier
run also had 8 broken holds. The one that was traced was a trip while an operator's close was travelling into a section that
another switch held, and the later run had none.
