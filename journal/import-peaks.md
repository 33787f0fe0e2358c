# What can raise a load or open a path

## The problem

Testers gave the import nine small models that it misread with no word. In four a load was too low: a shape that peaks at 2.5,
a meter that exports more than it draws, and two batteries. A tie then put 148 A on a line rated 140 A. In two an open pole was
taken as closed.

[The rule of listing what isn't understood](import.md#listing-what-isnt-understood) should have caught them. It didn't, because
each of these was on a list of what is *harmless*: `daily`, `yearly`, `loadshape`, `storagecontroller`, `faultrate`, and every
field of an inverter. They were harmless to one snapshot, and the seeded checks solved one snapshot, so the lists and the checks
shared the mistake. `load_kw` is a peak.

## The rule

Each reader lists the amounts that a thing can draw, and `demand.rs` alone chooses: the most kW, the most lagging kvar, and the
most given, which is `der_kw`. Poles have the like rule: each cause gives a set of open poles, and a set that isn't the whole line
stays open when the line closes. A shape whose numbers can't be read is refused, because its peak could be anything.

`tests/oracles/extremes.py` runs seeded models through every hour in OpenDSS and pandapower, and compares the extremes.
Of 500, 0.5.0 has a wrong load in 371 and wrong phases in 311. None differs now.

| choice | taken | the other way, and why not |
| --- | --- | --- |
| Shapes | Read them, and take each load's own peak | Listing them leaves the tie overloaded by default. A feeder's coincident peak is lower, but a tie feeds any few sections, whose peak is not the feeder's. Neither was built. |
| Stores | A load if anything in the model can charge it, and otherwise listed by name | Counting every store at its rating is safer, but gives a grid that disagrees with every solution of its model, and the user can't take it back. Not built. |
| Who reads a shape | Our own reader, which keeps four numbers | The library keeps only the point of largest size, which is the export in the net-metered case. |
| A line with no fault rate | Counts for nothing | `RelCalc` gives it 0.1 faults for each unit of length, so 2,000 m have 40 lasting faults a year. |

## What OpenDSS does, against our guesses

Its help text was read first, and each of these was then found by running it.

- A fuse's `state=open` opens only the first pole. `action=open` opens all.
- `daily` also sets `yearly`, so `daily=none` doesn't take the shape off.
- An exempt load is multiplied by `loadmult` in a yearly run, against its help text.
- A shape in kW ignores `loadmult` and growth, except in the snapshot. `action=normalize` turns `useactual` off.
- A source's shape takes the place of its `pu`. It was on the harmless list too.
- A store's clock starts a charge at 2 a.m. only once a trigger is set. A controller may use the full rating, whatever `%charge` says.
- `RelCalc` ignores a line code's `faultrate`, and takes none of a transformer's faults as lasting unless told.

Two guesses about generation were wrong. A solar plant was scaled by the peak of its shape, and OpenDSS stops it at `Pmpp`. And a
generator's `kw` was taken as the most that it gives, but IEEE 9500 runs six of them at 0, so its `kVA` counts.

A spreadsheet's ways of saving a shape found two silent misreads in the new reader: an empty file read as no shape, and
semicolons with decimal commas lost each fraction. Both are now refused.

## A switch with no impedance

The library refuses a line whose matrix has no inverse. The first fix passed over that error where the line was ideal. Its case and
its test passed, since they looked only at that switch and the load. The report showed the harm: after the error the library gives no
line at all, so the whole model had no impedance, and no voltage limit. A resistance of 0 now becomes 10⁻¹² Ω before the library sees it,
and the test looks at another line too.

## On the public models

No load, rating or impedance changed in any of the 14 files, so the kW restored are the same in each. Six gained `der_kw`, IEEE 9500 lost the two
customers that were batteries, and CIGRE's overloaded source is marked as assumed. None has a shape that peaks above 1, so they
could not have shown these bugs. The largest, IEEE 9500, imports in 0.3 to 0.4 s and 95 MB, as before.

## A capacitor at a better voltage

A bank's current rises with voltage. A line that it filled to 95% at 0.936 p.u. went to 106% when a tie brought 1.041. A grid
has no highest voltage, and adding one would change the slices and the planner for a rare case. Naming the line in the report
would leave the overload. So `merge/banks.rs` finds each line that its own banks overload at 1.05 p.u., and keeps ties from feeding its
section: `one_way` if the tie ends there, and otherwise a rating just below the load on the way.

`restorations.py` now also draws models with a line that a bank fills to 97%, at the lowest bus. On 200 of them:

| import | restorations | past a rating | fullest | kW through ties |
| --- | --- | --- | --- | --- |
| 0.5.0 | 646 | 31 | 103.4% | 526,015 |
| With the rule | 563 | 0 | 99.3% | 384,513 |

So a model that has such a line loses 27% of what its ties pick up, until the line is uprated. The public models have none.

It can't stop the line's own feeder from rising when load drops off, and it takes the load beyond the line at its peak.

## Left open: sections that read too low

Three known issues leave load dark, or refuse a sound model, because a merged section reads below its real voltage. All err on the safe side,
and no fix was tried. Taking out the second charge for a compensator's lift would be unsafe: a grid's floor for a section is its normal *reading*, so
whatever lowers that reading lowers the floor, and only the ties can make it up. A floor of its own for each section would end that. Slices already
carry one, but the planner and the checker would have to let the normal layout stand below it.

## What a second reader's models found

Of 56 small OpenDSS scripts and 21 pandapower nets, written as utilities write them and solved hour by hour, most matched. The misses were in how Python saves a controller's lists.
A `range` is saved as its text and a series under `data`, and either was read as no rows, so 1,400 kW came in as 300. With a scale for each row, all got the last one.
Those are now read, and whatever else can't be matched to its rows is refused. Two misses stay: a growth shape is listed and not read, and a store's idling draw, 1% of its rating by default, is not counted.
