# Real networks: amperes in the controllers, and phases in the import

## The problem

On the public models, release 0.7.0 restored 88.8% of the load beyond a fault that can safely come back, and 6.8% on IEEE 9500, where five of seven ties imported at 0 kW.
Our own `study` said 99%, since it measured against what the grid file allowed. The goals were 95% pooled and 85% on IEEE 9500, with no unsafe layout. **Both shares are missed**, and the last section says what bounds them.

## The yardstick

For a fault on each section, a search tried the radial layouts that move no live load, and OpenDSS or pandapower solved the best on the original model. `crates/import/tests/public/safety.py` has the limits.
The share leaves out load that returns through its own breaker. The search is a heuristic, so true shares may be lower. It takes about ten minutes of processor time on IEEE 9500 alone, and its results don't depend on our figures.
So CI keeps only its totals, and the search is in commit 125a95cc. CI solves the layout that each fault ends in, and random storms of up to six faults, refilled in a random order to the grid's limits.

The [manual](../docs/plan.md#what-the-caution-costs) has today's shares. Release 0.7.0 had the same on the five MATPOWER cases and on SimBench rural, 0% on IEEE 123, 90.7% on Oberrhein and 90.3% on SimBench urban.

## Where 0.7.0 lost it

The import's assumptions were lifted in turn, so the split depends on the order.

| cause | kW, and where |
| --- | --- |
| Amperes became kW at 0.9 p.u. | 107,000: urban and Oberrhein |
| One rating covered load, export and all leading kvar | 41,200: mostly IEEE 9500 |
| Unrated breakers got 1.5 times their flow | 24,800: case16ci and case136ma |
| The substation's capacity, as inferred from refusals | 22,900: Oberrhein |
| The margin on a balanced voltage | 20,200: IEEE 9500 and 123 |
| The planner, with losses bounded at the floor | 3,900: Oberrhein and case33bw |
| The busbar's sag, and merged sections | 3,400: IEEE 9500 and rural |
| Regulators | 900: IEEE 9500 |

## What each change gained

Gains are cumulative. The first four are patches to the import alone.

| change | effect |
| --- | --- |
| 1. Count only the kvar within a rating's reach, in each direction | IEEE 9500: 6.8% to 28.2%. A line of 4,860 kVA had been worth 489 kW. |
| 2. Convert amperes at the lowest voltage that a line can be full at | Urban: 90.3% to 96.4%. Oberrhein: 90.8% to 93.6%. **Commit 39509df3, taken out by f850c1ca.** |
| 3. Don't hold a feeder's voltage for a line that export overloads at any voltage | IEEE 9500: 57.6%, with 4 of 578 storms unsafe. |
| 4. Keep half the margin for single-phase load in a section that reads low | IEEE 9500: 43.1%. The whole margin gave 34.0%. **Commit 487e9c96, taken out by 37eba4e7.** |
| 5. `rating_amps` and `export_kw` in place of 2, on line switches | Oberrhein: 94.4%. Urban fell to 94.5%, since its breakers were then the limit. |
| 6. The same on breakers | Urban: 97.1%. |
| 7. Solve each phase at peak, in place of 4 and of the margin | IEEE 9500: 55.3%. |
| 8. Solve export and capacitors too, and start from each line's normal rating | IEEE 9500: 69.8%, but 32 of 211 layouts added 3% to a line that export already overloads. |
| 9. Hold such a line to its normal current, phase by phase | 51.8%, and none of 200 unsafe. |
| 10. Blame no transfer for what its faults do, allow that line 1%, and let a tie become one-way | 54.8%. |
| 11. Count what a tie does round a fault on its own feeder | 63.5%. Such a tie had seemed worthless, and so was the cheapest to tighten. |
| 12. Keep each unit's phases, and try all seven mixes of load, generation and capacitors | 63.8%, at three times the processor time. |
| 13. Let a transfer use the search's slack, if it changes a phase by no more than that | 68.6%. Two faults had taken a spur to 99.0% of its rating, and a transfer of 76 kW then cost a tie one direction. |
| 14. Solve what a machine absorbs to hold its voltage, in place of its whole limit | 77.5%. Its steam plant had absorbed 1,080 kvar at 0.92 p.u., which it can't. |
| 15. Check the ceiling with the busbar at its highest | 77.5%. Under export too it gave 59.4%, so there we rely on generation's own trip. |
| 16. Credit a source with the least charging that its load can come with | Oberrhein: 180 kW more capacity, and 95.2%. |

The ceiling of 1.1 p.u. cost nothing: at step 8 the share was 69.4% without it. Differences of a few points between steps 8 to 11 are partly the search's luck.

## Amperes

A need already says "fed at this voltage or more, I draw at most this". A rating in amperes is then one more floor, since a load keeps within a current wherever the voltage is high enough.
So a need has no new field, and a datagram no new byte. Two flags say why the voltage is wanted, so that the refusal is `no_capacity` and not `low_voltage`.
A rating in kVA is checked at its switch. Where only a normal part's bound on losses passes it, the breaker refuses any transfer to that feeder.

The slice's old flag for a guessed rating became an enum whose first two cases have the flag's bytes. Old slices open as they are, and a grid with none of the new fields gives the same slices.

Change 2 did nearly as well without touching the controllers. It lost since its figures held only for the loads and ratings that it had seen, so each edit needed a new import or an option.
Controllers measure only kW, so relief still goes by `rating_kw`. The import sets that to what the line carries at its normal voltage and power factor.

## Phases

Change 4 was tuned on one model. We wrote seeded models with single-phase laterals, loads between phases, and regulators (`oracles/unbalanced.py`), and had OpenDSS judge their storms.

| import | models | layouts | unsafe | worst | kW won back |
| --- | --- | --- | --- | --- | --- |
| Changes 1 to 4 | 0 to 39 | 459 | 10 | A line at 137%, a transformer at 123%, 0.898 p.u. | 201,466 |
| Change 7 | 0 to 39 | 461 | 6 | The transformer, which the flow had left out | 201,441 |
| Change 9, with each phase of the station | 0 to 199 | 2,378 | 1 | 1.106 p.u., behind a three-phase regulator that sensed its lowest phase | 1,092,350 |
| All changes, on models that no step had seen | 1000 to 1059 | 699 | 0 | | 346,340 |

So the margin was wrong in kind: it did nothing for the current in one phase. It is deleted. Formats whose matrices we don't read are searched with an assumed way back, and no other program has checked those on seeded models.
At first their ratings too started from the normal voltage and power factor, with no amperes to guard them. `oracles/compare.py` then found 193 pandapower models, each with an asymmetric load, rated above what a breaker's line carries with the model's mix of loads.
Load that rose could have passed the line's limit with no relief. So those formats start from the worst voltage and power factor again, and the search only lowers that. An unbalanced OpenDSS model still starts from the normal figures, and the search tries no load above its peak.

We considered three phases in each need, and did not build it. A grant must hold while other granted load is not yet connected, so a need can take no credit for the way that load on one phase raises another.
By a rough calculation, for three equal laterals on ordinary overhead line, that bound is about twice the true fall, which is the margin that we already had.

Instead the import searches, and writes what it finds in figures that the controllers already keep. **It is no bound.** Its evidence is the table above, and the storms on IEEE 9500.
The ceiling on voltage is part of that search. A ceiling in the controllers would need a new field in each need, and would restore nothing.

A second trial had 300 seeded models with capacitors, cables, generation and poor power factors, and OpenDSS judged the 1,129 layouts in which `study` closed a tie. None fell below the floor.
Three passed a rating, by up to 8%, and three on unbalanced models passed 1.1 p.u. All six came from single-phase units, which the search then took for balanced.
Three more passed 1.1 p.u. on balanced models, which then had no ceiling. The worst was 1.136 p.u. Those with capacitors now get the search for the ceiling alone.
Seeds from 3000 are such models. OpenDSS or the import failed on 9 of the first 60 before. Now none of their 610 layouts is unsafe, and CI plays them.

### Units on one phase

Only loads kept their phases, and only load made a model unbalanced. A generator of 1,500 kW on one phase then took a backup's line to 171%.
Now everything that draws or gives has its phases: generators, stores, capacitors, reactors and a line's charging. Any of them starts the search.
Every mix of the extremes is tried, since what loads one phase raises or lowers the next.
On seeds 2000 to 2059, which have such units, OpenDSS found 32 of 814 layouts unsafe before, and 5 with the phases kept.
We guessed that those five needed more hours, and were wrong: the busbar was solved at its lowest in every hour. With change 15 none of 794 is unsafe, and none of 1,224 on seeds 2060 to 2159, which no step had seen.

## Shortfalls that were not borne out

| what was told | cause | what we did |
| --- | --- | --- |
| Room is "booked for other switches", just after load was given up | The breaker's measure of load above its plan outlasts that load by 2 s. Any offer below the view's room was put down to bookings. | Beside load above its plan, the refusal names the supply and claims no booking. |
| `no_capacity` against `rating_kva`, as if it were seen | Only impedances made a shortfall presumed. | So does a capacitor beside a rating in kVA or amperes. The load stays dark. |
| A presumed low voltage | It was true. The replay with no impedances met a hidden fault, and then let a larger rival take the room. | The replay leaves out trouble that nothing had met, and serves the other dark sections last. |
| A `close` is "33 kW short", and needs 35 kW | Beside load above its plan, the margin is a twentieth of the rating, and so grows with it. | Such a refusal has no figure. |
| Low voltage on case533, once, on real processes | Not shown again: 40 storms with shifted events, half with 150 short freezes, told no low voltage. On a small grid, restarts beside a dead controller book a worst case that stops the good tie, and a weak tie's shortfall is told. That was 5 of 200 aimed stories. | It is presumed, and borne out. With no weak tie the silence is named, which the checker wrongly called false. The load stays dark. |

## On bench relays

IEEE 9500 heals through its ties on real controllers and drivers, over DNP3, behind relays whose elements are 35 ms late. With 26 controllers, all nine faults that close a tie healed in 2.7 to 2.8 s,
with no wrong verdict and no unsafe move, and each was repaired and put back to normal:

```sh
python crates/driver/tests/bench/imported.py target/release/larkspur dnp3 ieee9500/Master-unbal-initial-config.dss \
  --controllers 'A8645*,V7173*,A333*,TSW320328*,TSW803273*,TSW568613*,LN0653457*,HVMV69S2B2*,HVMV69S3B2*,LN0077781*,LN4641075*,LN4651075*,LN5472335*,LN4586093*,LN0170302*,LN0141147*,LN3693186*,A8869*,V7041*,L5437*,V9111*,LN0895780*,LN0742811*,LN0863704*,LN5001CHP*' \
  --faults e203026,N1140519,D6108141-1_INT,m1047300,D5472350-1_INT,D6138608-3_INT,D6170302-1_INT,D6077791-3_INT,D5860423-3_INT
```

We tried all 88 switches three times, on four cores, with one process playing every relay. On a quiet machine three faults healed in 2.8 to 2.9 s, one of them through three ties.
That run then stopped, since the script expected all the line back before `normalize`, and some had no room until then.
On a busy machine both runs failed at the first fault: the controllers also opened the switches of healthy sections on its path, and left some dark. In one the drivers lost the relays, which had stopped answering.
The other logged no such loss.

**Those sections were suspects, and the bench's relays were out of their map's `stamp_ms`.** A third busy run made the same 14 moves, and named three suspects and no faulted section.
One process plays all the relays, so its 35 ms timers fired after 59 ms, where the map allows 48. A pickup that ends that long before the voltage does is what a nearer fault would show.
We then made one relay's voltage element late on a line of four sections, with a fault on the third:

| what was late | result |
| --- | --- |
| The element, by 45 ms | The fault is located, and the rest heals. |
| The element, by 52 to 90 ms | The healthy section above is a suspect, and is isolated. |
| The element, by 105 or 150 ms, which is over twice `stamp_ms` | That section is called faulted, which is wrong. |
| The relays' process, stopped for 70 to 1,500 ms at the trip | No wrong verdict, and at worst suspects. From 120 ms the breaker is held too. |
| Drivers, or drivers and controllers, stopped for 0.3 to 3 s over the fault | The fault is located, and the rest heals. |

No run closed onto the fault. Most settings were played once, and `test_late_elements.py` keeps a stamp that is 60 ms late. So `imported.py` needs a quiet machine for a large model, and a real relay's stamps must be [proved](../docs/relays.md#proving-a-relay).

## A manual switch that is off the way

The `bypass` swarm broke Capacity by 0.1 kW, once in 20,000 runs. A bypassed switch was within 1% of its rating, and a transfer elsewhere on its feeder lowered the voltage, which raised its losses.
A controller guards against that by asking for a higher voltage, and a manual switch has none. So its merged section now gets that voltage as its own floor.

## Wrong guesses

- We expected the lack of credit for capacitors to bound IEEE 9500. With them all off, a shorter search found 63,133 kW safe, which is more than with them on.
- Making every regulator reversible took change 3 from 57.6% to 38.2%. Ignoring generation took it only to 60.7%, and a floor of 0.9 p.u. to 59.6%.
- Counting on generation to stay off for its first 300 s would break Capacity, since it returns by itself while relief needs a live controller.

## What bounds the rest

**Oberrhein's substation.** Its transformer holds 23,880 kW at 98.8% in the best layout, and is at 101.9% with the same load if the cables' charging is left out. The import can credit only the shortest cables that could carry the load, and rates it at 23,537 kW.
The controllers' bound on losses then leaves up to 13,000 kW dark that this figure allows, summed over the faults. The pooled goal lacks 3,900 kW, and 20 kW more capacity there would restore 8,900.
A breaker knows its bus's voltage, and could scale its feeder's bound on losses by the voltage that the feeder asks for over that. It changes the interlock, and was not tried.

**Pooled.** The breakers of case16ci and case136ma have no rating, and the yardstick takes them to have no limit. The import guesses 1.5 times their flow, which costs 24,800 kW, or 1.2 points.
A higher guess would meet the goal, and would be a claim about lines that nobody has rated. `study` now names those guesses.

**IEEE 9500.** Each of these was lifted in turn from 77.5%. None is kept.

| lifted | share |
| --- | --- |
| The second breaker's guessed rating, raised to 9,500 kW | 79.5% |
| The ceiling under export | 79.0% |
| Transfers on feeders with more than one fault | 77.8% |
| Capacitors off at peak | 70.9%, since the normal layout is then the stricter measure |
| The last three together | 80.5% |
| `--reverse` for every regulator | 77.5%, since too little load lies beside them to turn them round |

So the search's caution explains about three points. Several of the best layouts feed a regulator backwards, and we did not measure their part.
The rest is likely the figures themselves: one floor for a section and one rating for a switch must refuse every layout that fails on a phase, and refuse sound ones with them.

## The load of the day

This was only estimated, with changes 1 to 3, and is not built. We studied loads of 60%, 80% and 100%, and interpolated over SimBench's year, scaled so that each load peaks at its saved figure. A transfer had to hold for eight hours, and Oberrhein borrowed the urban profiles.

| more load restored, when planning for | urban | rural | Oberrhein |
| --- | --- | --- | --- |
| The season's peak, plus 10% | 7% | 1% | 7% |
| The month's peak, plus 10% | 10% | 1% | 10% |
| The season and hour, plus 10% | 10% | 1% | 9% |
| The last 14 days' peak, plus 20% | 9% | 1% | 9% |

Perfect foresight gave urban 21%, and fitting to the same year flatters the tables. SimBench's real yearly peaks are only about half its saved loads, and at 60% urban restored 22% more. So metered peaks would gain more than any of these.
