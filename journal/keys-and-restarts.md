# Keys, and how a lost one is replaced

## The problem

A switch must never close on a stale picture. The starting design answers that with one key for each cell, and replaces a
lost key by a census that a clerk runs, with request ids, echoed counts, claims by flags and holds, impounded keys and lent
keys. Its own notes say that some twenty defects were found where a restart meets a census or a flag. We wanted the same
guarantee with fewer interacting rules.

## Options

| option | for | against | built |
| --- | --- | --- | --- |
| Unanimous consent: a switch claims a cell once every member agrees | No token to lose, so no census | Any dead member of any cell on the path blocks it, a dead lateral too | No. Reasoned only: with 2% dead and about four side members on a path, some 8% more restorations would be blocked. |
| The starting design | Model-checked already, as a separate model | Flags and holds are claims, so two can deadlock a census; lent keys need marks that spread | No |
| Rosters and bars | One rule voids everything in flight | A restart beside a dead member still stalls that cell | Yes, f4ea420 |
| Poll, lock and close | No keys | See [the textbook protocol](../docs/developers/textbook.md) | Yes, as the rival |

**Rosters.** A cell's roster is a hash of its members' lives. Keys and grants pass only within one roster, so any restart
voids whatever is in flight, with no census message at all. Each word says whether its sender had the key on entering the
roster, and the clerk makes a key only if nobody did. A live holder keeps its key through another member's restart.

**Bars.** A fault, a hold or a tag is a bit in the need, which adds up from the leaves like kW. A key is never impounded and
never lent: it moves freely, and the close looks at the need. An operator's close ignores one bit. Only a closed switch
claims a key in a census.

## What failed

The first build passed 560 of 600 runs of the hard cases. Neither the swarm nor the model checker has found two sources
joined. What they did find was nearly all about holds and repairs, where a latch is set by a command that a pause can delay.

| found by | defect | mended in |
| --- | --- | --- |
| swarm | A kill between resetting a flag and announcing `cleared` lost the announcement. No order of the two works, so the switchgear gained a latch for "repair heard". | c9dd9d7 |
| model | That latch, commanded while the switch was closed, could arrive after a new fault and clear it. It is now set only while open. | see `fault.rs` |
| model | A hold was booked while its cell was still live, stripped, and never booked again, so only the spreading word protected it. The swarm had not noticed. | e046ff2 |
| model | A second hot-line tag was served on the first one's acknowledgements. | c9dd9d7 |
| model | A switch that didn't know its direction took the held side from its view. That let safety rest on a view. | It now waits or refuses. |
| swarm | Not passing word of a hold across a faulted cell cured one late restoration and broke Holds (seed 2999). | Undone. |

## A stalled census

One dead controller leaves a restarted switch beside it without a key. If the holder above restarts too, its census has two
claimants and waits, and every grant through it stops. That was 5 of the first 20,000 swarm seeds.

We guessed that no safe protocol could do better, since the dead controller may be a frozen tie with a grant, and asked for
the checker to excuse it. That was wrong: where all that could lie beyond the dead switch fits, a safe answer exists. So the
switch now presumes its direction from a neighbour that holds or must hold the other key, and answers with a worst case.
Bounding by the whole reachable slice passed 2 of those 5 seeds. Using the live members' own words, and bounding only beyond
the silent ones, passed 4. The checker excuses the rest as `flow_forgotten`, which is a limit of this design.

## Three million seeds

The model checker and the first 60,000 seeds were clean of these. Each million used fresh seeds.

| million | runs failed | overloads | closes onto a real fault | what it found |
| --- | --- | --- | --- | --- |
| first (5109256) | 308 | 1 | 0 | An unbounded worst case saturated, so it "covered" any ask and was granted without asking above. Mended in d35a129. |
| second (a397402) | 291 | 0 | 1 | A census's key reached its claimant before the word with the flag did. The claimant looked for the flag in the words that it had, and found none. Mended in 3217582. |
| third (3217582) | 291 | 0 | 0 | Only the known limits, as far as they were read. |

Both defects needed several restarts at once, and each showed once in a million. So a clean million is weak evidence.

Holds still break in about 27 runs of a million. Those that we read involve sections beyond the held one, or the order in
which queued requests are answered. Having every switch that opens in the dark pass a hold's word on would mend some of the
first kind. It would also keep islands dark that are owed, as seed 15036 showed, so we left it.

## A worst case that fills the source

In `holds` seeds 1434 and 1560 a whole feeder restarts and some controllers stay dead. The ledgers that knew what those had been
granted are lost, so the breaker books all that they could feed, and a dark section finds the source full.

We tried capping a worst case at the load that its switch could reach, with no section counted twice. That mended 1560 and nothing
else in 30,000 runs of `holds`, since it helps only where the source could carry the whole network. We did not keep it. A ledger that
survives further up could hand its older figure down, which is not built. Where none survives, only a record that outlasts the restart would do.
