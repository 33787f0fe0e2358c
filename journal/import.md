# Importing utilities' models

Four formats and CSV had to become grids, with nothing dropped silently. Each reader gives one network of buses and
branches, and one merge makes every assumption, so a rule is written and reported once. These decisions took measuring.

## Which readers come from a library

The plan was `powerio` 0.11.7 for MATPOWER, OpenDSS and CIM. It was run on the public models first.

| format | what the library did | choice |
| --- | --- | --- |
| MATPOWER | Read four of five cases, unit conversions included. Refused `case533mt_hi.m` at `50/3`. | Our own interpreter of the little MATLAB that cases use. It also runs `case141.m`'s `sin(acos(pf))`, and names each statement's line. |
| CIM | Dropped all six regulator tanks of `IEEE123.xml`, with a warning, which cuts the feeder in pieces. Gives no line numbers. | Our own, on `roxmltree`. |
| pandapower | Not tried: it is known to drop the switch table. | Our own, on `serde_json`. |
| OpenDSS | Ran the scripts and worked out impedances from wire geometry, which is most of the work. | The library, pinned. |

The OpenDSS library still needed help. An open line loses its data, and the order of statements is lost, so the reader
follows the redirects itself, keeps the switching and the options, and hands the library a circuit with everything closed. `Kron=yes` isn't
implemented, so the reduction is done for it. A first try only switched the property off, and two of three EPRI feeders
still failed, because the number of phases then differed.

**The wrong guess** was that a reader with no diagnostics had read the loads. All the IEEE feeders matched. Then EPRI's
ckt7 imported at 390 kW, and OpenDSS itself gave 76,608; ckt24 gave 38,910 against 50,942. The library takes power only
from `kW`, and utilities give it as `kVA`, or as `xfkVA` with an allocation factor. Those are now worked out from the
raw properties, and ten further models' totals equal OpenDSS's. Only trying models from outside the test set found this.

## Where the source is

A model's slack bus is often at 69 to 135 kV. With the source there, a substation transformer is a "feeder":
`case533mt_hi.m` would have two feeders of some 260 sections in place of 32, every fault would trip a whole busbar, and
SimBench rural's parallel transformers would be a loop. So the source is the first busbar at 38 kV or less, with the
transformer's rating, and the voltage that the busbar has under normal load.

The cost is that the busbar doesn't sag when it picks up more load. On `case533mt_hi.m` that is at most 0.00004 p.u.
On SimBench urban, where load moves between two 18% transformers, the lowest voltage comes out up to 0.006 p.u. too high,
probably for this reason.

## What impedance a merged section has

A grid has one point for each section, and impedance only in its switches. So a section's tree of lines has to become a
star, which can't be exact. Three ways were built. Each was compared with OpenDSS on IEEE 9500, in the normal layout and
the 75 layouts that close one three-phase tie and open one switch on its loop.

*Bare* is the model with its capacitors off and its line regulators idle, which is what the merge tries to match.
*Published* has them at work. A layout is *unsound* if the grid has it at 0.9 p.u. or more and OpenDSS has a primary
phase below that, and *wasted* if it is the other way round. Loss errors are over the 63 layouts that stay above 0.85 p.u. bare.

| the legs of the star | losses, bare | unsound, bare | unsound, published | wasted, published |
| --- | --- | --- | --- | --- |
| A. The entry's leg keeps the normal losses; the others complete each path | -7% to +6% | 15 | 5 | 8 |
| B. As A, and a tie's leg also keeps the losses of feeding from it | -6% to +27% | 11 | 4 | 11 |
| C. As B, but the entry's leg keeps the drop to the lowest bus (commit ffc1534) | +14% to +92% | 2 | 2 | 19 |

On IEEE 123, A allowed a layout at 0.887 p.u. bare, and B and C allowed none below 0.92. A is B with one term removed
from `merge/equivalent.rs`.

B was chosen. C is nearly safe against the bare model, but real feeders have their regulators, and against those it
avoids two unsound layouts by wasting eight more, with losses that are no use for ratings. None of the three removes the
error, because a balanced point can't show one overloaded phase.

## A voltage floor that holds on the real feeder

This was measured with regulators at neutral. The rule for ties that it arrives at has since given way to `one_way`, below.

With a floor of 0.9 p.u., the controllers made restorations that OpenDSS put at 0.879 on IEEE 9500 and 0.856 on IEEE 123. The
manual only warned of it. Listing each restoration with its lowest bus and the regulators' taps showed three causes:

1. One phase falls further than the balanced mean, up to 1.8 times as far from the source's voltage.
2. A one-way regulator that is fed backwards runs its tap the wrong way. That is the 0.856: with the regulators idle it is 0.913.
3. A reversible one does the same while the reverse power is under its threshold, 50 kW here. We call it *blind*.

For the first, each floor was tried on IEEE 9500, with a fault on each section and every restoration solved in OpenDSS.

| floor | from | kW restored | true lowest |
| --- | --- | --- | --- |
| 0.90 | | 363,391 | 0.879 |
| 0.94 | | 361,403 | 0.897 |
| 0.95 | A fixed margin of 0.05. Scaling by the normal layout's worst phase, 1.7 times the balanced fall, gives 0.951. | 359,692 | 0.891 |
| 0.962 | Half the fall from the source | 355,321 | 0.936, and 0.874 with a blind regulator |
| 0.97 | A fixed margin of the worst error seen | 342,736 | 0.907, with a blind regulator |

The guess was that a higher floor would cost much of the load. It costs 2%, because the planner sheds a few spurs. The guess that
the normal layout shows the size of the error was wrong too: the error grows under a transfer, and 0.95 is
not enough. Half the fall was chosen, in proportion to the share of single-phase load. It follows the source's voltage, as a
fixed margin doesn't, and leaves balanced models alone. A three-phase power flow in the importer was not built: it could still
give the grid only one floor.

For the second, a rating is the one way that a grid file can limit a tie. Any path that feeds a regulator backwards leaves its
last tie and follows the normal tree up to the regulator, so it carries at least those sections' load. A rating just below that
blocks them all. It binds both ways, so it can also stop a sound transfer in the other direction.

The third is not mended. Rating the ties of reversible regulators too lost 8% of the load (335,068 kW) and made it worse, with
five layouts below 0.9: a low rating is just what leaves a light load behind the regulator.

The rules were then tried on eight grids that they weren't chosen on: IEEE 9500 with 12 to 60 random controllers besides its
ties, and IEEE 123 with 10 to 50 more. The totals include IEEE 9500 as it comes.

| defaults | kW restored | restorations | below 0.9 p.u. | the same, with a blind regulator |
| --- | --- | --- | --- | --- |
| 0.9 p.u., no regulator rule | 1,472,620 | 126 | 13, down to 0.843 | 0 |
| Both rules | 1,413,289 | 125 | 0; the lowest is 0.907 | 3, down to 0.874 |

The higher floor makes a blind regulator more likely, since plans stop sooner. These are two feeder models, so the factor of two
is a measurement and no proof.

## Ratings

A rating in amperes first became kW at nominal voltage. After one restoration on SimBench urban, pandapower had a cable
at 101% while the grid had it within its kW. Ratings now use the voltage at the switch in the normal layout, where that
is below nominal. Using the voltage floor would cover every case, but would take 10% from every line, and call CIGRE's
line at 97% overloaded before any fault.

## Listing what isn't understood

Of 85 further public models, 13 were misread or refused. The cause was one rule: each reader took what it knew and dropped the
rest. Now each knows what it reads and what is harmless (its `known.rs`), refuses a value that it can't parse, and lists all else.
CIM has too many classes for a table of what is read, so its fields note when they are asked for. Refusing every unknown was
not chosen: real files all have private columns and extensions. The rule paid at once, by listing a property `ank` that a bug
in the reader's own rewriting had cut from `bank`.

Seeded models that each program solves itself then settled what the manuals don't say:

- OpenDSS works out `xfkVA` with the power factor that it has read so far, so statements are replayed in order.
- `Set cfactors` zeroes every load that has no `kWh`, and `like` doesn't copy `kWh`.
- pandapower ignores a second tap changer that has no type column.

2,400 of them agree. `Open` on a load is not among them, since OpenDSS's own solution is then at times not a number.

One wrong guess: pandapower's `max_loading_percent` was applied as a rating. SimBench uses 50% as a planning limit, which made
its urban transformer overloaded before any fault. It is listed instead.

## Regulators

At neutral, IEEE 8500 started at 0.858 p.u. and IEEE 34 at 0.840, below any floor, so the floor said nothing. A grid's switch now
has a `ratio`, shared out like impedance, and the import finds each regulator's tap by a bus-by-bus flow of the normal layout.
Those feeders start at 0.953 and 1.004. OpenDSS, with capacitors on, has IEEE 8500's lowest three-phase bus at 0.980.

A regulator that moves in the grid's own flow was not built. A controller adds up what a tree needs from the far end, which a
fixed ratio allows with one division, and under the extra load of a transfer a real tap only rises. The fixed ratio is too
high where the supply's side gets better than normal. The tap is put at the foot of the band, where a real one may stop.

`one_way` replaces the low ratings, which also stopped sound transfers the other way. It covers reversible regulators too, for
they go blind. Two of IEEE 9500's three are fed backwards in its normal layout, so those are turned round and not barred. On that
model, over the layouts that close one three-phase tie and open one switch, solved in OpenDSS:

| import | layouts allowed | true lowest | blind, among the lowest five | lowest with a blind regulator |
| --- | --- | --- | --- | --- |
| Neutral taps, low ratings (349ebec) | 21 | 0.942 | 4 | 0.907 |
| Ratios, `one_way` | 19 | 0.942 | 3 | 0.907 |

## Bypasses

OpenDSS has one kind of switch, so a bypass disconnect looked like a tie, and at a substation became a breaker. Names can't be
relied on, and dropping every open switch at a source would lose real backups, as in `case533mt_hi.m`. So a bypass is known by
its shape: switchgear alone, with no line and no load, leads round it, out of a substation or through a recloser or regulator.

## Generators that draw power

Fifty more OpenDSS scripts, each with one unusual statement, were solved beside the import. Two were misread. An 800 kW motor
written as a generator with negative output was added into the total of generation that is off, so its feeder stood at 0.970 p.u.
and not 0.960. MATPOWER's dispatchable loads went the same way, and pandapower's were listed but left out. All are now loads, as
CIM's were: listing alone leaves the backup's spare capacity too high. And a source with `basekv=12` on a 12.47 kV system was
taken as nominal, 0.037 p.u. too high. It is now set against `voltagebases`, as transformers' windings were.

## A limit counts once

This and the next section replace what is said above of ratings, of the star's legs and of a busbar that doesn't sag. Testers found 46 misreads,
each in `bugs/`. They were then hunted as a kind: `tests/oracles/restorations.py` loads seeded, balanced models until a limit is near, faults
every section, and solves what the controllers leave in OpenDSS.

| import | models | restorations | past a rating or the floor | lowest | fullest | kW through ties |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0's | 900 | 3,305 | 97 | 0.858 | 122% | 2,840,274 |
| The rules below, before the last three of the next section | 900 | 3,076 | 1 | 0.898 | 92% | 2,410,766 |
| All of them, with normal loadings up to 99% in place of 90% | 450 | 1,529 | 0 | 0.913 | 96% | 1,204,974 |

So the fixes cost about 15% of the load that ties pick up, on models that are built to be tight. Some of that had been over a limit.

Every limit is now one thing: what an element has spare, given to whichever switches or sources can use it, in equal parts. Lines in a section,
a substation's switchgear, a transformer behind several sources and a split source all go that way. A limit that only load from within its own
group can reach isn't divided, which keeps `case533mt_hi.m`'s two busbars from halving a supply that no transfer can load further.

A line's current is at most the sum of its loads' kVA over the lowest voltage, whatever the losses. So kVA times the floor, times the worst
power factor that the loads can add up to, is a bound in kW. That was first used everywhere, and no restoration then passed 86% of a rating.
At a busbar the voltage is known, so breakers and sources use that, with an allowance for the lines' reactive losses that is an estimate and no
bound. A trunk's spare was also taken from every tie beyond it, which rated all of CIGRE's ties at 0: the entry already limits that direction.

## A star that errs low

A section now reads as its lowest load, not its mean. `merge/equivalent.rs` has the four conditions.

The first design had impedances alone, and was dropped on paper: a light load on a long lateral needs a large leg, which every flow through the
section would then meet. A section's own load is constant, so its drop can be a `ratio`, which cancels on the way through. But a ratio is the same
both ways, so what it takes going out it gives coming in, and the leg of each switch that can feed the section must make that up.

A star can't show two flows that share part of a line, so the feeding leg takes all that they share. This is the main cost. On 150 models the
lowest section reads 0.006 p.u. too low at the median, 0.019 at the ninth decile and 0.056 at worst. One of 750 read so low that it
was refused. Reaching the leg out to every load that the next section would otherwise stand for gained nothing at 0.005, 0.01 or 0.02 p.u., and is
kept only from 0.03, for a tie behind a regulator.

Three more things were then needed:

- **Reading low is not always safe.** A grid's floor for a section is its normal voltage, where that is lower. One section read 0.862 and was
  really above 0.905, so a tie left it at 0.898. The ties that can feed such a section now make up the gap. The raised floor of an unbalanced model
  is not made up in this way.
- **A nearly full line** passes its rating when another transfer lowers its voltage, and no switch's rating can stop that. Its section reads lower,
  so that the floor does. The first try used the line's voltage in place of the section's, and put CIGRE at 0.83.
- **A busbar's sag** went into each breaker's leg, which is exact for one transfer. Two at once left 0.859 p.u. on a weak source. Each breaker's
  ratio now also takes off what the others can pick up. That was expected to be dear, and cost 0.5% of the kW moved.

Fed from a tie, the legs can lose a little less than the branches do. In 5,000 random sections that read up to 0.0008 p.u. high.

## How it is checked

`.ci/checks/import.sh` runs the checks on seeded models, and `public-grids.sh` the last:

| models | what must hold |
| --- | --- |
| 1,000 seeded and balanced, with each section's load at one bus | States, loads and ratings match OpenDSS or pandapower, and voltages to 0.002 p.u., plus the band of any regulator. |
| 500 seeded, with shapes, profiles, stores, open poles and fault rates | Loads and `der_kw` match the extremes that OpenDSS or pandapower reaches hour by hour. Phases match OpenDSS, and fault rates its `RelCalc`. |
| 200 seeded and balanced, with merged sections, 50 of them with a nearly full capacitor's line | After a fault on each section, and after random storms, OpenDSS finds no rating passed, and no load below the floor. |
| 60 seeded, with single-phase laterals and regulators | After random storms, OpenDSS finds no phase past a rating or below the floor. See [real networks](real-networks.md). |
| Twelve public ones, with `LARKSPUR_GRIDS=folder` | They import with their published load, and their restorations hold in OpenDSS or pandapower. |
