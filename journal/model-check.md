# Model-checking the protocol

## The problem

The simulator's runs are timed, so a race that needs two things within a millisecond, or a pause at one exact command,
hardly ever comes up. A separate model of the protocol would drift from the code, which changed hourly. So the checker
drives `Healer` itself. Its counters and timestamps make the state space infinite, and some bound had to be chosen.

## What to search

| option | result |
| --- | --- |
| Every interleaving, breadth first (stateright) | Not built. A restoration is dozens of moves long, with dozens possible at each, so a depth bound looked unlikely to reach the first close. It also has no shrinking. |
| **Every run within k deviations of a default schedule** | Reaches the end of every restoration. With one event on four switches: 0.18 million states for k = 1, 33 million for k = 2. |
| **Random walks** | Found most of the defects below. Only two of them (2 and 4) came from the bounded search. |
| **Plots**: every timing of one list of moves | Added for removed rules that needed five to eight particular moves. A few thousand states each. |

Counting a whole starvation as one deviation is what makes k = 1 worth having. A delayed message would cost a deviation
for each move that overtakes it.

The expectation was that the exhaustive search would find most. It didn't, because the protocol was already right for any
one or two things going wrong. Its defects needed three or more.

## The first walks were weak, and only the mutants showed it

The first walker drew every kind of event by a random taste. A walk soon had everything faulted, held or tagged, and made
1.2 closes. It passed, and so did the protocol with a capacity rule removed.

The second gives each walk a theme, always favours events that undo others, and restarts the controller that has just acted.
It makes 2.1 closes a walk. Walks that break a promise:

| rule removed | first walker, 4,400 walks on each of 11 grids | second walker, on one grid |
| --- | --- | --- |
| `census-source` | 0 | 50 of 20,000 |
| `grant-life` | 0 | 25 of 10,000 |
| `draw-stands` | 0 | 21 of 10,000 |
| `grant-roster` | 0 | 3 of 10,000 |

Its first run on the untouched protocol found defects 13 to 15. `allowance-lapses`, `grant-stays` and `ledger-newest` looked
redundant even then. Working out on paper what each could break gave a plot, and each plot broke a promise. `misfit`
survived because no grid had a switch that was the only weak point backwards: a gap in the grids, not the search.

## What it found

None broke One source, Capacity or Voltage. Most were in holds, where the switchgear's latches meet a delayed command.

| | defect | promise |
| --- | --- | --- |
| 1 | A second hot-line tag was done at once, on the acknowledgements of the first. | Tags |
| 2 | A handle pulled on a dark switch named no side, and cut off word of a hold above it. | Holds |
| 3 | A flag reset, delayed past a new fault, wiped that fault's flag. | Close onto a fault |
| 4 | `cleared` was said before the reset, so a crash between them lost the repair. | Restore |
| 5 | A controller paused through a repair and a new fault never announced the new one. | Locate |
| 6 | An opening switch called back the key that its own plan sent away, at link speed. | None: wasted radio |
| 7 | The step that saw a jam set no timer for the retry. | Restore |
| 8 | A release, delayed past a pull of the handle, wiped the crew's tag. Only the switchgear could mend that. | Holds |
| 9 | A switch that had just restarted took the side to hold from its empty view. | Holds |
| 10 | A jammed close counted as done if the supply failed meanwhile, which ended the hold. | Holds |
| 11 | A switch that could not close still granted, so the one below it closed and opened over and over. | None: wear |
| 12 | An operator's hold never reached the ledger: it was booked, and dropped, while the section was still live. | Holds |
| 13 | As 3, with the command that had been added to mend 4. | Close onto a fault |
| 14 | A section that was live only between two steps left its switch thinking that it had never fed it. | Holds |
| 15 | An island whose only supply is outside its planner's domain stayed dark. Still open. | Restore |
| 16 | A source that was off still granted, so switches closed towards it and opened over and over. | None: wear |
| 17 | An ask for no load that was denied for its phases counted as small enough to try again, for ever. | None: no rest |
| 18 | A denial while the backup's room was unknown didn't limit the offer, so the same ask was made again and again. | None: no rest |
| 19 | A setback outlived the dead neighbour that had caused it, so the switch never asked again. | Restore |

Defect 12 first showed as a rare race, and was put down to timing. It came back by other roads, and reading the ledger in
a story's signals showed the cause.

Defects 17 to 19 came from later walks, once [setbacks](allowances.md#denials) could last, and were mended in 2ae0fe0.

## Wrong turns in the model

- Switches first landed in no time. Anything that a timeout would have ended then looked like an endless loop. Travels now
  take their `operate_ms` in the default schedule.
- Clocks that ran ahead used up the 10 s of calm, so the controllers were judged before they had had their time.
- The judge first bound a hold more tightly than anyone could know of it: against a close already under way, or after a
  release that had died with its controller. Each such case is now stated in the docs.

## Mutants as text

A switch for each rule would have let one build test them all, but would put the switches in the field program's source.
Patches cost a build each, and break when the code moves. A patch that no longer applies is therefore an error, and
`--apply-only` checks them all in a moment.
