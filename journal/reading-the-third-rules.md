# A second reading of the third rules

A model that wrote none of it read every change to the judges and to existing tests from 99f3af49 to 62508303. **Every verdict is model-labelled.**
A kinder check stands only if the promises' own words demand it. The model built nothing and ran no test suite. "Shown" means an experiment with a release build of about c8a90f71, and the rest is read.
The tables say how things stood at 62508303, before any mend.

## Kinder, and not justified

| change | why not | smallest mend |
| --- | --- | --- |
| `data_differs` covers a reason that names a tag on the feeder of an open manual switch | Shown: a trace that was edited to name three sections with no tag passes each time, and 99f3af49 calls each false | Cover it only while that latch stands |
| A section that a handle keeps dark after a refusal is `other_cause` | Holds forbids feeding it, so the argument is sound. But True answers lists no handle, and nor does the checker's page | Add it to the promise. The `normalize` issue that it ends is then decided, and not fixed |
| The replay of a shortfall puts its dark rivals last | "With that much more room it would come back" now passes where a rival would take that room | Do so only for a shortfall with no figure |
| The replay tries other switches in place of a weak tie | "Close another switch that can" names no order | Name the switch |
| A `normalize`'s reason is borne out on a dark section | Its remedy need not end the refusal, and no test keeps this | A test in both directions |
| A tag is inherited at a first start, however late | After the bypass's 10 s it still excuses Restore | Count a late one as needless |
| `unreachable` holds wherever a ledger may book a worst case | Any restart beside a silence will do, however small that case. Deadlines still break | Demand the silent switch's name |
| A lockout is not blamed while a stop may block reclosing | Once a stop's holder has been in doubt, it counts even after its lift, under any later automation off | Forget it when the latch goes |
| A test of presumed holds skips its first sentence | Shown: no sentence is left, so it asserts nothing. None matched at 99f3af49 either | Assert that one is left |

**One hole is older.** The checker never reads which controller an `unreachable` names, though the promises demand the name.
Shown: a trace that was edited to blame a running controller passes at both commits. A silence can now be presumed too, and the replay pardons that with the wrong name as well.

## The other changes

| change | verdict | reason |
| --- | --- | --- |
| Relieve binds for amperes and kVA | Stricter | Its margins of 1 A and 1% are not in the promises |
| A self-hung tag is accounted for at its own switch | Stricter on Restore, kinder on the reason | The tag really hangs. A recloser may start with a copy of a member's |
| 19 lines of `expected.txt` and four costs go. Two swarms and 60 unbalanced models are added | Stricter | The landing that searches are compared with now has those costs |
| A holder's stop binds until its own lift, and may forbid a reclose | Stricter | A lift that finds only others' stops may be refused. The promises don't speak of stops yet |
| The lab's relay marks a loss in its log | As strict | The real drivers do too |
| The excuse for a takeover outlasts a third fault, or an opening | Kinder, demanded | The † gives it for twice `stamp_ms`, and the tests pin that millisecond |
| A path through a named suspect is not clear | Kinder, demanded | The other obstacle does keep the section dark. Restore is unchanged |
| A hold between a transfer's switches, or a handle beside an island, is a ground | Kinder, demanded | That close would break Holds |
| A `release` that would close counts its travel | Kinder, demanded | `busy` says "its own travel" |
| A `release` beside its own dead sensor is in doubt | Kinder in class only | It still breaks Operator |
| A blink keeps a cause that was cut off 2 s before its command | Kinder, argued | Word of that need not have come |
| A hold's latch is cause to lock out | Kinder, for the harness alone | The plant obeys the latch. Nothing now bounds how long it may outlast its hold |
| A tag's latch, or its holder's name, may be lost with a store | Kinder, argued | The tag still binds. That a lost name's claim goes with the latch has no test in the other direction |
| A false answer round a bypass must show on the real switches. An earlier reason falls in the bypass's 10 s | Kinder, argued | A merged grid can't tell those moves. The second has no test in the other direction |
| The replay takes a sentence's prior steps, lifts a tag on every part, and allows 500 ms for an answer | As strict | Its control does the same |
| The replay of a shortfall leaves out trouble that nothing had met, and lifts kVA and amperes | Kinder, argued | That trouble is not what kept the section dark |
| Three regressions are no longer held to every deadline, and a cost allows 25 more dark runs of `faults` in 1,000 | Kinder | Dark load ranks above a wrong move. The cost also allows missed Locates, and was not measured on storms |
| A relay's restart holds its open tie, a case of a one-phase capacitor goes, and an equal exit with no sensor is a doubt | Changed with the product | Each now expects the safer action |
| A blind opening's doubt is sought only after the order. The gateway's tests count the points of stops | Changed with the product | That doubt is true before the patrol |
| The import's oracle accepts a "collapses" refusal of its new balanced models | Kinder only on new seeds | It is a known issue. CI doesn't play those seeds |

## Rows of the gate

| row | claimed | verdict |
| --- | --- | --- |
| A takeover in an island is hidden by the stamps | Way 4 | **Left.** The safer action is taken and told, and its dark load is filed |
| An overflow hides a handle that was raised again | Way 4 | **Left.** Each restart of a relay now holds its open tie, and no known issue has that cost |
| A tie is closed and opened by hand beside its dead controller | Way 4 | **Left only with a sound sensor.** If the key's holder has a failed one, even a reported one, it takes the less safe action. Holds allows no such condition |
| A slow breaker's blink ends in a hold | Way 4 | **Nearly.** The hold is safer. But the refusal says only "BB is held open", with no doubt, and omits opening the tie first. Only the fleet's view says that the cause is unknown |
| No relief if the tie's controller dies | Way 4 | **Not left.** Opening the backup's own switch ends the overload in both worlds, and the product lets it last. Relieve would support a decision |
| A jammed tie lengthens the blink | Way 2 | **Not left.** No answer was false, and the rate is much the same: 1 of 10, and now 8 of 120. Its cause, a stale excess, is a limit of ours |
| Every voltage sensor of a switch dies at a takeover | Perhaps way 5 | **Not left.** See below |

### A bolted fault hides its own takeover

The decision on a fault that no sensor could see is about a current that left no record, where the only safer action is never to close.
Here the entry's relay logs the current, a safer action exists, and "always" holds however many sensors fail. Nor is it a coincidence: a bolted fault takes the voltage beyond it as it strikes.

We mimicked that on the grid of `a-takeover-in-an-island-is-hidden-by-the-stamps`, with no solar. a4 faults, and then a2. Both sensors of W3, W4 and P show nothing for 300 ms from the second strike.
That assumes that the first fault left them some voltage.

| `stamp_ms` | strike before the trip | seeds of 10 that close onto a2, beyond the † | with the voltage kept |
| --- | --- | --- | --- |
| 35 | 75 ms | 8 | 0 |
| 15 | 75, 55 and 35 ms | 3, 5 and 9 | 0 |
| 4 | 75, 55, 35 and 25 ms | 0, 0, 0 and 9 | 0 |

It is now [a known issue](../known-issues/core/a-bolted-nearer-fault-hides-its-own-takeover/about.txt). A test of two worlds still accepts that close, but until a decision does, it is a wrong move.

## After this reading

Another reader agreed to the first and the last of these.

- `slow_lines.rs` missed its deadline on one seed of 200, as about one run in 3,000 does before and after these rules. A rewrite that gave a restart more time caught 126 of 200 planted misses, against 181, so it was taken out. The test keeps its rule, and lists that seed as a known miss.
- The known issue of a lost store's tag that outlasts a crew's is deleted. The checker now excuses that line, as the contract does until an operator has set the latches again.
- `bench storms` plays the remedies of presumed reasons, where those are all that a storm broke.
