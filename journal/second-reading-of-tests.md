# A second reading of the tests that changed since 0.5.0

A change that also edits its own test proves little. So each test and judge that changed after 2e5373a5 was read again, by a model that had written
none of them, against its old form and against the promises. [The checker's entry](checker.md) has the earlier reading of that crate.

Nothing was built for this, and no test suite or mutant was run. The reading goes up to db310e7b. The figures come from `larkspur sim` at 331f1d8b. Each known issue that had lost its
folder and had a scenario was played from its 0.5.0 files, on its own seed and the next nine.

## What hid a broken "always" promise

**Three known issues lost their folders while they still failed.** They pass behind relays with a log. Two were kept as regressions with `stamp_ms`
added, which is another plant. Behind polled relays, which a map may accept with `no_log`, they do this:

| case | of 10 seeds | shown impossible? |
| --- | --- | --- |
| `a-blind-reclosers-trip-in-a-dip-strands-its-trunk` | 8 break Ride-through, Restore and Refuse | No. Its own text names a fix that was never tried. |
| `a-fault-just-before-a-trip-is-not-located` | All break Locate, and one closes onto the fault | Only within one poll of the trip. The wider window of `skew_ms` is not. |
| `a-sensor-that-dies-in-a-dead-time-ends-it` | All break Ride-through | Yes, and a test of the driver has the safer action. |

The folders are back. CI's swarms also had no polled relays, and no `solar`, which is the only profile with generation.
Of that profile's first 500 seeds, 10 missed Locate and one gave a false reason. Both swarms were added, and each then found a broken "always"
promise: `a-polled-switch-closes-while-held` and `a-breaker-closes-onto-a-fault-beside-generation`.

**The rest of a held line comes back by itself.** The promise is that once an operator's close has fed part of what a hold darkened, the rest comes back
only by an operator's close. The checker's ban was taken back in 3bde201b, for a case that needs a dead controller. But it happens with all of them up.
On `North -B- n1 -N1- n2 -N2- n3 -T- s1`, give `trip B`, `open N2`, `close T` and `release B`. B closes 60 ms later, and the checker passes the run. All
12 variants that were tried did so. No standing hold is crossed, and only the released switch closes. It is now the known issue
`a-release-feeds-what-is-left-to-an-operator`. The checker still passes it, and should bring the ban back where the sections are together.

## Judges

| change | as strict? | smallest mend |
| --- | --- | --- |
| An overtaken fault's clock runs from its island's fall | Yes. It moves only if that very section was held up, as the promise says. | |
| A true reason may not fall back to `busy` | Stricter than before. It misses a fall back from any reason but `held_open`, unless an earlier sentence returns. | |
| Holds and tags bind through `new_store` and `old_store` | Yes. | |
| A replaced store excuses Restore in that outage | It is a new excuse. The promises assume that the driver keeps its latches. | |
| A hold that is latched after a store was replaced | No. The allowance never ends: once that switch has moved, or a section beside it has been dark, any later hold passes and excuses Restore. | Compare `moved_at` and the outage with the end of `StoreLost`, not with its start. |
| Automation that comes back off, or on advise only | No. It excuses the whole feeder, and is never judged as a hold or tag is. Only `keeper.rs` would notice. | Call `judge` in that arm where a disk or neighbour had kept the setting. |
| "Its two sections are not energized until an operator has set them again" | Not judged. `new_store` stands for a store that a person has already commissioned, and `old_store` can't be noticed. `a-tag-is-lost-with-every-copy` is what that costs. | |
| The model | Yes. Its assumption only follows a renaming. No kind of event left a walk, and generation and a walk for holds were added. | |
| Mutants | Ten went with permits, and bars have their own. None gained a mark of `redundant` or `untested`. `supply-said-live` and `kept-live` are now taken out only along with `holder-reported`. | Reword the `redundant` sentence in `isolation.toml`, which still argues from permits. |
| Expected failures | A finding must match a bug's wording and be recorded by seed. Some wordings fit any breach of their kind, such as that of `a-cut-off-island-moves-in-a-dead-time`. So recording can file a new bug under an old name. | Read the difference in `expected.txt` at each recording. |

## Tests

| change | as strict? |
| --- | --- |
| A panel opening is followed by a close after `release` | Yes. It still stands still while held, and the promises owe that close. It asserts the exact moves. |
| The overdue open waits until the page shows it overdue | Yes for the hold. No controller runs while it lands, so the race with an open that is sent again is not tried. |
| Three old Modbus cases run polled only | Yes, since they always were. Two have counterparts with a log. Slow or busy relays have none, though a log makes more reads. |
| The disk that hangs | Stricter. It must now heal afterwards. |
| Two relay benches became one | Every case of the old `end_to_end.py` is there. The other bench only ran known issues. |
| A burst of orders has 9 done, not 10 | Laxer than before, and exactly what the promise owes at 400 ms a move. Keep the 9: the checker allows `busy` once earlier orders have taken 1 s, which is far laxer than the promise. |
| A spur near its source leaves its room soon after it opens | It asserts the opposite of the old test, which now stands only for a far spur. It follows the promise on room that is kept and not used. An operator who opens a near spur can now be refused its close a second later. |
| A repair report is taken with full disks | The opposite of the old test. A report whose id has no date is still refused, and that is tested. |
| `a_section_that_fell_behind_a_hold_waits_for_an_operator_even_beside_a_live_one` is gone | `bars.rs` has it for a close of another switch. After a close of the held switch itself, nothing now requires the rest to wait. |
| `a_located_section_keeps_no_permit_through_a_gap...` is gone | Its subject went with permits. Bars are tested through restarts, and not through that same gap. |
| The interlock's waits run on a clock in its tests | Yes. One section that was `located` is now suspected, as the amended Locate allows. |
| Two histories of a fault in an island | Both now have the fault, since a scenario's `repair` is a crew's report too. It tests the safer action, and no longer shows the healthy twin. |
| Random layouts are split over three files | The draws are the same, and each file must energize something. Lost: what one round leaves behind for the next. `ROUNDS=6` brings that back. |
| `a-normalize-is-done-as-a-recloser-trips` has a new seed, and `an-ordered-close-lands-after-its-controller-died` a new time | The old files pass too, on all ten seeds. |
| `a-dead-sensor-counts-a-lockout-as-a-shot` | It passes on the five seeds that regressions use. The sixth, 42, breaks Locate. |

## Tests that the push changed

| test | as strict as before? |
| --- | --- |
| Mesh neighbours that differ on their cell are silent | Yes. They now differ by a member and not by a load, with the same assertions. That a load silences nobody is the design, and has its own test. |
| The same on real processes | Yes, with the same assertions. They now differ by a shape that went and came back. |
| A new load changes only its own digest | No. It asserted only that no shape changes, which a constant would pass. It now also asserts that exactly that section's figures change. A new test asserts that a new member or open point changes exactly its own sections' shapes. |
| `der_kw` changes its own section's digest | No, it was removed. It is back for the section's figures, and asserts that no shape changes. |
| The order of steps after a new load | Yes. It names the same six controllers in an exact order. The section's members need no longer go first, and that order is still tested for a new switch. |
| The toy protocol hears no signal twice | No. After one push, every link could repeat for ever. Now each link of the pushed controller may repeat once. Even a new load needs that, since the signal goes again with its revision. |

## The other known issues that lost their folders

| became | cases |
| --- | --- |
| Regressions with the same files | All that have a scenario and are not named here. |
| Regressions with a log added, whose polled files pass too | `a-dip-in-a-normalize-strands-its-load`, `a-drivers-gap-hides-a-handle-from-a-reason`, `two-dead-sensors-pass-for-an-outage` |
| Fixed, with a test in a crate | `dead-sensors-strand-all-beyond`, `a-better-voltage-overloads-a-capacitors-line`, `untag-calls-a-running-controller-down`, `a-restart-loses-an-undated-repair-report` (by answering "outcome unknown") |
| Partly fixed, with two worlds and a test of the safer action for the rest | `an-order-that-nobody-recorded-acts-again`, `full-disks-refuse-a-repair-report` |
| Limits, with two worlds and a test of the safer action | `a-lost-close-strands-its-island`, `a-slow-open-is-held`, `late-close-is-logged-as-other`, `reclosing-not-in-grid`, `a-missed-lift-comes-back` |
| Fixed by a log, and limits with two worlds without one | `driver-stop-forgets-a-verdict`, `driver-restart-beside-a-fault-strands-load` |
| Fixed by a log, and merely a limit without one | `one-restart-in-an-outage-loses-the-permit`. Polled, it breaks Refuse on one seed in ten. |
| Kept from automation unless the map accepts the risk | `a-panel-trip-during-an-open`, `relays-swapped`. With swapped relays an order still opens the wrong switch. |
| A limit that still breaks an "always" promise | `a-fault-in-the-last-poll-before-a-trip`. It has two worlds and a test. The safer action would be to restore nothing above any fault, and is not taken. |

## The seven polled cases that became two-worlds tests

A model that wrote none of them read these later, and ran them. Each test plays one history and asserts the action. None plays the twin, so that two histories give the same polls is argued and not shown.

| case | impossible? | is the safer action taken? |
| --- | --- | --- |
| `a-fault-just-before-a-trip-is-not-located` | Only if a fault sensor may fail unreported, and the promises would excuse the wrong verdict then. So it is a cautious choice that breaks Locate. | Yes. Nothing closes. |
| `a-polled-relay-locates-late` | Not shown. The two trips are 200 ms apart, which is twice the skew, and the argument needs them within it. | Yes. Nothing closes. |
| `a-blind-reclosers-trip-in-a-dip-strands-its-trunk` | Plausibly. The supply goes 28 ms after the trip. | Nothing closes and nothing is located. The test doesn't assert that the trunk is opened. |
| `a-dead-breakers-controller-strands-all-beyond` | Yes. An 80 ms shot is shorter than the skew. | Yes, and the load comes back with the controller. |
| `a-polled-driver-holds-a-trip` | Yes, since a relay that is down counts nothing. | Yes. The test has no `release` to show that the hold is what stops the close. |
| `a-sensor-that-dies-in-a-dead-time-ends-it` | For the driver alone. The breaker's sensor still shows that section live, so the controllers together could tell. | Yes. It locks out. |
| `a-polled-switch-closes-while-held` | Yes. The handle is down for no time. | There is none. A handle that is down for 50 ms holds. |

So three of the seven are limits of ours, or unproved, and belong among the known issues. `polls-miss-what-a-log-shows` said that no fix was possible, and now says this. docs/what-holds.md lacked the held trip, and now has all seven.

The read-only DNP3 case rightly expects `close T` to be refused. A driver that writes nothing can't clear the restart bit, so its restart is a gap, and the manual says so. The case doesn't assert the reason,
but the close is done after `repaired n2` and nothing else, which shows it. It was read and not run.

The driver's new safeguards have no mutants, since their tests need bench relays. Three were taken out by hand, with Modbus: the refusal of every write when read-only, setting a contradicted log aside, and setting
a failed clock aside. Each one's bench case failed without it, and passed with it.
