# Switching and restarts on deep feeders

Storms on deep feeders broke Operator some 40 times each, and left healthy line to an operator for good. 0.7.0 did neither. The project's swarms had not noticed, since their paths are short and their orders far apart.
Most cases came from the rules that 0.8.0 added for [held line](held-line.md), under which a switch whose supply comes back without leave is left to an operator.

## Eight rules

Counts are failing runs in `sim`.

| commit | rule | its case |
| --- | --- | --- |
| 88727e03 | A join dates a bar only once the switch opens again | [Closes in a row](bugs/permits-and-holds/closes-in-a-row-are-refused-or-never-answered.md): 51 of 100 to 35 |
| dc855823 | A call needs no answer from beyond line that stayed live | Then 8 |
| 5fe9a15b | A barred ask is relayed while the close above travels | Then 1 |
| 6669435e | A closed switch that had leave in hand vouches for that outage | [A cut without leave](bugs/permits-and-holds/a-cut-that-opens-before-its-leave-is-dark-for-good.md): 20 of 20 to 0, and 13 of 60 to 0 |
| 9ced3762 | A restoration goes before a join that would bar it | [Closes in the dark](bugs/switching/closes-in-the-dark-keep-their-feeder-from-being-restored.md): 4 of 10 to 0 |
| 00b64eff | Word of voltage counts from both sides of a closed switch | [A passing fault](bugs/fault-records/a-passing-fault-is-isolated-after-a-reclose-that-held.md): 20 of 20 to 0 |
| 04da426f | No quiet from before a current disproves it | [A dip](bugs/fault-records/a-dip-in-a-short-dead-time-closes-a-breaker-onto-its-fault.md): 4 of 15 moments to 0 |
| 74bab635 | A new boundary begins a dark section's tally afresh | [A bypass](bugs/changes-of-grid/repaired-line-stays-dark-for-good-after-a-bypass.md): 10 of 10 to 0 |

They cost no time that we could measure. These are four fresh storms a row behind the ordinary relay, from seed 69100000, with one program and the first seven rules switched off and on. ± is one standard error of a paired difference.

| row | on time, points | median, ms |
| --- | --- | --- |
| `whole` | +0.5 ±0.8 | −28 ±38 |
| `gusts` | The same | The same |
| `mixed` | −0.1 ±0.1 | −25 ±25 |

## What we got wrong

- **We took the gap in dc855823 to be too narrow to meet.** 2,000 stories of nested holds had not found it, since their grid had no loop. The first story with one [broke Holds](bugs/permits-and-holds/a-call-stops-at-line-that-never-fed-it.md).
  To stop a call only where the grid has no other way in would have been simpler, but nearly every trunk has a tie. The keys give the same proof for the layout of the day. Of 100 stories of closes in a row, 3 fail with that proof and 2 without it.
- **The old swarms can't judge these rules.** Of 7,150 runs, 288 failed before them and 285 after. So there is now a profile, `deep-line`. In it a bridge that needs no leave breaks Holds in 101 runs of 600.
  Its first 2,900 seeds also found [a break of Holds in 0.8.0](bugs/permits-and-holds/a-call-ends-at-a-switch-that-is-left-to-an-operator.md). After that fix, 1,500 fresh ones broke no "always" promise.
- The wait of a close for a reading that covers the end of a bar, in 6669435e, matters in only 1 of 300 stories beside the bridge. No test rests on it.

## What is left

| kind | cause | what would end it |
| --- | --- | --- |
| A restart at the fault, on a feeder with any generation: 19 of 60 stories still fail | An island can hide a second outage, so nothing bridges there, and no call stops early | A proof that the voltage was supply |
| Closes in a row behind the relay: about 3 stories in 50 | A close is refused for a hold that may be newer, or in doubt. Not traced | |
| A fault on a backup, just after its tie's trip | Any section between may hide a fault that drew current for a few ms. With one there, 0.7.0 closes onto it in 18 of 20 runs | Only a change to the promises, we think |
| Opens one after another, behind the relay | Their notices overlap, though their travels don't | No notice for an operator's open ends it, but is less safe |
| A restart on the backup: 1.7 to 1.9 s, against 1.0 s in 0.7.0 | Escrow is gone, and a hail needs every controller on the way | Quicker restarts |
