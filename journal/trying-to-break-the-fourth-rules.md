# Trying to break the fourth rules

A tester who wrote none of them had half an hour against the new rules for [islands](what-locates-a-fault.md#winning-the-islands-back), [takeovers](held-line.md#a-takeover), [relief](lateness-and-silence.md) and [stops](holders-of-tags.md#a-stop-with-no-witness). The tester is a model, and every label here is model-labelled.

**The first three gave no new wrong move. The stop of unknown holders can end advise only.**

## The judges

Each change to a judge from 6dc58f59 to 25e2d960 was read against the promises. Only the first was also tested.

| change | reading |
| --- | --- |
| A silence may fall back to `busy` once its controller is in touch | Too kind. The return of a second cause's controller excused a fall back from the first. Now only the first counts. |
| A blink's cut is no break of Ride-through | Sound. It is Relieve. |
| A breaker with no witness may block reclosing, and only advise | No safe protocol could do better, but the promises gave a lost store only its two sections. A neighbour that has ever restarted counts as no witness, which is kinder than it need be. |
| A presumed reason is tried again without the last 2 s | Accepted, since the same sentence must be said and its remedy must pass. It keeps any standing loss of a source on for good, not only one that is about to end. |
| A real run's presumed reason is tried in `sim` | Accepted as a sample. The sentence may be said at any time of that run. |
| The history's and the bench's rules for a `release`, and their smaller mends | Sound. The bench doesn't ask that the hold still stood, as the history does. |
| An order that crosses a stop; a release's close; a pulled handle as a remedy | Sound. |
| A `normalize` may name a held backup | A little kind. It is not asked whether that backup has the room, or whether lifting its hold would end the refusal. |

## The stories

They ran in `sim`, with no driver and behind the ordinary relay. Each that broke an "always" promise or Relieve was played again on the build from before these rules. No datagram was lost at random, and nothing ran on real processes.

| stories | runs | what broke, apart from deadlines and refusals |
| --- | --- | --- |
| Two or three faults in a shot, in an island, with reclosers and `flag_ms` | 1,500 | Nothing. 99f3af49 closes onto a fault in 17 of the first 150. |
| The same, with failing sensors | 1,500 | One close onto a fault, as before. It is [the open bug](../known-issues/core/a-bolted-nearer-fault-hides-its-own-takeover/about.txt) of sensors that die at a takeover. |
| The same, with stamps that err by 11 to 50 ms | 1,000 | Nothing |
| A nearer fault in a dead time, with sensors that blink | 2,000 | Nothing, but nor does 99f3af49 close onto one in the first 150. |
| A hold above a section that changes feeders, and a switch that opens below it | 2,000 | Nothing |
| Overloads with two ties, capacitors, jams, and a fault, hold or kill in the blink | 1,000 | True answers twice, where [relief follows a refused close](../known-issues/harness/relief-after-a-refused-close-breaks-true-answers/about.txt). Relieve twice, by under half a second: [a second rise](../known-issues/restoration/a-second-rise-delays-the-blink/about.txt), and [a jammed tie with a rival](../known-issues/restoration/a-blink-with-a-jammed-tie-and-a-rival-is-late/about.txt). All four break before these rules too. |
| Stops through lost stores and restarts | 1,200 | Holds twice, and new: [advise only is lost](../known-issues/orders/a-stop-of-unknown-holders-ends-advise-only/about.txt). Versions once, with no `store_count`, which is known. No stop was lost. |

Locate, Restore and Refuse broke in many of the runs with several faults, and Operator in 143 of the takeovers. Those were not traced or compared. Nor were needless stops counted, beyond the 81 runs with stops that broke Restore.
