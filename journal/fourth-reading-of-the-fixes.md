# A fourth reading of the tests that changed with the fixes

A reader who wrote none of them asked of each change to a test or judge, from 857342af to 92fbf8d3, whether it is as strict as before.
Each doctored trace was judged by the new checker and by that of 857342af. The verdicts are of that day, and some objections may have been met since.

The grid is `bench` in `crates/check/tests/promises/script.rs`: BN is the breaker, N1 and N2 follow it, and T is the tie. The X numbers are those of
[the entry on the judges' excuses](bugs/lab-and-checks/the-judges-gave-excuses-that-the-promises-do-not.md).

## Weaker

| change | why | mend |
| --- | --- | --- |
| X9, a parting under current on the bench | A stall no longer excuses it, but a bypassed controller now does, for the whole bypass. The rule reads `troubles` directly, where `is_troubled` left out a settled bypass. Switchgear is owed on the real switches throughout. By reading. | Leave out `settled_bypass` again. |
| X6, a latch is a lockout | The controller sets the latch, so it can earn its own excuse. With no tag asked for, BN latches one for 10 ms in its dead time, and N1 opens. That passes, and the old checker breaks Ride-through. | Ask for `may_be_tagged` too, unless the latch stood at the trip. |
| X15, a refusal that blames the disk | It goes by the sentence alone, and now takes a slow disk too. An `open` that is refused as `no_capacity`, `held_open` or `unsafe` passes if it says "can't be written", even where a sync only takes 500 ms. The old checker breaks each. | Ask for a full disk, and for `switch_failed` or `unreachable`. Let a slow disk excuse only an order that has run out of time. |
| `automation on` is `unreachable` beside a restarted tie | Any restart in the run counts, and any member beyond the tie. T restarts at 0.1 s, a spur's controller on its far side dies at 14 s, and a refusal at 15 s passes. The old checker breaks it, and the controllers serve such an order in 0.15 s. | Ask that the tie has had no 2 s in touch with that side's feeding switch since its last start. |
| An unfit relay is a ground for refusing `automation on` | The ground is real, but its sentence need only say "automation". "Automation was turned off at N2" passes, though nobody turned it off. The old checker breaks it. It is slight. | Give it a kind of its own, with the word "fit". |
| X17, an `open` passes a tag or a mode | The manual lets it pass an order that waits for other controllers. The audit doesn't ask what the order waited for, or whether it was ever answered, and CI's real run forgives lateness. No doctored record came with it. By reading. | Ask that the passed order was answered, and add that record. |

## Claims that go further than the code

These excuses are no wider than before.

| claim | what is so | mend |
| --- | --- | --- |
| X24 is kept for Agree, since the safer action is to say "unknown" | The worlds are real, and the controllers do say it. But a neighbour that shows the old position for 19 s is excused too. | Excuse only "unknown". |
| X24's other remains are all listed | An order's own disk still excuses it altogether. An `open` that is never answered passes, with a full disk or a sync of 500 ms. The controllers answer both within 1 s. docs/developers/checker.md gives this excuse with no †. | Owe an answer in 5 s, if only "outcome unknown". |
| X19 has two worlds | They don't cover its witnesses. A pause of 10 ms, 9 s before the store is lost, still lets the new store hang a tag that nobody asked for. Without the pause that breaks Restore. | List it as laxer, or ask only for 2 s in touch since the last absence. |
| X25 has two worlds | They cover the line beyond the bypassed switch. The excuse covers every deadline in its domain, the next feeder's too. By reading. | List it as laxer. |
| X14 is the promises' own | That is true of the checker. The bench audit pardons Own switch after a stall of 250 ms, and doesn't exit 2 for it. By reading. | Exit 2 where a stall has excused anything. |

## As strict

| change | why |
| --- | --- |
| A hold that returns has 2 s to be heard | The worlds are real. A `busy` passes 1.9 s after the new hold, and breaks Refuse at 2.1 s. The held switch's own controller gets the 2 s too, though it needs no word. |
| Each replacement of a store has its own date | A hold that comes back after the second loss is now judged. |
| No more of a merged section's load crosses than it draws | That is a bound on the real flow. `no_more_crosses_it_than_comes_into_its_section` plays both sides. |
| A regression with a full disk is now an open bug | Its files are unchanged, and it passed only by the excuse. As an expected failure it no longer guards any other promise. |
| A lone computer's date, and its test | The simulator does what the field program does. The test still compares each step and parity. The known issue now needs a clock that steps back, and says so. |
| An overruling copy is really an older one | The assertions are the same, and a second test is added. The old case, where no other copy has pushed, now tags nothing by design. |
| X1, X2, X7, X8, X12, X13, X18, X23, X26, and Relieve's way to the tie | Each loses an excuse or narrows it, as claimed. |
| The known issues' wordings and own seeds | The widest patterns for false reasons are gone, though that for Restore stays. One went from a seed to all of `dense`, but `expected.txt` still pins each finding. |
| The transfer's longer line, the mutant of a roll call, and the lab's block that reads back | The same assertions, and each follows its code. |
| `a_census_in_an_island_ends_no_bar` has other timing | The old one now fails only because the tie gets no key to book with, and closes nothing. The new one still turns the switch, and asserts that it does. |
| The blind tie is opened by an order | The fault still strikes 150 ms after its command, with the same assertions. The refused `normalize` has a regression of its own. By reading. |
