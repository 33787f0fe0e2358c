# Trying to break the second rules, real networks and planned work

The rules that mended [the first finds](trying-to-break-the-gate.md), the import's new ratings and the dispatcher's orders were each given for half an hour to a tester who had not written them. Each tester also read the author's changes to the judges.
The testers are models, so **every verdict is model-labelled**. These are their notes. [The gate](gate.md) says what has been mended since.

**The lesson is as before.** Each author's swarms were nearly clean, and five short trials found some twenty wrong moves and losses. Most were where no simulator goes: a close at a relay's panel, a relay's queue, one phase of a line, and a second person's order.

## The way, joins and last words, tried by a stranger

About 4,800 simulated stories were judged by the checker and by an oracle of the tester's own: 1,260 from the earlier generator, and the rest aimed. They had a hold closed again round a dip, islands, closes that land while their controller is away, bypasses, manual switches, transfers, rings, lost stores, joins in travel, dead sensors, and polled, ordinary and stalling relays. About 45 could not be played. None broke Holds through the way or through last words.

The holes were where no simulator goes: **neither the scenarios nor the model can close a switch at its panel**, and the way assumes that only a key's holder feeds a section. On real processes with bench relays, a held switch was closed and opened again at its panel while its controller was frozen. It never saw itself closed, so it vouched from its first opening, and a tie fed line that the second had darkened. That was new with the way. A holder now begins again at every new hold.
The same moves at a frozen tie left no bar, since only a restart looked for them. That is older, and is mended too. With the tie's controller dead it is still open, and a free key gives leave further on. A rule that ended the way at any voltage that another had fed was tried and dropped, since the free key gave that leave anyway. A scenario event for a close at the panel is the next thing to build.
A switch below that was frozen through the outage, and a frozen switch above that was opened and closed at its panel, both left the line dark on real processes. Two runs with polled bench relays could not start, since automation was refused there.

One hole in joins showed in 2 of 300 stories: a switch that opens 12 to 20 ms before a join lands, behind the ordinary relay, counts as joined. It is filed, as are a `release` onto a fault, four wrong answers, a late one, and a false alarm of the checker after a bypass. About 150 of 2,000 aimed stories had a `release` refused in doubt, which is known. Missed deadlines behind stalling relays were not traced.

The checker's rule for joins is stricter than before: line beyond an open switch stays left. One corner is laxer, by reading. Such line is freed by any operator's close in the dark that has one side which is not left, even if the first join was to a person's outage. The audit's judge is stricter too, but it takes a second close in the dark as a join however much later that comes, so it is laxer than the checker.
The witnesses' search for a network seed is slightly laxer. It takes the first of 41 seeds that fails in any way, and asserts the same words on that one, so no bad run is skipped. If none fails, two of its three tests pass on the words alone, as they could before. It no longer pins a seed, and one test took over 60 s on a busy machine. Its case for `a-fall-at-a-trip-is-not-borne-out` went with that issue's folder.

The two cures' mutants apply, but were not built. `bench quick` was not run for them.

## A second look at the blink, the count of currents and swamped radios

About 3,000 aimed runs on small grids, all in virtual time. None used real processes.

**The blink.** 850 stories put a restart, freeze, cut link, order, tag, jam, dip, fault or rival in or just before a blink, half of them behind the ordinary relay. After restarts, freezes and cuts of up to 7 s the backup always came back.
Four things went wrong, all new since 0.7.0. A rival took the room that the blink had freed, and the backup stayed dark for good. A lasting silence on the way to the source kept it dark, and so did a device whose own open landed late and was held. A jammed tie went on asking for blinks, which broke No hunting.
The first two share a cause: the device gives up its room as it opens. A tag beyond the tie also stops the blink, though the device's close would not reach that line. Each has a known issue. Two ties below one device were not tried.

**The count of currents.** 1,250 stories had one or two faults round reclosers, most in an island and behind a relay, and half with a restart or a freeze. No healthy section was located. Of the first 900, two closed onto a fault, both within the known four times `stamp_ms` and with no recloser passed.
Three more gave a presumed reason that its remedy did not bear out. Giving that remedy showed why: once the healthy suspect is fed, the faulted suspect above it is closed onto with no report. The replay of remedies counts such a close only as a false reason, so a search can hide a wrong move as one.

**Swamped radios.** 160 storms had sections of 8 to 32 switches and radios of 25 to 250 kbit/s, and in about two thirds a controller died or froze. None broke a promise. At 50 kbit/s and above no running controller was named as silent.
At 25 kbit/s with 5% loss two runs named one, on sections of 24 and 32, and the checker accepted both. A dead controller was mostly named in 3.3 to 6 s from its death, and in up to 8.8 s at 25 kbit/s. At 250 kbit/s two took 6.04 and 9.7 s. The checker found no miss of Refuse in those, and we did not trace them.

**Judges that are stricter.** The replay of remedies has a control, gives room only to the supply that is named, and judges second causes. A tag in a prior step must hang. The real audit has lost its expected doubts. The import's oracles add storms and unbalanced models.
`other_load.rs` is new, with two gaps: it excuses trouble that began before the blink, against its own comment, and automation that is turned off during one. It also has one false alarm, which is filed.

**As strict.** `busy` after the named switch has closed; the `reclosing` latch, which is the plant's own record; the end of a count of shots; `--ideal` in the comparisons; the console's test of a renewal; the search for a failing seed in witnesses.rs, and its deleted case, which is now a regression.
The import's tests read the new fields. Those of the single-phase margin went with that margin; we did not check that tables keep an equal protection. reasons.rs now repairs the nearer fault, so its first story is no longer played there.

**Granted by a dagger.** Remedies in CI's comparison, a hold that may be newer as a presumed reason, prior steps, mending a first cause, and the reversed test of a silent tie. Giving a remedy twice in 20 s is within the dagger's words, but would pardon one that works only at the second try.
An open manual switch is judged by never opening it, which is no order, and doesn't test that the right switch was named. The two tests in blinks.rs that expect Relieve to break or ignore Locate each have a known issue.

**Laxer, with no dagger.** The audit's O6 accepts any outcome that has the sentence about an ended protection. One rating in kVA or amperes gives Restore the margin of a grid with impedances. Those two have been put right. And such ratings don't bind Relieve, while the import, and its oracle compare.py, now let `rating_kw` reach the line's whole kVA.

## Trying to break the control room and the fleet's tools

All trials were on real processes and bench relays, once each unless it says otherwise.

**Dating.** Over IEC 104, eleven ordinary sequences were played with gaps of 0, 0.3 and 1.2 s. SCADA could not lift its own tag just after another crew's, which is cured. An `automation on` in the same instant as somebody else's `automation off` is refused, rightly, and is done a second later. A master that acknowledges nothing can open, tag and stop, and can lift nothing. Over DNP3, selects waited in a proxy for three kinds of master, two of which ignored the link's tests. None ended a newer hold, tag or mode, and each second try was done.

**Certificates and events.** With RSA keys and an intermediate authority, revoking that authority shut nobody out, and one authority's old list held up another's new one. An old copy of the event file that was put back under a running gateway lost events in silence, and so did missing lines. All four are cured.

**Keys.** After a restart of two tied feeders, seven choices of dead controllers were tried. One dead controller at or beside the tie stopped every key, even for an `open`. Orders that protect are now taken.

**Stores and the upgrade.** Five stories lost no tag and fed no line wrongly: old images after a tag in local mode, old and new stores everywhere with automation off and a held tie, an old image of a bypassed controller, and a moved open point. Where every store was old or new, unknown holders' tags and advise only stood in for the hold and for automation off. Two upgrades from 0.7.0's programs and files kept a tag, its holder, a hold and a revocation. Where one controller had missed 0.7.0's revocation, all five refused keys until the push. A restart in local mode leaves load dark that 0.7.0 restores, which is a known issue. Stores were not tried over DNP3.

**Second reading.** `attended_start` was laxer than the promises, since nothing is lost at such a start. Its tags now count against Restore, and answers may still name them. They still excuse Operator and reduce the planner's divisor. The edited gateway test refuses as strictly as before. Its informed master must now have read everything, which is a little laxer about what must be done, and is what docs/scada.md says. audit/room/dnp3.py only answers the link's tests, and changes no judge; it was read and not run.

**No second reader has seen** check's `UnprovedTag`, and two tests in field/revocations.rs, which now expect an `open` to be taken and a `close` or `release` to be refused.

## A second tester works planned switching

The tester ran 35 random isolations and returns, many overlapping, on two generated utilities of 120 real processes, and the checker found every promise held. Scripted days on the two-feeder example and on the imported case70da added adjacent crews, an unloaded substation, interrupts, a fault and a kill in mid-job, and a lost disk. The tester read the planner's code as well as the manual, so this was no trial from the manual alone. A viewer's key, bad input and a shutoff ran only as the author's field tests, and no handle was pulled on running processes.

"Done" for `isolate` was open, held and tagged in every answer that was read. But `return` did energize line that another person's `open` or `unload` was keeping dark, even under a wrong section's name. journal/planned-work.md has the rule that ends this. Two ways remain, and the manual gives both. Load that `--drop` left dark has no tag, so another crew's `return` can feed it. Holds that were all set by hand round a dark section that the holder has tagged are taken for that holder's, as they are when a controller has lost its events log. The new rule has no mutant.

If the controller above a transfer is killed while it runs, the load can blink and come back, and the answer names no cause. That was seen once and not traced.

Of 1,000 seeds of `transfers` and 300 behind drivers, three seeds still fail, as they did before these changes. Two are the known bound on losses. The third needs no transfer: one of two faults at once is only suspected, and 0.7.0 locates it.

As second reader: the checker accepts automation off, a hold or a tag as grounds to refuse a `transfer`, since it judges the close as the controllers'. For a hold or a tag that is the safe reading. **For automation off it is laxer than "judged as its open and its close", and no dagger grants it**, since an operator's `open` and `close` work in any mode. The manual says so and nothing moves, but it needs a decision. The 30 s are granted. That a transfer may be overtaken, and is not counted as hunting, follows `normalize` and is not in the promise. The other changes leave other orders as strict as before, by reading.

Two tests were changed, for somebody else to read. `a_transfer_that_is_refused_just_as_its_way_clears_opens_nothing` sweeps 2 s later, with the refusal; its mutant was not run again. `line_that_another_hold_may_have_darkened_is_not_energized` now tells its layout which switch began the outage, and asserts the same.

## Testing real networks, and the lesser relays

We imported 300 seeded OpenDSS models with capacitors, cables, regulators, generation and poor power factors, 180 of them unbalanced. OpenDSS judged the 1,129 layouts in which `study` closed a tie, each after one fault. None fell below the floor, and no study broke a promise. Three passed a rating, by up to 8%, and three on unbalanced models passed 1.1 p.u. All six held once their single-phase generators and capacitors were given three phases: the search spreads such a unit over the phases of its bus. A small model shows a line at 171%, in 0.7.0 too. Three more layouts passed 1.1 p.u. on balanced models (1.136 at worst), which have no ceiling. The manual did not say so, and now does. Six variants of CIGRE's model held in pandapower. CIM, tables and storms were not tried.

On a busy machine the median import took 0.2 s (2.7 s at most), and the median study 1.9 s (12.8 s). IEEE 9500 imported in 9.4 s, and `--reach` took 2.4 s on 16 sections. `ties.csv` named the right field and figure in five cases worked by hand.

About 80 runs by hand tried `rating_amps`, `rating_kva`, `export_kw` and a section's floor, at their edges, with cold load, load above its plan, bypasses and bad input. Each bound where the arithmetic says, and bad values got clear errors. With no `rating_kw`, load above its plan is not relieved, as the manual says. One run broke Restore and Refuse: leading kvar that would cancel the backup's get no credit. Four grids that 0.7.0 takes restored the same load in both programs. A fleet that 0.7.0 provisioned kept its rating to 1 kW, and its mark of a guess, on today's controllers.

The healthy sections that opened on 88 bench relays were suspects, caused by stamps that were 59 ms late. journal/real-networks.md has the trace.

Seventeen stories on DNP3 bench relays tried maker's events, stuck bits and one-sided maps. No unknown object hid a handle or a fault, though one every 150 ms keeps its controller down. A stuck overflow bit does hide a person's open, if the relay gives out few events in each answer. And any true overflow hides a handle that was raised again, as in 0.7.0. The first is cured, and the second is a known issue.

As second reader: the checker's limits.rs and overload.rs are as strict as before on grids without the new fields. They hold a close to kVA and amperes, and not Relieve, and `export_kw` replaces `rating_kw` for export. The promises grant neither in words. oracles/compare.py is a little laxer: amperes on any switch of a section lift the upper bound on `rating_kw`, even those of another branch. The edited Rust tests of the import, and built.rs, were not read.

## A last reading of the changes to CI

These changes let known failures through CI. A model that wrote none of them read them, and ran nothing. **All but the last two are laxer than 0.7.0's checks.**

- **A grid that 0.7.0 can't read.** All 40 seeds of a run that is set aside may be late or leave load dark. False answers still fail at seven seeds. The case was a fault on the imported Oberrhein, whose last sections come back after 5 s on 9 of 40 seeds. It had been compared with no failures at all. This ends with the next landing.
- **The model.** Up to 68 walks may break Holds, for [26 that do](bugs/permits-and-holds/line-beyond-an-open-switch-takes-leave-after-a-join.md). Only promise and grid are matched, so even a held switch that closed could pass. The checker of 0.7.0 allowed the moves of all 19 that were read, on an earlier build. The search from seed 2 no longer combines a deviation with early ends, and that from seed 1 now does.
- **Relays that stall.** The allowance of 12 runs in 300 matches what the wait for a save was measured to cost. But 134 are late against about 106, and the wait explains only ten.
- **The audit's simulated storm.** Two sections' `busy` is replaced 0.1 s late on 24 of 40 seeds, against none in 0.7.0, after their feeder has waited 9 s amid closes in the dark. That is put down to held line, and was not traced to a rule. With that cost, lateness can no longer fail that storm.
- **A `release` during a close** is granted by the dagger on joins. If that close never lands, the lingering hold might excuse Restore.
- **The tags of an unproved store** count against Restore, as in 0.7.0.

Three changes came after that reading. [One storm](what-the-gate-cost.md#after-the-second-rules) was given a cost. [Two more of the model's searches](moves-at-a-wrong-time.md#the-search-from-seed-5) no longer finished, and other seeds took their place. And the audit on real processes now accepts an unknown outcome for the repeat of a protection, if an order that ends it was given between. The promises grant that outcome only after a restart or a failure, but "done" would tell a dispatcher that a lifted tag still hangs.
