# The gate

No speed work starts while a wrong move (M), a loss (L), a security hole (S) or a false answer (W) is known. This table has each one that was known in 0.7.0, and each that has been found since.
A name is a folder that `known-issues/` had, and U*n* is the *n*th sentence of 0.7.0's `untested.txt`. The verdicts are model-labelled, each by the author of its rule. Unless a path is given, tests are under `crates/verify/tests`.

**33 rows are left: 10 M, 2 L, 21 W.**

| way | a row leaves when | rows |
| --- | --- | --- |
| 1 | It is fixed, with a test. Where that test was not itself seen to fail, the row says what was. | 286 |
| 2 | Its answer is now true, and its load still stays dark. It remains a known issue. | 41 |
| 3 | It was played in earnest, and doesn't show. The attempt is kept as a test. | 20 |
| 4 | Two worlds look the same. The product takes the safer action, and says that it doesn't know. That is not a fix. | 13 |
| 5 | It was settled by a decision, which the limits page has. Nor is that a fix. | 5 |

## Open

| row | class | how it stands |
| --- | --- | --- |
| A person's opening ends two faults that came at once | M | One walk of the model in 2,000, which CI allows. [By reading, two worlds](bugs/fault-records/a-person-opens-on-two-faults-at-once.md) that the contract excuses only after a trip |
| U22 no relief if the tie's controller dies | M | The overload lasts, and `ask why` says so. The second reader rejected way 4: opening the backup's own switch would end the overload in both worlds. Relieve forbids that cut, so it needs a decision |
| a-jammed-tie-lengthens-the-blink | M | Reduced from 9 to 2 of 120 seeds: the device now closes again when its cut fails. blinks::a_tie_that_has_jammed_in_a_blink_asks_for_no_other now allows no late blink on seeds 1 to 10 (2 and 7 were late before). Left: the driver shows the open as overdue before it shows the refusal (6 of 40 with a 100 ms tie, which the folder now has), and backups with capacitors (7 of 40, and 6 at 99f3af49). The section is dark, and refused for the jam |
| A feed by hand beside a dead controller is missed if the key holder has a failed sensor, is down, or the key is in transit | M | Played. A failed sensor breaks Holds on real processes (known-issues/interlock/a-feed-by-hand-is-missed-if-the-sensor-has-failed). A key in transit does too, on the bench, with no kept test. A holder that is down is safe: panels a_holder_that_was_down_for_a_feed_by_hand_does_not_feed_that_line |
| a spell that no sensor sees, whose supply goes again at once | M | Played, and it breaks Holds: 20 of 20 seeds, and 20 at 99f3af49. The supply need not go again. A switch below with leave in hand has dead sensors and its polls miss the load, which is outside the promise's premise. known-issues/interlock/a-hold-in-a-spell-that-the-line-below-missed-is-lost |
| a-bolted-nearer-fault-hides-its-own-takeover | M | known-issues/core. A bolted nearer fault, or sensors that die or blink as it strikes, is closed onto once beyond the contract's time: 18 of 20 seeds at stamp 35, and 20 at 99f3af49. Only a test of lengths at every section would close it, which would put the islands' doubt on every feeder |
| return --repaired is fed from a tie that its sheet lacks, and needs a further blink | M | No ordering cures it (argued, not played): a job's steps are dated from its plan, so it could not end a hold or tag that it had set itself. Nothing is unsafe and the answer is true. The folder stays |
| a blink leaves own load dark that passes the limit | M | known-issues/restoration/a-blink-leaves-own-load-dark-that-passes-the-limit. Relieve, 20 of 20 seeds, and 20 at 99f3af49. About 1 in 1,000 aimed blink stories. The backup's own load is over its limit or within 3% of it. The section is dark and refused for lack of room, so it may be way 2 |
| a-blink-before-its-sensors-die-hides-a-missed-shot | M | known-issues/core. Two faults in a shot, and both sensors of the exit blink and then die: one close onto the nearer, on 16 of 20 seeds, and 17 at 99f3af49 |
| an-exit-with-no-sensors-passes-for-the-next-shots | M | known-issues/core. A nearer fault strikes in a 300 ms dead time above a switch with no voltage sensor: closed onto once on 7 of 40 seeds at stamp 48, and 8 at 99f3af49 |
| A stop of unknown holders ends advise only | L | known-issues/orders/a-stop-of-unknown-holders-ends-advise-only. A regression from 0914642a, on 20 of 20 seeds: a switch opens with no approval. It needs relays with no `store_count`, an old image at the breaker and a new computer beside it. That rule was kept, since it saves a fire stop |
| with no store_count, a lone breaker's new computer loses its stops | L | What is left of the lone breaker's lost stops. It looks just like a first start, where no stop may be hung. It gets the tag, which blocks reclosing, and that tag's warning and dispatch.md say to set the stops again. The same if a breaker and all its members get new computers on such relays, which loses tags too. By reading; no folder |
| Other false reasons in `bypass` and `stores` | W | stores: 3 false in 1,500 fresh runs from 8800000, all of a presumed hold at an open tie whose remedy fails, and all three on 6dc58f59 too. known-issues/swarm/a-lost-stores-hold-is-named-beyond-a-fault. bypass: 0 in 600 fresh runs |
| A sensor's blink in an island leaves a fault unisolated | W | known-issues/core. A regression that leaves load dark, with a presumed crew as its reason. The breaker ties its trip to the blink, so the real fall has no cause |
| Relief within 5 s of a refused close breaks True answers | W | The checker is right by the promise's words, so it was not changed. True answers does not except relief, and in this story U's opening alone ended the overload, so a safe protocol could have kept a2 live. It needs the word relief in PROMISES.md, and then the checker's existing excuse judged at the command |
| a-doubt-that-shows-later-stops-a-remedy | W | known-issues/swarm. Eight sensors die unnoticed, and the named close is refused for a doubt that nobody had heard of when the reason was given. 9 of 13 network seeds |
| a-silence-that-has-moved-falls-back-to-busy | W | Its folder was gone, so it was not replayed. Five other falls back from a silence to busy were traced and no longer show: four by keeping a poor link's silence for 10 s, and one by a mend of the checker. teller/tests.rs a_silence_that_has_come_back_before_is_taken_back_later_than_one_that_has_not. That makes the kind rarer, and does not end it |
| a-jam-is-still-told-when-only-room-is-lacking | W | Partly traced, not changed. Once A2 has opened it bars a2 with no cause to tell, so the route looks clear, and a jam is taken back only by voltage or another cause (plan/fate.rs). The rule for an overdue move covers only a closed switch |
| False reasons in islands behind the ordinary relay | W | 2 of 1,000 from seed 0 (was 4). 2 of 1,000 from 21200000 (was 9), one of which a mend of the judge then ended. Left: seed 211 (known-issues/swarm/a-hold-is-named-on-a-route-with-an-unheard-fault), seed 67 (a close) and 21200494 (a doubt that shows later) |
| a-dip-just-after-a-trip-locates-a-healthy-section | W | known-issues/modbus. Right verdicts, behind polled relays, which are not fit for closing. CI allows that one run. A fix (7b63d9ff) left true faults unlocated, and was taken out |
| False answers in `all` | W | Of the 10 new false runs in CI's all, 6 no longer show (4426, 5019, 15173, 5341, 7952, 19472), and the first three are kept in true-answers. 7666 (booked room on a harsh network; 1 of 9 network seeds, no folder) still shows. 8501, 16644 and 18716 are answers to orders, and still showed on 7e033556. 0 false in 1,500 fresh runs from 8900000 |
| a normalize that runs out of time among overlapping storms is told as outcome unknown, though it was carried out | W | True answers, in sim on the growth check's own grid and scenario (S1F6-B, given at 5 s): 15 of 40 network seeds in the first 64 s, 3 of 12 on 6dc58f59, and 1 of 4 at 99f3af49. Nothing was down or cut. Not traced, and no folder. The growth check does not judge it |
| the log blames the handle for a panel's opening in a freeze | W | audit/history round 9307, once, no folder. Panel open, then the handle 3.5 s later, both while the controller was frozen; the untimed row says handle. Hold and position were right. journal/outside-check-of-planned-work.md |
| why names advise only and shows no plan | W | audit/history round 9309, once, no folder, not traced; the reason itself was judged true. Same journal entry |
| an automation off that waits behind a holder's stop is told as unreachable with no cause | W | stops seed 652, on 6dc58f59 and 0914642a. Not traced, not replayed since, no folder |
| a lift of stops says that one is still on the driver's disk | W | stops seed 896, false on 6dc58f59 and not shown at 0914642a, which is no proof of a cure. Not traced, no folder |
| stops exits 0 and omits a dead recloser while a lift and a stop both wait for it | W | audit.work --stops round 80105 on 7e7b2572, 1 of 36, not traced. The block was listed as not confirmed. journal/outside-check-0.8.0.md |
| a close that an old disk forgot is logged as timed, at the restart | W | audit/poles --stops site 80205 on 7e7b2572, once, 9.4 s late, not traced. Same journal entry |
| a trip in a relay's stall is held as a person's opening | W | Dark load, with a false cause. audit/poles --stops site 80204 on 7e7b2572, DNP3, a stall of 0.1 s across the trip, not traced. Same journal entry |
| line that no hold darkened is left to an operator for a presumed crew | W | Dark load. audit/history round 9310, once, not traced. journal/outside-check-of-planned-work.md |
| a tie shows its own position as unknown while relays stall | W | A missed Agree. audit.bench seed 94, once, not traced. journal/outside-check-of-planned-work.md |
| room is blamed beside an overdue close after a blink | W | known-issues/restoration/room-is-blamed-beside-an-overdue-close-after-a-blink, 17 of 20 seeds of the story of a blink with two ties. Not traced. Aimed two-tie stories still break Refuse in about 6 of 100 runs, against about 25 before; not sorted |
| the checker calls a close's answer false if its cut of a dark ring is jammed | W | known-issues/orders/a-close-whose-cut-is-jammed-is-answered-late. The sentence is true of the plant, and comes after 8.5 s. 20 of 20 seeds, and 20 at 99f3af49. Not traced |

## [Holds](held-line.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| a-handle-in-held-line-hides-a-part-feed | M | 1 | crates/verify/tests/orders/rest_of_a_held_line.rs `a_spur_that_opened_in_held_line_stays_an_operator_s_whatever_else_happened_there`. Its known issue failed on 0.7.0, and passed once the rule was in |
| a-part-feed-during-a-held-island-is-not-told | M | 5 | A decision. Same file, `a_release_after_a_part_feed_in_an_island_closes_its_own_switch` |
| a-second-outage-further-down-forgets-a-part-feed | M | 1 | As the first row |
| U1 word of a part feed is missed | M | 3 | No such word exists now. Same file, `no_silence_or_restart_hands_the_controllers_the_rest`, `a_second_hold_frees_nothing_that_the_first_darkened`; profile `held-line` |
| U2 the same, after an island and a restart | M | 3 | Regressions `a-restart-after-a-held-island-skips-the-call-round`, `a-switch-opened-in-a-held-island-skips-the-call-round`; profile `held-line` (30% with islands) |
| U4 a census turns a switch round and loses a hold | M | 1 | Regression `a-switch-that-was-long-cut-off-is-turned-in-an-island`; profile `turned-line`. 152 of 600 aimed stories broke Holds before the fix, and none after |
| U5 a hold is missed as a close lands | M | 3 | rest_of_a_held_line.rs `a_hold_binds_line_that_a_blind_close_lit_only_for_an_instant`, and 1,800 aimed stories. Relays with no log were not played |
| U7 seven untraced breaks of Holds | M | 3 | crates/verify/tests/orders/starved.rs: four storms on 120 controllers that are frozen half the time, and about 1,100 small stories. They showed only the next row. It was not played on 12,000 |
| a-refusal-tells-of-a-hold-that-never-was | W | 1 | Regression of that name; crates/verify/tests/reasons.rs `a_hold_that_only_a_silence_could_hide_is_not_told_as_a_fact`. The sentence now says only that a person may have |
| a-close-that-lands-in-the-dark-leaves-its-warning | W | 1 | Regression `a-close-over-a-hold-lands-in-the-dark`. The line stays dark by the contract, with a true reason |
| a-frozen-tie-tells-of-an-old-part-feed | W | 1 | The first row's test, fourth story. Dark by the contract, with a true reason |
| a-refused-close-is-told-as-a-part-feed | W | 1 | The first row's test, third story. Dark by the contract, with a true reason |
| a-section-is-told-as-left-to-an-operator | W | 2 | Regression of that name. The sentence is true, and doubt is listed: known-issues/interlock/*-left-in-doubt |
| U61 a refused or old close counts as a part feed | W | 3 | Part feeds are no longer counted. The first row's test |
| U93 `busy` after a `release` | W | 3 | rest_of_a_held_line.rs `a_released_line_is_not_called_busy_after_every_controller_has_restarted` |
| A turned switch restarts in held line, and drops the hold | M | 1 | The prototype's regression, and `a-turned-switch-restarts-twice-in-held-line`, which failed first; profile `turned-line` |
| a-late-close-overrules-a-renewal-beyond-live-line | M | 1 | Regression of that name, which failed first |
| Held-line story 9420295 | M | 1 | The same kind as the row above, and it passes since that fix |
| a-close-in-the-dark-brings-in-the-tie | M | 1 | crates/interlock/tests/rules/held_lines.rs `a_held_switch_that_closes_in_the_dark_gives_up_its_leave` (fails without the rule); rest_of_a_held_line.rs `a_close_in_the_dark_under_a_hold_brings_in_no_tie` |

## [Stores](proving-a-store.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| an-old-store-forgets-a-close-under-way | M | 1 | crates/verify/regressions/an-old-store-forgets-a-close-under-way (the known issue's own files) |
| an-old-store-holds-a-switch-whose-close-is-under-way | M | 1 | crates/verify/regressions/an-old-store-holds-a-switch-whose-close-is-under-way (the same). Needs `store_count`: without it the old store is mended and not discarded, which was not played |
| known-a-tag-is-lost-with-every-copy | L | 1 | crates/driver/tests/bench/test_stores.py, both protocols, with and without the counter. The failure before is the known issue's script; the new cases were not run on 0.7.0 |
| a-tag-is-lost-with-every-copy | L | 1 | crates/verify/regressions/a-tag-is-lost-with-every-copy (the known issue's own files) |
| U27 a move is lost with its store | L | 4 | verify/tests/keeper.rs a_lost_store_with_no_witness_lets_nothing_close_beside_a_move_that_it_may_have_begun and nor_does_one_whose_witnesses_never_heard_whether_it_closed have both worlds. The dark section is tagged or suspected, the controller warns that it can't tell (no test reads that sentence), and docs/what-holds.md has the line |
| U28 two old images stay on | L | 1 | crates/verify/tests/keeper.rs, old_images_in_a_row_below_a_dead_breaker_move_nothing_on_a_feeder_that_only_advises. The same scenario gives 2 commands on 0.7.0. Needs `store_count` |
| a-new-computer-on-a-slow-link-starts-its-versions-again | W | 1 | keeper.rs, no_version_falls_with_a_new_computer_on_a_slow_link. The failure before is the known issue's script; the test was not run without eras. Needs `store_count` |
| an-old-disk-lists-a-lifted-tag-as-confirmed | W | 1 | crates/keeper/tests/dossiers.rs, the_holders_are_the_stores_whatever_disk_is_found; field lost_latches::a_disk_from_before_one_holders_lift_brings_no_holder_back. The known script still showed the bug in the CI run before the dossier |
| a-new-computer-starts-its-versions-again | W | 1 | crates/verify/regressions/a-new-computer-starts-its-versions-again (its own files). Needs `store_count`; a lone switch's clock may step back two hours for each count |
| The falls of Versions in `stores` | W | 1 | keeper.rs, no_version_falls_with_a_computer_whose_newest_versions_no_neighbour_heard. Seeds 7100353, 7100748 and 7100065 fell before eras. 0 in 13,900 fresh runs since the dossier |
| a-full-disk-shows-only-at-the-fault | W | 2 | driver/src/saver.rs, a_disk_that_takes_no_writes_shows_while_nothing_changes_and_until_it_is_mended. The case's script, played once, now lists `not_ready BN` beforehand. The load still stays dark, which docs/relays.md says; it has no known-issues folder |

## [Changes of grid, and keys](every-changed-section-is-tagged.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| a-refused-push-from-an-old-copy-wakes-a-bypassed-controller | M | 1 | larkspur/tests/field/restored_fleet.rs a_push_from_a_copy_that_knows_of_no_bypass_does_not_wake_the_bypassed_controller. Its known-issue script was seen to show the bug on 0.7.0; this test, which tells the same story, was not run on it. |
| a-restored-fleet-leaves-a-tag-behind-a-removed-jumper | M | 1 | field/restored_fleet.rs a_copy_that_overrules_another_tags_each_section_that_the_other_has_changed_and_no_more. Its known-issue script was seen to show the bug on 0.7.0; this test, which tells the same story, was not run on it. |
| a-standing-tag-blocks-no-recloser-just-after-its-unbypass | M | 1 | verify/regressions, same name. Seen to break Holds on 0.7.0. A recloser that was never told of its bypass is not covered |
| U8 a bypassed controller acts on an old folder | M | 1 | field/changes_are_checked.rs a_controller_that_has_lost_its_disk_knows_of_its_bypass_from_its_drivers_store, which failed on 2211d41c. With its store lost too it has no automation setting, and so moves only on an order until it is told |
| U9 a restored `fleet` ends a bypass | M | 1 | field/restored_fleet.rs a_copy_overrules_nothing_while_no_controller_beside_a_switch_answers. The same story was seen in a replay to go wrong on 0.7.0; the test itself was not run on it. |
| U26 an old folder is believed | M | 1 | field/changes_are_checked.rs an_old_folder_is_shunned_though_every_neighbour_has_lost_its_disk, which failed on 2211d41c. If its own store is lost as well, its sections are tagged and it warns; that is on docs/what-holds.md |
| U6 changes of grid lose tags, holds and modes | L | 1 | Modes: field/changes_are_checked.rs no_switch_joins_a_feeder_with_a_laxer_automation_setting, which failed on 2211d41c. Folders that are provisioned while the fleet is out of reach and installed by hand get only a warning. Tags and holds: admin/tests/admin/moved_line.rs |
| U10 a bypass misses a relay's own tag | L | 4 | field/bypasses.rs a_bypass_waits_for_a_yes_whether_or_not_a_tag_was_set_at_the_panel_of_its_dead_controller has both worlds, and failed on 2211d41c. The bypass is refused with that doubt until a person gives `--yes` or `--made-safe`; docs/what-holds.md has the line |
| a-normalize-just-after-an-unbypass-is-done-with-a-switch-open | W | 1 | verify/regressions, same name. Seen to break True answers on 0.7.0 |
| a-close-that-lands-after-its-bypass-gets-a-healthy-section-located | W | 1 | verify/regressions, same name. Seen to break Right verdicts on 0.7.0. `ask` waits out the move and the lab refuses; the wait has no test on real processes, and a sluggish move can outlast it |
| a-revocation-is-not-retried | S | 1 | field/revocations.rs a_controller_that_was_down_hears_of_a_revocation_from_its_neighbours. Its known-issue script was seen to show the bug on 0.7.0; this test, which tells the same story, was not run on it. |
| old-folders-let-a-stolen-controller-back-until-a-push | S | 1 | field/revocations.rs old_folders_that_are_installed_by_hand_let_no_stolen_computer_back. Its known-issue script was seen to show the bug on 0.7.0; this test, which tells the same story, was not run on it. |
| U34 any operator lifts any crew's tag | S | 5 | field/revocations.rs the_record_names_whoever_lifted_another_crews_tag. The record already named the lifter |
| U35a new secrets travel under the old | S | 1 | files/src/folder/parcel.rs a_parcel_opens_only_with_both_the_operator_secret_and_the_key_of_its_own_push. It can't be compiled against 0.7.0, whose parcel opens with the old secret alone, so it was not seen to fail |
| U36 a computer that 0.6.0 revoked is readmitted | S | 1 | field/restored_fleet.rs a_fleet_with_secrets_from_0_6_0_takes_no_new_grid_until_it_has_rotated. Seen to fail on a build that ended the demand before `--finish`; not run on 0.7.0, which has no such refusal. The hole stays open until that rotation is finished |
| U37 a new disk lets a revoked key in | S | 1 | field/revocations.rs an_old_folder_on_a_new_disk_lets_no_revoked_key_in. The same story was seen in a replay to go wrong on 0.7.0; the test itself was not run on it. |
| The wrong verdicts in `bypass` | W | 3 | CI keeps the `bypass` swarm as the test. The earlier fixes in interlock's voltage.rs stand: 20,000 fresh runs from seed 9700000 (12,000 on 2211d41c, 8,000 on 0a8077a5) gave no wrong verdict in 52,979, where 8,000 had given three. The open-switch half of that fix still has no regression of its own |
| `provision` takes a recloser with no `reclose_ms` | M | 1 | field/provisioning.rs a_breaker_or_recloser_is_provisioned_only_with_its_dead_times_stated. 0.7.0 was seen to take a grid with none; the test itself was not run on it. `--accept unstated-reclose-ms` states it for all. |
| `keys revoke` and `bypass` push a waiting grid | M | 1 | field/changes_are_checked.rs no_bypass_or_rotation_pushes_a_grid_that_was_only_provisioned; field/revocations.rs a_key_and_a_computer_are_revoked_at_once_beside_a_waiting_grid_which_stays_unpushed. 0.7.0's `revoke` was seen in a replay to push a waiting grid, and its own test had `bypass --yes` do so; these tests were not run on it. |
| The example DNP3 unit doesn't start read-only | M | 1 | driver/src/site.rs each_drivers_unit_starts_it_read_only (both units). Not seen to fail; the old units plainly lack the option |

## [Verdicts](what-locates-a-fault.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| a-fault-between-two-polls-is-closed-onto | M | 5 | docs/what-holds.md; verify/tests/two_worlds.rs `a_fault_that_no_sensor_saw_is_closed_onto_once_and_then_located`, `a_nearer_fault_in_the_last_poll...`. Folder deleted |
| a-bypass-in-a-lost-source-still-opens-a-recloser | M | 1 | evidence `with_automation_off_a_lost_record_opens_nothing` |
| a-dead-reclosers-shot-in-the-dark-is-closed-onto | M | 1 | evidence `a_freeze_does_not_end_the_wait_for_a_dead_reclosers_shot` |
| polls-miss-what-a-log-shows | M | 2 | Second fault: two_worlds.rs `behind_polled_relays_no_approval_feeds...` (0.7.0 closed onto it in 5 of 8). The folder stays as dark load. The handle is way 5: `a_handle_holds_a_polled_switch_unless...`. A polled map with skew_ms of about 35 or less gives records that are not vague, and is trusted as an ordinary relay is |
| a-breaker-closes-onto-a-healthy-section-that-is-still-located | M | 1 | verify/regressions/a-standing-verdict-is-closed-onto |
| a-breaker-opens-for-a-lost-source-as-automation-goes-off | M | 1 | verify/regressions/ of that name |
| U11 blind opening in an island, no sags | M | 1 | verify/tests/two_worlds.rs `beside_generation_no_order_feeds_what_a_blind_switch_with_no_sags_cut_off_until_it_is_patrolled` (its story closed onto the fault before). A map that accepts `no_sags` keeps that risk, as docs/relays.md says |
| U12a sensor missing, fails or recovers | M | 1, 5 | Where the failure shows: evidence `no_story_of_failed_sensors...`, regressions/a-shot-ends-a-blind-doubt. Where it never shows: limits page |
| U12b under 5 ms, last poll | M | 5 | limits page; two_worlds.rs |
| U13 healthy suspect energized | M | 1 | evidence `a_breaker_that_has_disproved_a_current_awaits...` (0.7.0 closes at 2,645 ms). The walk 8301144 passes, but the wire change also moved it |
| U17 too short a wait for lockout | M | 1 | evidence `a_switch_that_restarts_on_a_backup_waits...`. Covers ways through one tie; a way over two or more ties can still be longer |
| U97, U98 two faults light one slow indicator | M | 5 | limits page; two_worlds.rs `a_current_that_nothing_dated...`, `a_flicker_that_a_lit_indicator...` |
| U29 a kill loses a verdict's latch | L | 1 | interlock/tests/rules/faults.rs `a_fault_is_announced_only_once_the_driver_has_saved_that`, seen to fail with the mutant saved-before-told |
| a-restart-confirms-a-healthy-suspect-beside-generation | W | 1 | evidence `a_restart_does_not_confirm_a_suspect` |
| a-restart-hides-a-shot-from-a-switch-with-no-sensors | W | 1 | verify/regressions/ of that name |
| a-passing-fault-is-isolated-when-its-source-fails | W | 2 | evidence `a_reclose_with_no_supply_leaves_only_a_suspect...`. The folder stays as dark load |
| U14 wrong verdict in the model | W | 1 | model/tests/no_promise_is_broken.rs `when_a_tie_s_sensor_dies_as_it_closes_onto_a_fault` (walk 9450058 of `junction` failed before) |
| U16 count of shots fooled | W | 1 | evidence `a_dip_that_is_counted_as_a_shot...` (a brief reclose was not played; failed before the dip stopped counting) |
| U43 healthy section located | W | 1 | interlock/tests/rules/faults.rs `a_trip_or_an_indicator_with_no_pickup_in_the_log_names_only_a_suspect`, and driver watch/tests.rs `a_trip_long_after_the_last_pickup...`. Neither was run against the old code, which has no such test of pickups. An invented pickup is outside the contract |
| U44 the same, past a frozen controller | W | 3 | evidence `dead_voltage_sensors_and_a_freeze_through_the_shot...`; 48 runs show it on neither build |
| U48 new store's suspect is `cleared` | W | 1 | evidence `a_restart_as_the_voltage_returns...` (0.7.0: 5 of 12) |
| a-shot-ends-a-blind-doubt | M | 1 | verify/regressions/ of that name |
| cases/islands (4 cases, and wrong verdicts) | M | 1 | evidence `no_story_of_failed_sensors...`; profile `islands`. One kind is left: see the new finds |
| Healthy section located behind an 8 ms relay | W | 1 | bench test_late_elements.py (`a_stamp_ms_that_nobody_has_proved...` seen to fail); two_worlds.rs `one_fault_is_located_and_healed_however_late...` |
| Walk `junction` 9450974 | M | 3 | 20,000 walks of `junction` from 9440000, with every kind of event, close onto no fault. They showed one wrong verdict, which is U14. The prototype's own walk was not replayed |
| Dead-time story 9470008 | M | 1 | faults/stories/always/a-handle-and-dead-sensors-cut-a-dead-time-short |
| Dead-time stories 9470205, 9471370 | M | 1 | The checker's error, now mended: it reads the `reclosing` latch. evidence.rs stories `a-hold-in-a-dead-time-...` (4 and 3 of 5 before) |
| `dnp3 check` calls a relay fit with no handle, hot-line or sag points | M | 1 | bench test_defaults.py `a_relay_that_hides_its_handle...`, both protocols. Not run on 0.7.0, which has no such lack |

## [Ratings](lateness-and-silence.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| an-overdue-close-on-a-spur-stops-all-relief | M | 1 | capacity/blinks.rs `the_nearest_device_that_can_break_fault_current_blinks_once_and_the_overload_stays_off`; the known issue was the same story on 0.7.0. Not where no device above may close again (see below) |
| a-tie-hunts-above-a-sluggish-switch | M | 1 | capacity/lateness.rs, both tests; seen to fail without the rule |
| a-sluggish-close-passes-a-rating | M | 1 | the same tests. The checker now judges a sluggish close at its command, as the contract says |
| U15 an open meets a close after a handle | M | 3 | faults/partings.rs `a_switch_that_opens_for_a_late_handle_does_not_meet_the_tie_s_close`; 430 more aimed runs showed nothing |
| U18 an isolation meets a close | M | 1 | faults/partings.rs `a_close_on_word_of_a_repair_waits_until_the_isolating_switch_has_heard_it`; its script broke Switchgear in 15 of 60 runs before. A frozen isolator is left (see below) |
| U19 a floor kept only by a capacitor | M | 1 | crates/grid/tests/manual_switches_are_folded_away.rs `such_a_grid_is_not_fit_to_provision_and_the_error_names_the_section` (a new check, so the test could not run before). A fleet that already runs such a grid keeps it until it is next provisioned |
| U20 an allowance has no age limit | M | 1 | capacity/hails.rs `a_grant_that_lay_in_a_frozen_controller_is_not_closed_on`; its sweep broke Capacity in 11 of 45 runs on 0.7.0 |
| U21 revisions or a silence hide an overload | M | 3 | pushes.rs `mixed_revisions_hide_no_overload` (passes; not run on 0.7.0). The silence is U20's and U22's |
| U24 stale room from an escrow or a loan | M | 1 | Escrow is deleted. capacity/hails.rs `nor_is_a_loan_that_lay_in_its_frozen_lender`; its script broke Capacity on 0.7.0 |
| U25 a busbar sags more than the import allowed | M | 1 | crates/import/tests/shared_limits.rs `load_with_a_worse_power_factor_can_not_take_the_place_of_a_soft_busbar_s_own`; seen to fail without the bound. Not solved in OpenDSS |
| advice-for-a-whole-feeder-fills-the-processor | W | 1 | The case's script on 120 real processes now exits 0: 1.5 s of processor against 0.5 s with automation on, and `approve` is done. It exited 1 at 4.6 s before. One run, and no test in the tree times it; crates/core/src/plan/memory.rs has the unit test. Each controller still plans once |
| `study` gives "100%"; `faults.csv` omits moves | W | 1 | crates/study/tests/a_study_answers_for_every_fault.rs `it_lists_every_move_that_a_trace_shows`; failed without the fix on small grid 204. The summary now says "that this grid file allows" (no test of the wording) |

## [The record and the gateway](the-record.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| a-gateways-restart-loses-its-waiting-events | L | 1 | larkspur/tests/field/gateway.rs `events_wait_for_a_master_through_a_kill_of_the_gateway_and_a_change_of_addresses` (failed on 0.7.0); DNP3: scada/tests/outstation.py `events_outlast_the_gateway_and_never_pass_for_the_present` |
| U30 a second client takes a master's events | L | 1 | scada/src/tests/outbox.rs `a_client_with_no_name_takes_no_event_from_any_other_even_at_its_address`. Not run on 0.7.0, whose API differs; its own test asserted the loss after a day. Whoever connects from a *named* address is that master (docs/scada.md) |
| U31 a close lands early, and is not logged | L | 1 | driver/tests/bench/test_persons.py `a_dead_switchs_close_that_a_handle_follows_at_once_is_done_and_logged` (failed with the count of openings taken out) |
| U32 DNP3 drops a change, or misses a restart | L | 4 (change), 1 (restart) | dnp3/tests/stack/master_events.rs `a_bounce_that_comes_again_with_the_same_stamp_is_a_gap_and_a_pulse_with_two_stamps_is_a_repeat` (DNP3 numbers no events, so it is a gap), `a_read_only_master_that_pauses_for_as_long_as_a_restart_takes_the_bit_for_a_new_one`. Both failed without the fix |
| U49 an `open` and a reclose are not logged | L | 1 | driver/src/watch/tests.rs `an_open_that_meets_a_reclose_with_no_supply_shows_the_reclose_too` (failed without), node/src/log/moves.rs `so_is_one_that_fed_nothing_and_that_only_the_count_of_openings_shows`. Unit tests only; the lab's ideal gear counts no openings |
| report-uses-todays-grid | W | 1 | larkspur/tests/field/reports.rs `a_past_outage_keeps_its_customers_when_the_grid_gets_more`, `the_figures_are_not_known_once_a_bypass_has_taken_a_log_away`. The failure before is the known issue's script; these tests were not run on 0.7.0. The bypassed controller's outage is NOT KNOWN, not recovered |
| a-kill-in-a-stall-holds-the-controllers-own-open | W | 3 | 96 aimed runs on stalling lines hold nothing: orders/witnesses.rs `a_kill_while_a_stalling_relay_has_yet_to_show_an_isolation_holds_nothing`. Nor does its old script, on 100 network seeds. The aimed runs were not tried on 0.7.0, and the cause was never traced |
| U50 a close is put down to protection | W | 1 | node/src/log/moves.rs `a_close_that_was_counted_while_the_controller_was_down_has_no_cause`, `nor_has_one_that_was_counted_while_it_was_frozen` (failed without) |
| U53 a move is logged under an approver's name | W | 1 | node/src/desk/tests.rs `neither_a_waiting_close_nor_an_approval_gives_its_name_to_an_opening_with_the_same_id` (failed without) |
| U58 the console shows one feed of a parallel | W | 1 | web/pages/tests/dispatcher.test.js `a parallel shows every feed` (failed on 0.7.0; the page is told of the parallel, since the lab makes none) |
| U95 a late time marked valid (with U96) | W | 3 | driver/tests/bench/test_dnp3_makes.py `a_trip_over_a_slow_serial_line_is_timed_truly_or_not_at_all`: 730 ms late, and not timed. It reads `events`, which shares its rule with SCADA |
| U3 a waiting SCADA select ends a later hold | M | 1 | larkspur/tests/field/gateway.rs `a_waiting_select_ends_no_hold_that_was_renewed_meanwhile`; DNP3: scada/tests/outstation.py `a_waiting_select_ends_no_renewed_hold_and_one_after_a_quiet_spell_does` (failed without the fix). Each also has a command done the first time on a quiet link. A select that waits inside its master stays under Decisions |
| U33 IEC 104 is open; DNP3 checks no revocation | S | 1 | outstation.py `with_tls_a_certificate_gives_the_right_to_command` (its revocation failed on 0.7.0), c104_master.py `a_certificate_gives_the_right_to_command_until_it_is_revoked`, field/gateway.rs `beyond_loopback_plain_text_must_be_asked_for`. The DNP3 *driver* still checks no list for its relay's certificate |
| U38 masters share one tag | S | 1 | outstation.py `each_master_has_its_own_tag` (failed on 0.7.0). Two gateways whose masters have no names still share `SCADA` |
| U51a the console calls running controllers silent | W | 1 | scripts/starve_watcher.py on 600 real controllers: 286 to 600 called silent at five levels of starvation before, and none after. operator/src/watch/tests.rs `a_starved_watcher_calls_no_controller_silent_...`, `an_answer_that_is_read_late_makes_no_controller_silent`. It plays `ask status`, which shares the console's watcher. Not run at 12,000 |
| U55 SCADA shows "unknown" as a refusal | W | 1 | outstation.py `a_command_to_a_controller_that_dies_has_an_unknown_outcome` (failed on 0.7.0); gateway/tests.rs `a_refusal_and_an_unknown_outcome_have_values_of_their_own` |
| a-year-with-no-log-reports-zero | W | 1 | field/reports.rs `a_year_from_before_the_fleet_started_is_not_known`; the case's script says BUG on 0.7.0, and now gets exit 1 |
| The console hides a bypassed switch; "0 faults"; a blink for a refused `normalize`; a `release` without its tag | W | 1 | dispatcher.test.js, four tests (all failed on 0.7.0) |
| The console drops an "Outcome unknown" | L | 1 | dispatcher.test.js `an unknown outcome stays until it is dismissed, and every page lists each order with its giver` (failed on 0.7.0) |

## [Orders and reasons](answers-to-orders.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| `automation on --all` turns on a feeder that somebody else turned off | M | 1 | orders/modes.rs on_for_all_undoes_only_off_for_all; field/status.rs on_for_all_leaves_a_feeder_off_…. The same orders turned it on under 0.7.0's programs; the tests themselves were not run on the old code |
| A second `tag` in one name replaces the first permit | L | 1 | field/holders.rs a_second_permit_in_one_name_…. The same orders replaced P-1 under 0.7.0's programs |
| a-loop-behind-a-later-hold-is-called-busy | W | 2 | Its script is now crates/verify/true-answers/a-loop-behind-a-later-hold-has-a-reason. 0.7.0 calls the loop busy there. Now it is left to an operator, as the promise has it |
| a-refused-close-leaves-another-switch-open | W | 2 | orders/answers.rs a_close_that_fails_after_its_ring_was_cut_names_the_cut. Folder renamed a-failed-close-leaves-another-switch-open |
| a-repeated-tag-hangs-again-at-another-switch | W | 1 | field/repeats.rs the_repeat_of_a_lifted_tag_… (seen to fail with half the fix) |
| an-approve-is-done-in-vain-after-dead-voltage-sensors | W | 2 | orders/answers.rs an_approve_is_not_done_if_…. Folder renamed an-approve-is-refused-after-dead-voltage-sensors. Only this cause is read back: an approve that a newer outage or repair has spent is still "done" |
| automation-goes-off-again-when-a-link-heals | W | 2 | orders/answers.rs a_setting_that_is_not_confirmed_…. The answer no longer foretells; the feeder still goes off again, as the manual says, so no folder |
| U47 the repeat of a done `untag` is refused | W | 1 | field/holders.rs the_repeat_of_a_done_untag_is_not_refused_… (seen to fail) |
| U57 an opening races a refusal of `normalize` | W | 3 | orders/answers.rs a_fault_that_opens_a_tie_as_a_return_to_normal_is_refused_… (20 offsets, one grid) |
| a-close-is-served-after-its-trip | W | 1 | regressions/a-close-is-served-after-its-trip (fails on 0.7.0) |
| A close that a handle undoes within 20 ms is "outcome unknown" | W | 4 | Two worlds, and it says that it does not know: orders/answers.rs a_close_that_may_have_landed_…. The checker still counts it against True answers behind a relay |
| a-restart-with-an-overdue-close-is-called-a-silence | W | 1 | orders/witnesses.rs a_close_that_is_overdue_across_a_restart_…. The old folder's script is what failed on 0.7.0 |
| load-before-a-bypassed-switch-sheds-load-that-fits | W | 2 | Played: the shortfall is told as presumed, for load above its plan |
| a-fall-at-a-trip-is-not-borne-out | W | 2 | orders/witnesses.rs line_that_is_dark_for_a_doubt_… (the remedy is replayed) |
| a-frozen-switchs-hold-binds-line-that-was-fed-since | W | 2 | the same |
| a-hold-binds-a-side-that-it-never-fed | W | 2 | the same. Its refused `normalize` (holds 1482) was not played again |
| a-jammed-cut-is-told-as-lack-of-room | W | 2 | the same. Folder renamed a-jammed-cut-keeps-load-that-fits-dark |
| a-member-that-stays-out-of-step-is-called-silent | W | 2 | the same. Folder renamed a-member-that-stays-out-of-step-leaves-a-doubt |
| a-bypass-counts-warm-load-as-cold | W | 2 | the same |
| a-tie-closes-from-a-held-island-and-strands-its-feeder | W | 2 | Played: the hold is told as presumed |
| a-cut-in-place-of-a-jammed-one-outlasts-the-jam | W | 2 | Played: it says "given up for an overload" |
| a-compensated-model-is-refused | W | 2 | Import now says that the collapse is by its own bound, and that the model holds. Its script was played; no test pins the sentence |
| merged-section-reads-too-low | W | 2 | Every shortfall on a grid with impedances is told as a bound (orders/witnesses.rs an_order_that_may_fit_…). Its own script was not played again |
| ties-pay-twice-for-a-compensators-lift | W | 2 | the same |
| a-relays-tag-lingers-in-a-dark-ring | W | 2 | Played: `tags` lists it as not confirmed; field/handed_on_tags.rs. SCADA still shows the sections as tagged, which they are for the interlock |
| advise-only-is-told-as-a-hold-on-another-branch | W | 3 | Its script is now crates/verify/true-answers/advise-only-is-not-told-as-a-hold-on-another-branch. 0.7.0 gives the false reason there. Now the first `release` is refused for the handle, so the state that had it is not reached |
| a-sensor-that-dies-at-a-trip-hides-the-next-fault | W | 2 | A doubt no longer blames a sound fault sensor (orders/witnesses.rs). Locate still breaks |
| a-normalize-is-refused-for-load-that-would-stay-warm | W | 2 | orders/witnesses.rs an_order_that_may_fit_is_told_what_was_counted |
| the-bound-on-losses-refuses-an-order-that-fits | W | 2 | the same |
| radios-congest-on-the-largest-sections | W | 1 | [A swamped radio says so](a-swamped-radio.md). mesh/tests/suite/radio.rs `a_swamped_radio_is_not_taken_for_a_dead_one_and_a_dead_one_is_still_found`, seen to fail without it. Its own storm gave no false answer on four seeds |
| a-fault-last-heard-of-falls-back-to-busy | W | 1 | regressions/ of that name (fails on 0.7.0) |
| a-last-trip-is-told-as-about-to-reclose | W | 1 | regressions/ of that name (fails on 0.7.0). It passes as presumed, by replay |
| U56 `unreachable` blames nobody, or a running member | W | 1 | orders/witnesses.rs a_close_that_is_overdue_… plays both halves. With no cause, it now says so. A stalled census is now told as a lacking report (`why_stranded`), which has no test of its own |
| U59 a kept cover is called a relay's tag | W | 1 | crates/operator/src/fleet/tests.rs a_cover_that_no_panel_has_… (its old expectation was the false answer); field/handed_on_tags.rs |
| U63 a loop stays `busy` | W | 3 | orders/witnesses.rs an_outage_as_the_tie_of_a_loop_first_starts_… (20 offsets, one grid). `busy` also now says that no cause is known |
| U89 low voltage names the breaker | W | 1 | orders/witnesses.rs a_refusal_for_low_voltage_names_the_tie. The same grid names the breaker under 0.7.0 |
| U92 `why` stops naming a hold | W | 3 | orders/witnesses.rs a_hold_is_still_named_after_a_close_between_two_dark_sections |
| dark-after-the-repair | W | 2 | orders/witnesses.rs a_shortfall_names_normalize_…. Not blinking live load is by design, so no folder |
| false-no-capacity | W | 1 | regressions/a-shortfall-for-load-that-has-just-fallen (fails on 0.7.0). The source's excess had ended 3 s before, and was still counted. It passes as presumed, by replay |
| no-refusal-behind-a-stalling-relay | W | 2 | Played: nothing false is said, and the refusal is 0.1 s late. It is lateness, of the kind in modbus/a-stalling-relay-misses-deadlines. No new test |
| ties recall each other by old records after a `normalize` is over (switchgear 2307) | M | 1 | orders/swaps.rs the_record_of_a_frozen_tie_recalls_nobody_…. Its first story moved T on the build before the fix; the variant with a third feeder was run only after |

## [The checker](comparing-with-the-last-landing.md)

| row | class | way | evidence |
| --- | --- | --- | --- |
| the-checker-blames-a-normalize-for-the-next | W | 1 | crates/verify/regressions/one-normalize-blinks-load-just-after-another (0.7.0's `sim` says "Broken: True answers" on it; passes now) |

## Found since, and closed

| row | class | way | evidence |
| --- | --- | --- | --- |
| a-waiting-select-ends-a-renewed-hold | M | 1 | The same two tests |
| a-waiting-select-feeds-line-behind-a-hold-that-the-gateway-cannot-hear | M | 1 | field/gateway.rs `a_waiting_select_feeds_no_line_behind_a_hold_that_the_gateway_cannot_hear_of` (failed without the fix) |
| a-waiting-select-feeds-line-behind-the-next-substations-hold | M | 1 | field/gateway.rs `a_waiting_select_feeds_no_line_that_the_next_substation_has_darkened_meanwhile` (failed without the fix) |
| a-restart-in-a-dead-time-gives-a-hint-too-soon | M | 1 | The same test, story of that name (5 of 5 before). Its `inherited` line is deleted |
| a-second-trip-in-an-island-hides-the-nearer-fault | M | 1 | The same test and story (4 of 5 before), and `in_an_island_a_nearer_fault_that_takes_a_reclosers_current_is_not_closed_onto`. With no recloser and one pickup it remains, as the next row |
| sensors-that-die-in-an-island-make-two-currents-look-like-one | M | 1 | evidence.rs `no_story_of_failed_sensors...`, story of that name (4 of 5 before) |
| two-trips-close-together-hide-the-nearer-fault | M | 1 | crates/verify/tests/faults/evidence.rs `no_story_of_failed_sensors_breaks_an_always_promise`, story of that name (failed on 1 of its 5 seeds before). Exits are counted against entries |
| a-frozen-isolator-opens-into-a-close | M | 1 | faults/partings.rs `a_switch_that_wakes_to_old_word_of_a_fault_does_not_open_into_the_close_that_follows_its_repair`. It was the known issue's script that was seen to fail before and pass after |
| a-handle-at-a-trip-in-an-island-isolates-in-the-dead-time | M | 1 | The same test, story of that name (5 of 5 before) |
| a-tie-with-a-lost-store-relieves-nothing | M | 1 | The regression of that name, which failed before. Its neighbours hand its last setting back. If they have all restarted too it waits, and `ask why` says so (no test of that) |
| a-blink-behind-a-relay-ends-before-its-cut | M | 1 | crates/verify/regressions/ of that name, which failed before. The blink is now a handshake |
| a-blink-is-commanded-in-a-dead-time | M | 1 | capacity/blinks.rs `a_breaker_that_has_just_tripped_recloses_and_does_not_blink`; seen to fail without the rule. On other network seeds its story has the blink end the fault's current, and that fault is only suspected (a-fault-that-a-blink-ends-is-only-suspected, lateness) |
| a-close-passes-a-capacity-as-a-cut-link-heals | M | 1 | The regression of that name, which failed before. The same cause |
| a-tie-closes-onto-known-overload-as-a-slow-link-recovers | M | 1 | The regression of that name, which failed before. The same cause |
| an-island-outlasts-the-blink | M | 1 | The regression of that name, which failed before |
| an-overdue-close-stops-relief-with-automation-off | M | 4 | capacity/blinks.rs `a_breaker_that_may_not_close_again_does_not_blink_and_the_tie_says_why_it_waits` has both worlds (the close lands on healthy line, or on a fault) and the answer; `the_order_that_the_tie_names_ends_that_overload`; docs/what-holds.md. Relieve is still missed, and the folder stays |
| load-that-was-given-up-comes-back-above-an-overdue-close | M | 1 | The regression of that name, which failed before. A source's breakers now tell each other at once of load above its plan |
| A SCADA command to lift a tag, report a repair or turn automation on is dated by its arrival. Read, and not played | M | 1 | field/gateway.rs `a_waiting_select_lifts_no_tag_...`, `a_waiting_select_reports_no_repair_...`, `a_waiting_select_turns_on_no_automation_...` (failed without the fix) |
| Line that was joined in the dark and later left is not dated by the newer hold. Read, and not played | M | 1 | Same file, `line_that_was_joined_to_a_newer_hold_is_not_fed_by_an_older_close`. Its story broke Holds before the rule |
| A join in the dark meets an older close, in one walk of the model | M | 1 | The walk broke Holds before the rule, and passes now. crates/interlock/tests/rules/held_lines.rs `an_allowance_to_join_over_a_bar_goes_with_the_key` was not itself run without it |
| damage-at-the-end-of-the-event-file-is-not-told | L | 1 | scada/src/tests/event_file.rs `a_file_that_has_lost_its_end_anywhere_...`, `a_file_that_is_removed_or_has_a_damaged_first_line_is_told_as_a_loss`. Its known-issue script showed the bug before, and not in five tries after; these tests were not run on the old code. If the count beside the file is lost too, it looks like a first start |
| a-tag-in-local-mode-is-lost-to-old-images | L | 1 | driver/tests/bench/test_stores.py a_tag_that_was_hung_in_local_mode_outlasts_old_images_of_every_computer, which failed on 2211d41c over Modbus, and passes over DNP3 too. It rests on a relay that counts in local mode, or whose log or `panel_opens` shows the spell; docs/what-holds.md lists that assumption |
| A switch that a person opens and closes between two readings leaves no line in the log. Read, and not played | L | 1 | driver/tests/bench/test_log.py `a_switch_that_a_person_opens_and_closes_between_two_readings_is_logged` (failed without the fix on DNP3, Modbus and polled Modbus). It needs the relay's count of openings, and a running controller; a controller's restart is named as a gap |
| A holder's second tag is accepted if either has no reference, and one lift ends both | L | 1 | Two tags are one only if their references are equal. crates/larkspur/tests/field/holders.rs `a_tag_with_no_reference_is_another_permit_than_one_that_has_one`; its first two orders, played with no kept test on the build before, were both done. Two tags of one holder that both lack a reference are still one tag, as the manual says |
| an-old-fleets-revocation-is-not-passed-on | S | 1 | field/revocations.rs a_controller_that_missed_the_revocation_of_a_fleet_with_no_signing_key_takes_no_key, which failed on 2211d41c |
| two-neighbours-that-missed-a-revocation-obey-the-key | S | 4 | Was way 1. Refusing every key also refused a dispatcher's `open` on a whole feeder, with one dead controller beside its tie. field/revocations.rs two_neighbours_that_missed_a_revocation_take_only_what_protects_while_they_hear_only_each_other has both worlds. They take what protects from a good key and a revoked one alike, and refuse the rest with that doubt; docs/what-holds.md has the line |
| The DNP3 driver checks no list of revoked certificates for its relay | S | 1 | driver/tests/bench/test_dnp3.py `a_relay_whose_certificate_is_revoked_is_dropped`; dnp3/tests/stack/revocations.rs. Before the fix the driver had no option for a list, so the test could not start it |
| An older list of revoked certificates, put back at the gateway, readmits a master | S | 1 | dnp3/tests/stack/revocations.rs `only_a_newer_list_readmits_a_peer_even_after_a_restart`, at both ends of the line. The same story on a real gateway readmitted the master before the fix, and not after; the test itself was not run on the old code |
| a-damaged-list-of-revocations-locks-every-master-out | W | 1 | dnp3/tests/stack/revocations.rs `a_list_that_the_authority_did_not_sign_locks_nobody_out`. Its known-issue script showed the bug before, and not in five tries after; this test was not run on the old code |
| a-report-calls-its-figures-known-after-a-lost-log | W | 1 | operator/src/record/tests.rs `a_log_that_was_lost_since_the_period_began_leaves_the_indices_not_known`. Its known-issue script showed the bug before, and not in five tries after; this test was not run on the old code |
| a-restarted-gateway-calls-a-command-that-acted-refused | W | 1 | scada/src/gateway/tests.rs `the_outcome_of_an_earlier_gateways_command_never_passes_for_that_of_the_last`. An outcome of 0 now means no command since the gateway started. Its known-issue script showed the bug before, and not in five tries after; this test was not run on the old code |
| a-repair-in-a-shot-is-lost-in-an-island | W | 2 | evidence.rs story of that name (3 of 5 before). a4 is now only a suspect, and stays dark until it is reported repaired, as in a-suspect-outlasts-its-fault |
| a-switch-that-missed-a-spell-names-a-hold-that-has-ended | W | 1 | Regression `a-switch-wakes-after-a-spell-that-it-missed`, which failed first. One run in 1,400 of `missed-spells` still names such a hold, under the last row |
| sensors-that-die-in-an-opening-hide-what-it-darkened | W | 1 | Regression `sensors-die-in-an-opening`, which failed on 28 of 31 seeds before, and on none after |
| a-pulled-handle-is-told-as-a-hold-that-a-release-would-end | W | 1 | Its script showed it before, and not after. orders/witnesses.rs `every_section_behind_a_pulled_handle_is_told_that_it_must_be_raised`. A held switch outside the speaker's domain is still named with no word of its handle |
| the-repeat-of-a-lifted-tag-is-done | W | 1 | Its script showed it before, and not after. crates/node/src/desk/tests.rs `the_repeat_of_a_protection_that_has_been_lifted_is_not_done`, and three field tests that used to expect "done" |
| a-hold-below-is-named-for-the-line-above-an-overdue-close | W | 1 | The regression of that name, which failed before |
| a-close-that-gives-way-is-called-busy | W | 1 | crates/verify/true-answers/a-close-that-gives-way-names-its-own-cause, which failed before |
| a-hold-is-blamed-while-its-close-is-overdue | W | 1 | crates/verify/true-answers, under the same name. It failed before |
| a-mode-is-blamed-while-a-fault-shuts-the-route | W | 1 | crates/verify/true-answers, under the same name. It failed on 4 of 30 seeds before |
| a-release-is-refused-for-a-fault-that-is-not-there | W | 2 | The answer is presumed, and its remedy ends it: crates/verify/true-answers, under the same name, which failed before. The release is still not done, so the known issue stays |
| a-release-is-refused-for-a-relays-tag-that-is-not-in-its-way | W | 1 | crates/verify/true-answers/a-relays-tag-is-behind-a-silence, which failed before |
| `a-log-dates-a-trip-before-an-order` gives a false `held_open` on 2 of 200 seeds. Untraced | W | 1 | A hold's age had one byte. crates/verify/true-answers/a-trip-that-is-shown-late-keeps-its-date failed before, and orders/witnesses.rs `a_close_just_after_a_trip_is_done_however_late_the_driver_shows_that_trip` plays 200 seeds |
| `keys push` says that a grid is waiting, after 0.7.0's `keys revoke` has reached nobody | W | 1 | field/changes_are_checked.rs folders_that_an_earlier_release_never_pushed_are_not_called_a_new_grid, which failed on 2211d41c. It is still refused, and now says that it can't tell what those folders hold |
| a-store-lost-in-a-held-switchs-close-is-told-as-busy | W | 1 | The overdue move is named. crates/verify/true-answers, under the same name, which failed before |
| a-close-lowers-the-voltage-and-a-full-branch-passes-its-rating | M | 1 | The merged section gets the floor at which the manual switch's losses still fit. crates/verify/regressions/a-close-lowers-the-voltage-and-a-full-branch-passes-its-rating broke Capacity before, and holds now. crates/grid/tests/manual_switches_are_folded_away.rs `a_manual_switch_that_its_losses_nearly_fill_raises_its_section_s_floor`. |
| The checker and the plant disagree on a dead time | W | 1 | The checker's error. verify/regressions/a-sequence-starts-afresh-while-current-flows-on (failed before) |
| Other kinds of false reason in CI's swarms | W | 1 | New, and cured. Each has a folder in crates/verify/true-answers that failed before. One was the checker's own error |
| a-hold-is-named-past-a-cut-link-after-it-has-ended | W | 1 | It stopped showing once a controller that names another's hold watched that neighbour. Its own files are now crates/verify/regressions of that name |
| A `transfer` is refused as a pair that makes no transfer, when a tie has closed and its controller died before it said so | W | 1 | crates/verify/regressions/a-transfer-beside-a-dead-tie-is-called-a-bad-pair. A refusal waits until a death would have shown |
| A `transfer` whose load comes back can end as `unreachable` with no cause | W | 1 | crates/verify/regressions/a-transfer-whose-load-comes-back-names-no-cause and a-transfer-in-anothers-blink-names-no-cause |
| A `transfer` beside a frozen controller can be refused for room | W | 1 | crates/verify/regressions/a-transfer-beside-a-frozen-switch-is-refused-for-room. The same rule. A booking through the frozen switch seems to be counted twice, which is unchanged; a longer freeze was not tried |
| If a transfer's opening lands in a dead time and its controller restarts, a switch beside it can open before the reclose | M | 1 | Already cured now, probably by the rule for a hint after a restart in a dead time. crates/verify/regressions/a-restart-after-a-transfer-in-a-dead-time-isolates-too-soon (shrunk) breaks Ride-through on an earlier build and holds now |
| A switch that restarts closed passes no word of a join, so line beyond an open switch is fed | M | 1 | New. starved.rs `no_hold_is_broken_in_a_storm_on_starved_controllers` failed first |
| An import of an unbalanced OpenDSS model lets a transfer overload one phase | M | 1 | crates/import/tests/oracles/unbalanced.py: 10 of 459 storm layouts were unsafe with the margin (a line at 137%), and 0 of 699 on unseen models with the search. Also crates/import/tests/unbalance.rs. It is a search and no bound, and docs/what-holds.md says so. |
| The same for an unbalanced CIM, pandapower or table model, or with `--manual` | M | 1 | The margin is deleted, and every unbalanced model gets the search. crates/import/tests/cim.rs `a_load_s_records_say_which_phases_a_transfer_loads`; unbalance.rs `a_line_with_no_matrix_is_taken_to_have_a_long_way_back` and `a_switch_that_is_kept_as_manual_does_not_end_the_search`. These three were not run without the fix: the failure was seen only on OpenDSS models, with the same margin. A line with no matrix has an assumed zero sequence, and pandapower's asymmetric loads have no test of their phases. |
| a-silent-tie-costs-the-backup-its-own-section | M | 1 | capacity/blinks.rs `a_backup_gives_up_none_of_its_own_load_for_a_silent_tie_and_says_that_it_is_overloaded`; the test that it replaces asserted the opposite. silent_tie.rs is deleted, and the checker judges "No other load is given up" |
| a-silent-tie-takes-the-room-of-the-backups-own-load | M | 1 | The same test: no switch opens above a silent tie |
| a blink's chooser books the backup's room, and leaves its feeder dark | M | 1 | The regression a-blinks-chooser-books-the-backups-room, shrunk from a run that failed without the fix |
| a recloser blinks with no room to close again | M | 1 | capacity/blinks.rs `a_device_that_would_have_no_room_to_close_again_leaves_the_blink_to_one_above`; seen to fail |
| line beyond an overdue open stays `busy` | W | 1 | The regression line-beyond-an-overdue-open-stays-busy, shrunk from a run that failed without the fix |
| line through the section of an overdue close stays `busy` | W | 1 | The regression line-through-an-overdue-closes-section-stays-busy, shrunk from a run that failed without the fix |
| generation two hops down hides load from a close | M | 1 | The regression generation-two-hops-down-hides-load-from-a-close, shrunk from a run that failed without the fix |
| a tie that thaws passes its source's capacity | M | 1 | The regression a-tie-that-thaws-passes-its-sources-capacity, which failed without the fix |
| a sluggish tie's blink keeps the backup dark | M | 1 in part | capacity/blinks.rs `a_tie_whose_own_move_was_just_overdue_asks_for_no_blink` (the swarm run failed without the rule; this test was not run without it). A tie's first slow move can't be foreseen, and the backup is then dark until it lands; the checker excuses that as a sluggish move |
| a hold is presumed though its close is overdue | W | 1 | The regression a-hold-is-presumed-though-its-close-is-overdue, which failed without the fix |
| A DNP3 file, data set or maker's own object stops the driver (untested list, Hangs) | L | 1 | driver/tests/bench/test_dnp3_makes.py `a_file_or_a_makers_own_object_among_the_values_stops_nothing`, `a_makers_own_event_is_a_gap_and_hides_no_handle`; both failed on 2211d41c |
| An overflow bit that sticks keeps its controller down (untested list, Hangs) | L | 1 | test_dnp3_makes.py `an_overflow_bit_that_stays_set_is_named_and_stops_no_healing`, `a_true_overflow_behind_a_bit_that_stays_set_is_a_gap`; both failed on 2211d41c |
| A shot in the dark passes for the one before; an old exit dates a new current (`islands` 741, 1617) | M | 1 | New. evidence.rs stories `a-shot-in-the-dark-passes-for-the-one-before`, `an-old-exit-dates-a-new-current` |
| A switch with no sensors opens in a dead time, or after its reclose has held (`islands` 2643, 2579) | M | 1 | New. evidence.rs stories `a-blind-switch-opens-in-a-later-dead-time`, `a-blind-recloser-opens-before-its-load-shows` (5 of 5 before) |
| A suspect that was never faulted is `cleared` (`islands` 2508) | W | 1 | New. evidence.rs story `a-healthy-suspect-is-cleared` (5 of 5 before its fix). A suspect that an earlier life named can still be `cleared` when voltage ends it |
| An old exit clears a new fault after a reset (`islands` behind the ordinary relay, 9101129) | M | 1 | New. evidence.rs story `a-reset-hides-that-an-exit-is-old` (its first seed failed before) |
| Both sensors of an entry die at the trip, and a healthy section is located (9101275) | W | 1 | New. evidence.rs story `both-sensors-of-an-entry-die-at-the-trip` (its first seed failed before) |
| `return` energizes line that somebody else's `open` or `unload` was keeping dark | M | 1 | New, and never released. Seen by hand on the programs before the fix. crates/larkspur/tests/field/planned_work.rs, `a_return_leaves_a_hold_that_somebody_else_set_before_the_work_or_during_it` and `a_return_of_the_wrong_section_does_not_energize_held_line` |
| `return` feeds a section through its tie, though a hold further up darkened it | M | 1 | New. Found by reading, and not run before the fix. crates/operator/src/inquiry/work/tests.rs, `a_section_is_not_fed_through_a_tie_if_a_hold_further_up_darkened_it` |
| A `return` that is given again while a switch is closing feeds from the wrong side, and stops | M | 1 | New. Seen by hand before the fix; no promise broke. The same file, `a_return_is_not_planned_round_a_switch_that_is_still_closing` |
| A held switch vouches for the way across a close and an opening at its panel that its frozen controller missed | M | 1 | New with the way. crates/interlock/tests/rules/panels.rs, `a_held_switch_vouches_for_no_time_before_its_newest_hold`, failed first. Also shown, and shown cured, on real processes |
| A tie that is closed and opened at its panel while its controller is frozen bars nothing | M | 1 | panels.rs, `a_tie_bars_the_line_that_it_fed_unseen`, failed first. Also on real processes. It cures the first section, from when the controller wakes |
| On a busy machine, 88 bench relays of IEEE 9500 opened healthy sections on a fault's path | W | 3 | They were suspects. A busy replay made the same 14 moves, with three suspects and no faulted section. The bench's stamps were 59 ms late, where its map allows 48. Stalled drivers and controllers (0.3 to 3 s) healed rightly. An element over twice `stamp_ms` late does get a healthy section called faulted, which is outside the assumptions. crates/driver/tests/bench/test_late_elements.py `a_stamp_a_little_later_than_stamp_ms_makes_suspects_and_no_wrong_verdict`; [real networks](real-networks.md#on-bench-relays) |
| a-stuck-overflow-bit-hides-a-loss-behind-short-answers | M | 1 | Never released. dnp3/tests/stack/master_events.rs `a_full_queue_shows_behind_a_stuck_overflow_bit_though_it_is_given_out_in_short_answers`, which failed first |
| a-jammed-tie-makes-the-blink-hunt | M | 1 | crates/verify/tests/capacity/blinks.rs, `a_tie_that_has_jammed_in_a_blink_asks_for_no_other`, seen to fail without the rule |
| a-rival-takes-the-room-that-a-blink-frees | M | 1 | crates/verify/regressions of that name, seen to fail without the rule |
| The audit's O6 accepts any outcome for the repeat of an ended protection | W | 1 | It now demands the unknown outcome. Read, with no test of its own |
| One rating in kVA or amperes gives Restore a 10% margin on every rating | W | 1 | The margin is given only with impedances. Read, with no test of its own |
| SCADA can't lift its own tag just after another crew's | W | 1 | New since 0.7.0. scada/tests/outstation.py a_fault_is_worked_to_its_end, which failed before. Each holder's tag now has its own date. field/gateway.rs a_waiting_select_lifts_its_own_older_tag_whatever_other_crews_did_meanwhile also has the stale lift |
| A revoked intermediate authority still admits its masters | S | 1 | New. dnp3/tests/stack/revocations.rs a_revoked_authority_admits_nobody_though_it_is_trusted_and_its_own_list_is_old. The failure before the fix was seen on a real gateway, not with that test |
| One authority's old list holds up another's revocation | S | 1 | New. The same test. The failure before the fix was seen on a real gateway |
| An old copy of the event file, or a missing line, loses events in silence | L | 1 | New. scada/src/tests/event_file.rs an_old_copy_that_is_put_back_under_a_running_gateway_loses_nothing and a_whole_line_that_is_missing_is_told_as_a_loss_once. The failures before the fix were seen on a real gateway |
| A running controller is said not to answer in the storm on case533 | W | 1 | The same rule and test. It was on 14 of 40 seeds, and then on none of 10 |
| The model calls a join a break of Holds when its hold is lifted in travel | W | 1 | The checker's error, once in CI's walks. crates/check/tests/promises/bars.rs has its test, which failed first |
| a-one-sided-reclosers-sensor-dies-at-its-trip | M | 1 | faults evidence::no_story_of_failed_sensors_breaks_an_always_promise, story a-one-sided-reclosers-sensor-dies-at-its-trip. 99f3af49 breaks it on 5 of its 5 seeds |
| a-takeover-in-an-island-is-hidden-by-the-stamps | M | 4 | Safer action: the section is left in doubt and the refusal says so. evidence::in_an_island_a_takeover_just_beyond_twice_the_stamps_error_is_not_closed_onto, and its story, which 99f3af49 breaks on 3 of 5 seeds. On the limits page. Dark load is known-issues/core/a-section-that-may-hide-a-takeover-stays-dark |
| a-tie-that-is-closed-and-opened-by-hand-beside-its-dead-controller-holds-nothing | M | 4 | interlock panels.rs `line_that_was_fed_and_darkened_beside_a_dead_controller_is_left_to_an_operator` and `a_switch_that_opens_in_such_line_gets_no_leave`; both fail without the rule. The folder's script on real processes now says RIGHT. It needs a sound sensor at the key's holder, which docs/what-holds.md and crews.md say |
| a-switch-that-opens-just-before-a-join-lands-takes-leave | M | 1 | orders/joins.rs `a_switch_whose_driver_shows_its_opening_after_word_of_the_join_takes_no_leave`: 6 of its 36 stories break Holds at 99f3af49. Its scenario is a regression |
| a-release-closes-onto-a-fault-that-its-opening-ended | M | 1 | Story a-release-closes-onto-a-fault-that-its-opening-ended in the same test. 99f3af49 breaks it on 1 of its 5 seeds |
| a-generator-or-capacitor-on-one-phase-is-taken-for-balanced | M | 1 | import/tests/unbalance.rs a_generator_a_capacitor_or_a_reactor_on_one_phase_fills_that_phase and three more, seen to fail first; also cim.rs and pandapower.rs. OpenDSS on seeds 2000 to 2059 of oracles/unbalanced.py (now in CI) found 32 of 814 layouts unsafe before |
| an-overflow-hides-a-handle-that-was-raised-again | M | 4 | bench test_persons.py `a_handle_holds_though_both_its_events_are_lost_in_a_gap`, Modbus and DNP3 (not run on the old build). The folder's script now says RIGHT. An open switch is held after an overflow or a relay's restart, and not after a clock step |
| feeding-a-healthy-suspect-ends-the-doubt-above-it | M | 1 | Story feeding-a-healthy-suspect-ends-the-doubt-above-it. 99f3af49 breaks it on 4 of 5 seeds. The recloser's word is deleted, and the rule for takeovers replaces it |
| a-silence-at-a-blink-strands-the-backup | M | 1 | capacity/blinks.rs `a_silence_on_the_way_to_the_source_stops_a_blink_or_lets_it_end`; 99f3af49 strands the backup in 103 of 916 such stories, and this in 0. A silence that comes first now stops the blink, and the overload lasts, which is the known issue an-overdue-close-stops-relief-with-automation-off |
| a-slow-breakers-blink-ends-in-a-hold | M | 4 | capacity/blinks.rs `a_blink_that_lands_late_is_held_as_a_crews_opening_would_be_until_it_is_released` has both worlds and the remedy; docs/what-holds.md warns of it. The behaviour is unchanged |
| a-tag-beyond-the-tie-stops-the-blink | M | 1 | capacity/blinks.rs `a_tag_on_the_line_that_is_cut_off_stops_no_blink_and_names_the_close_that_it_awaits`; its scenario was seen to fail first |
| Load above its plan can pass a rating in amperes with no relief | M | 1 | capacity/currents.rs `load_above_its_plan_is_given_up_once_it_passes_a_rating_in_amperes_or_kva` (99f3af49 moves nothing in that story) and `a_current_that_rises_as_other_load_lowers_the_voltage_is_relieved`. kvar are as planned, not measured |
| A close in the dark frees line beyond another open, held switch | M | 1 | interlock held_lines.rs `word_of_a_join_reaches_the_held_line_though_the_switch_has_been_turned` and `word_of_a_join_outlasts_a_restart_whatever_the_memo_says`. The model's walks that they copy failed first, and pass. expected.txt has no Holds line, and the checker is unchanged |
| a-blink-ends-with-a-rival-in-the-backups-place | M | 1 | crates/verify/regressions/a-blink-ends-with-a-rival-in-the-backups-place, seen to fail first; 17 of 442 aimed stories at 99f3af49, and 0 now |
| U74a dark for a hold that was not in its way | W | 1 | The lost run can't be replayed. Four fresh kinds of a hold that was not in the way are fixed: true-answers a-suspect-behind-a-hold-shuts-its-route, a-hold-is-not-traced-past-a-trip-in-an-island, an-opening-in-an-island-is-only-presumed-to-darken-it, a-hold-is-not-told-over-a-slow-link; each failed first |
| U60 a misdated trip, and closes wrongly answered | W | 3 | driver bench test_slow_disks.py, real processes over Modbus and DNP3: a close behind 8 kinds of slow sync, and a trip through 9 mishaps. Neither shows |
| U45 false low voltage on case533 (with U46) | W | 3 | 40 simulated case533 storms with shifted events, half with 150 short freezes, told no low voltage; not replayed on real processes. A likely cause shows on a small grid (restarts beside a dead controller), is presumed and borne out, and is kept: crates/verify/true-answers/a-worst-case-beside-a-weak-tie-is-told-as-low-voltage |
| a-release-is-done-after-an-unseen-spell | W | 1 | crates/verify/true-answers/a-release-is-done-after-an-unseen-spell; failed first on seed 6 of 30 |
| About 5% of `islands` runs, and some aimed stories of held line, give a false reason. Untraced | W | 1 | true-answers a-member-with-load-and-no-voltage-is-told-as-a-sensor, a-record-calls-no-member-silent-that-answers, a-failed-sensor-must-be-mended-before-a-presumed-bar, a-doubt-comes-before-another-routes-hold and ten more; each failed first. Two rare kinds are left, as the first two NEW rows below |
| a-bypassed-handle-is-told-as-a-failed-sensor | W | 1 | verify bypasses.rs a_sensor_beyond_an_open_manual_switch_is_not_simply_called_failed. The old wording was seen in the issue's run, and the test itself was not run before the fix |
| A `release` is refused for a tag that is not in its way; an old `close` for a doubt that its remedy doesn't end | W | 1 | The old close: true-answers/a-close-is-refused-for-doubt-at-a-held-switch-that-restarted; failed first. The release refused for a tag (holds 351) is the kind of a-tag-from-restarts-on-a-slow-disk-is-unknown-to-the-checker, and closes with it. Seed 310 of stores gives no false answer to an order at 99f3af49 |
| a-close-that-a-handle-cuts-short-is-called-unreachable | W | 1 | true-answers/a-close-that-a-handle-cuts-short-is-called-unreachable, which failed first, and a sweep of 156 races in orders/answers.rs |
| a-close-in-the-dark-just-after-a-trip-gets-no-cause | W | 2 | true-answers/a-close-in-the-dark-just-after-a-trip-gets-no-cause; failed first. It is refused within 5 s for a true doubt: known-issues/orders/a-close-in-the-dark-just-after-a-trip-is-refused |
| a-source-is-called-off-behind-a-stalled-relay | W | 1 | true-answers a-source-is-called-off-behind-a-stalled-relay; failed first |
| a-repair-does-not-end-a-doubt-beside-a-cut-link | W | 1 | true-answers a-repair-does-not-end-a-doubt-beside-a-cut-link; failed first. The reason now says that the repair waits for the silent controller |
| a-remedy-does-not-end-a-lost-stores-hold | W | 1 | verify/true-answers a-remedy-does-not-end-a-lost-stores-hold and a-source-comes-back-before-a-remedy-is-tried; both seen to fail first. A presumed hold is told only once there is a route |
| a-shortfall-is-not-borne-out-past-a-hidden-fault | W | 2 | crates/verify/true-answers/a-shortfall-is-not-borne-out-past-a-hidden-fault, seen to fail first. The answer was true and the replay was wrong (see networks.judge.md); the load stays dark, as low-voltage-beside-capacitors lists |
| a-tag-from-restarts-on-a-slow-disk-is-unknown-to-the-checker | W | 1 | check stores.rs the_tag_of_an_unproved_store_outlasts_a_crews_and_counts_against_restore_from_then; seen to fail first. Another member's tag hid it; the slow disk played no part. The needless tag counts against Restore |
| a-dead-breaker-is-blamed-for-line-beyond-a-suspect | W | 2 | true-answers a-dead-breaker-leaves-a-doubt-beyond-a-suspect; failed first. The reason is presumed and names the close that feeds it. Dark load: known-issues/core/a-dead-breaker-strands-line-beyond-a-suspect |
| False reasons in aimed stories of held line | W | 1 | Its reasons for dark sections: true-answers a-hold-is-not-told-over-a-slow-link, a-reason-is-not-reworded-on-its-last-word, a-frozen-controller-looks-before-it-says-busy; each failed first |
| line-beyond-a-retried-open-stays-busy | W | 1 | regressions line-beyond-a-retried-open-is-told-of-it; failed first |
| a-silence-is-still-told-through-a-second-fault | W | 1 | true-answers a-silence-is-still-told-through-a-second-fault; 8 of 30 network seeds failed first, and 0 of 30 after |
| booked-room-is-told-just-before-a-close | W | 1 | crates/verify/true-answers/booked-room-is-told-just-before-a-close; 99f3af49 breaks Refuse there on 15 of 40 seeds. Beside load above its plan a refusal claims no booking |
| a close that fits is refused for the margin on losses, beside load above its plan | W | 2 | crates/verify/true-answers/a-close-that-lacks-room-would-have-met-a-slow-motor (seed 9400359), seen to fail first. The figure was 5% short and is no longer told; the answer is presumed and borne out. The close is still refused, as the-bound-on-losses-refuses-an-order-that-fits lists. Seeds 9930329 and 9910537 of overloads now only miss the deadline |
| a-bus-only-breaker-and-two-dead-sensors-locate-a-healthy-section | W | 1 | Story a-bus-only-breaker-and-two-dead-sensors-locate-a-healthy-section. 99f3af49 breaks it on 5 of 5 seeds |
| one-sided-switches-and-a-dead-sensor-locate-a-healthy-section | W | 1 | Story one-sided-switches-and-a-dead-sensor-locate-a-healthy-section. 99f3af49 breaks it on 1 of 5 seeds |
| a-release-in-an-island-is-done-with-its-line-dark | W | 1 | true-answers/a-release-in-an-island-is-done-with-its-line-dark and a-release-follows-an-opening-whose-last-sensor-died-in-its-travel; both failed first |
| The checker calls a lockout causeless just after a hold ends (`islands` behind the ordinary relay, 9102734) | W | 1 | The checker's error: the hold's latch still stood at the trip. check reclosing::a_holds_latch_that_outlasts_its_hold_is_cause_to_lock_out_until_it_goes, and a story that 99f3af49 breaks |
| a-transfer-is-blamed-for-line-that-a-person-cut-off | W | 1 | orders/transfers.rs a_transfer_that_a_person_cuts_in_two_names_that_hold_and_the_line_that_stays_dark, and its true-answers folder, which failed first. Two changes to the checker |
| a-close-is-refused-for-the-older-of-two-holds | W | 1 | true_answers.rs a_close_is_refused_for_the_hold_that_followed_the_outage_and_not_for_the_one_that_caused_it; 99f3af49 names A1 in that run |
| a-close-is-refused-for-doubt-beside-a-standing-hold | W | 1 | true-answers/a-close-is-refused-for-doubt-beside-a-standing-hold; failed first |
| a-close-onto-an-island-is-refused-for-a-hold | W | 2 | The handle is now told as presumed, and its remedy ends it: true-answers/a-close-onto-an-island-is-refused-for-a-hold; failed first. The close is still not done |
| a-bypass-makes-the-checker-blame-a-later-hold | W | 1 | check merged_sections.rs what_a_hold_darkened_is_judged_on_the_real_switches_if_one_had_moved_before_its_bypass, in both directions; seen to fail first. Its scenario is in verify/true-answers |
| a-capacitor-gets-no-credit-against-kva | W | 2 | crates/verify/true-answers/a-capacitor-gets-no-credit-against-kva; 99f3af49 tells it as seen. It is now presumed and borne out; the load stays dark, and the folder stays as D |
| a-blink-is-called-causeless-after-a-handle | W | 1 | check capacity.rs a_blink_keeps_its_cause_if_the_slow_move_is_cut_off_too_late_for_word_of_that_to_arrive, in both directions; seen to fail first. Its scenario is in verify/true-answers |
| A tag beside an overdue close is told "no cause is known" | W | 1 | The same test; the scenario was seen to say "no cause is known" first |
| A switch that opens between two joins takes leave from the second | M | 1 | orders/joins.rs `a_switch_that_opens_between_two_joins_takes_no_leave_from_the_second`; its story breaks Holds at 99f3af49 |
| A restart in the travel of a close in held line forgets the hold | M | 1 | held_lines.rs `a_close_in_held_line_that_a_restart_interrupts_joins_no_later_outage`, which fails without the rule; walk long-backup 14904 |
| A holder with a late driver gives leave as a bar ends | M | 1 | regression a-bar-ends-before-its-holder-sees-the-voltage, which failed first |
| A tie whose sensor has just died overrules a newer hold | M | 1 | regression a-ties-sensor-dies-just-before-a-close-and-a-hold, which failed first; 0 of 20 network seeds now |
| Blind switches that are turned in a held island drop a handle's bar | M | 1 | regressions blind-switches-are-turned-in-a-held-island and stand-ins-keep-a-held-island-live, which failed first; 0 of 20 seeds now |
| Blind switches with no load miss a close onto a fault, and vouch for a switch that then closes in held line | M | 1 | regressions a-blind-switch-with-no-load-misses-a-spell and two-blind-switches-miss-a-spell, and orders/joins.rs `a_close_in_held_line_joins_no_outage_that_three_blind_switches_have_missed`, whose stories failed first; islands 5500437 now 0 of 20 seeds |
| the checker calls a silence false where a worst case for it holds the room | W | 2 | check beyond_the_letter.rs a_worst_case_makes_its_silence_a_true_reason_and_excuses_no_deadline, and true-answers/a-worst-case-names-the-silent-controller, which the old program fails. Load stays dark: a-restart-beside-a-dead-tie-fills-a-source |
| a capacitor passes 1.1 p.u. at night on an unbalanced model | M | 1 | import unbalance.rs the_ceiling_holds_when_the_busbar_is_at_its_highest (not seen to fail first); OpenDSS failed seed 2053 of oracles/unbalanced.py before, and passes it now |
| a close that the relay turns down for a handle is told as a jam | W | 1 | orders/answers.rs a_close_that_the_relay_turns_down_for_a_handle_that_it_has_yet_to_show_is_not_called_a_jam; held-line 723318 behind the ordinary relay failed first |
| a lifted tag is named from beyond a frozen controller | W | 1 | true-answers/a-lifted-tag-is-named-from-beyond-a-silence; failed first |
| a release is refused for a fault that has just been cleared | W | 1 | true-answers/a-release-is-refused-for-a-fault-that-has-just-been-cleared; failed first |
| a setting that waited behind a release gets no cause | W | 1 | true-answers/a-setting-waits-behind-a-release-and-gets-no-cause; failed first |
| a hold that ends a spell which the polls missed frees its line | M | 1 | true-answers/a-blind-switch-opens-as-its-source-comes-back, which failed first on 10 of 21 seeds, and orders/answers.rs a_hold_that_ends_a_spell_which_the_polls_missed_keeps_its_line_dark. 400 aimed stories: 160 broke Holds at 99f3af49, and none now |
| a close that waits on blind switches gets no cause | W | 1 | true-answers/a-close-waits-on-blind-switches-and-gets-no-cause; failed first |
| a close is refused for a hold that has long ended | W | 1 | true-answers/a-close-is-refused-for-a-hold-that-has-long-ended; failed first |
| a normalize is told another route's shortfall | W | 1 | true-answers/a-normalize-is-told-another-routes-shortfall; failed first |
| a close behind a release is refused though its move met it | W | 1 | true-answers/a-close-behind-a-release-is-met-by-its-move; failed first on 1 of 31 seeds |
| two returns at once leave the section dark | W | 1 | The later one is not done. carry_out.rs `a_return_that_counted_on_anothers_tag_is_not_done_once_that_has_gone`. The issue's script showed it before and not after; that test was not run without the fix |
| given-up load comes back after two blinks, and the third overload lasts | M | 1 | capacity/blinks.rs `load_that_has_needed_two_blinks_is_left_alone_for_a_minute`, seen to fail without the rule. That load now stays dark for the minute |
| relief in amperes hunts after a cut that rounding made too small | M | 1 | capacity/currents.rs `the_cut_is_enough_however_the_current_was_rounded`; the swarm run with that story hunted first. It came with relief in amperes |
| a tie that thaws closes past a rating in amperes | M | 1 | capacity/currents.rs `a_tie_that_thaws_does_not_close_past_a_rating_in_amperes`, seen to fail first. 99f3af49 does it too |
| behind the ordinary relay a controller reports its switch's old position for over 500 ms | W | 1 | The driver vouched for a reading up to a late stamp. Regressions a-late-stamp-keeps-a-tripped-breaker-shown-as-closed and a-late-stamp-keeps-a-closed-tie-shown-as-open, which both broke Own switch first |
| regressions killed-as-a-fault-is-announced closes onto a located section | M | 1 | Never released. That regression failed first; a restarted controller now tells `cleared` again. 0 of 40 network seeds since |
| the checker calls a starting recloser's copy of a tag causeless | W | 1 | Never released. check's `only_a_recloser_may_start_with_a_copy_of_a_members_tag` |
| a mode is blamed behind a presumed hold | W | 1 | true-answers a-mode-is-blamed-behind-a-presumed-hold; its run failed first |
| a second setting on a long feeder gets no cause | W | 1 | true-answers a-second-setting-on-a-long-feeder-gets-no-cause; its run failed first; after the fix only its own seed was played |
| Three faults in a shot hide the middle one (three-faults-within-a-poll) | M | 4 | A wrong move by the contract, in 47 of 400 aimed runs. Sections between two faults of a shot are now left in doubt. evidence::a_section_between_two_faults_of_one_shot_waits_for_its_own_repair_report. Its two lines of expected.txt are gone |
| A handle cuts the further of two faults off before the trip | M | 1 | The checker's error: the dagger covers it. close_onto_fault::the_nearer_of_two_faults_keeps_that_excuse_if_the_further_is_cut_off_before_the_trip, and a story that 99f3af49 breaks |
| A switch with no voltage sensor hides a takeover | M | 4 | Its exit must look the longer, or the section is in doubt. Story a-switch-with-no-sensors-hides-a-takeover, which 99f3af49 breaks |
| A late reset wipes a current that no sensor counted | M | 1 | Story a-late-reset-wipes-a-current-that-no-sensor-counted, which 99f3af49 breaks |
| Three closes onto a fault beside blind switches and dead sensors in islands | M | 1 | Stories an-island-and-a-dead-sensor-turn-a-trip-round, an-old-exit-with-no-sensors-accounts-for-a-missed-current, a-reset-side-vouches-for-its-switchs-old-exit. 99f3af49 breaks each on every seed tried |
| Two openings by switches whose sensors have died, in a dead time and after a reclose that held | M | 1 | Stories a-recloser-with-no-sensors-takes-its-line-for-left-dark and generation-hides-the-load-of-a-reclose-that-held. Both seen to fail first |
| Five healthy sections located beside dying or blind sensors | W | 1 | Stories sensors-die-as-a-recloser-below-trips, a-one-sided-sensor-dies-just-before-an-outage, old-word-of-no-current-voids-one-that-was-seen, a-one-sided-breaker-and-a-blind-exit-in-an-island, a-breakers-sensor-dies-in-an-island-above-a-blind-exit. All seen to fail first |
| Two openings by reclosers whose sensors die just after a reclose that held | M | 1 | Stories an-entry-that-shows-load-gets-a-recloser-opened and a-reclose-that-held-unseen-cuts-a-ride-through-short. 99f3af49 breaks them on 8 and 10 of 10 seeds |
| A restart drops a verdict with no cleared, and closes into it | M | 1 | Never released. regressions/killed-as-a-fault-is-announced failed on 9 of 20 seeds, and now on 0 of 40 |
| A return on the console doesn't name the line that automation then feeds | W | 1 | work.test.js "a return names the dark line of another feeder that automation may then feed", which failed first. Sections under More sections are not covered, and the manual says so |
| Relief in amperes hunts between two ties | M | 1 | two_ties::no_rival_takes_the_room_of_load_that_was_given_up_and_is_coming_back. The folder's story hunted on 14 of 20 seeds on 6dc58f59, and breaks nothing on 20 now |
| Two ties hunt under a source's capacity | M | 1 | two_ties::load_that_was_given_up_must_fit_with_the_losses_that_it_causes. The folder's story hunted on 15 of 20 seeds on 6dc58f59, and breaks nothing on 20 now |
| A restart after relief lets a close pass a rating | M | 1 | two_ties::load_that_a_silent_booking_hid_counts_as_soon_as_the_silence_ends. Its story broke Capacity on 20 of 20 seeds on 6dc58f59. It and the folder's story break nothing on 20 now |
| A blink with two ties leaves the backup's own load dark | M | 1 | two_ties::each_tie_that_has_a_cut_to_make_opens_in_a_blink. The folder's story broke Relieve on 20 of 20 seeds before, and on none now. It leaves a false reason, filed below |
| Relief in kVA sheds load that a capacitor lets fit | M | 1 | currents::relief_gives_a_connected_capacitor_its_credit. The folder's story failed on 6dc58f59 and passes 20 of 20 seeds now. The Rust test itself was not run on the old code |
| a balanced model with capacitors has no ceiling on voltage | M | 1 | oracles/unbalanced.py from seed 3000, in CI. It failed on 9 of 60 models before the fix, and finds none of 610 layouts unsafe now. A grid that is written by hand has no ceiling |
| an isolate darkens load that came after its plan | M | 1 | field planned_work::a_job_darkens_no_load_that_came_onto_its_switch_after_its_plan (not run without the fix; the folder's script shows the bug on main and not after). Load that comes between the last look and the open is still darkened, but the job is then NOT DONE and names it; that part has only a unit test. audit.work was not run |
| a breaker with no surviving neighbour loses its stops with a new computer | L | 1 | orders stops::a_block_outlasts_a_loss_that_nobody_witnessed_until_its_unknown_holders_are_lifted, and keeper's a_breaker_with_no_witness_doubts_its_stops_unless_its_store_is_its_first_or_from_before_stops. The folder's scenario was seen to break Holds on main and pass after; the new tests were not run without the fix |
| Failed sensors are named in place of a hold | W | 1 | regressions/a-hold-on-the-way-home-is-named-before-failed-sensors; its scenario was seen to fail first |
| A release is refused if the source failed as its switch opened | W | 1 | short_outages a_release_brings_back_line_whose_source_failed_just_as_the_switch_opened, seen to fail first. Its folder's scenario broke Operator on 22 of 40 seeds before and 0 after; 1 of the 40 is left dark below, with a true reason |
| The checker judges a blink's cut by Ride-through | W | 1 | The checker was wrong: Ride-through excepts Relieve. check's ride_through::the_cut_of_a_blink_is_relief_even_if_the_source_fails_meanwhile, in both directions. The folder's story broke on the old checker, and passes 20 of 20 |
| a-releases-close-is-counted-for-a-later-close | W | 1 | promises true_answers::a_releases_close_is_not_counted_for_a_close_behind_it, and its scenario in true-answers (seen false on 6dc58f59). The checker was wrong |
| a-release-is-refused-for-a-doubt-that-a-repair-does-not-end | W | 2 | verify/true-answers/a-release-is-refused-for-a-doubt-that-a-repair-does-not-end: false on 31 of 31 seeds before and 0 after. The release is still refused until each doubt is reported repaired |
| a-close-blames-a-missing-report-for-a-dead-sensor | W | 1 | true-answers/a-close-blames-a-missing-report-for-a-dead-sensor, 31 seeds (seen false on 6 of them first). The close was only waiting for generation to fall, and now goes on waiting |
| a lab cluster is called behind after a push | W | 1 | real_processes a_cluster_calls_behind_only_the_controller_that_a_push_has_missed, seen to fail on the programs of 6dc58f59. The lab now writes its revisions. A provisioned fleet never had it: audit/walks/upgrade_from_0_7.py checks that |
| a normalize names a hold that the checker says is not in its way | W | 1 | promises operator::a_return_to_normal_may_name_a_held_backup_only_for_load_that_cannot_go_home. The original trace was not to hand. 500 aimed stories showed the same complaint 8 times, and in all 8 a release of the named switch let the normalize finish, so the checker was wrong. 0 of 700 after |
| two outside judges are out of date | W | 1 | audit/history: 31 false breaks in 9 rounds before and 0 after, and all 38 forgeries caught. audit.bench seed 93: 1 false break before and 0 after, with 9 new doctored records. The missed forgery came from too wide an excuse, now narrowed |
| a presumed doubt that an event overtakes is judged false | W | 1 | The judge was mended, and a second reader accepted it. remedy.rs a_reason_that_a_handle_has_just_overtaken_is_tried_without_it_but_only_if_it_is_said_there_too, which asserts that the old replay fails. Such a handle made 8 of 102 runs fail, and none of the 8 now does. Seed 6100048 was not replayed |
| a-hold-is-blamed-beside-a-sluggish-move | W | 2 | true-answers/a-hold-after-a-close-in-the-dark-is-presumed, seen to fail first. The load stays dark: known-issues/restoration/a-second-hold-strands-line-that-a-close-had-rejoined |
| an-overdue-move-is-told-after-it-has-become-a-hold | W | 1 | regressions/a-bar-within-an-island-names-a-close; its scenario was seen to fail first. The island stays dark until the named close, which the checker does not count against Restore |
| an automation on that crosses the fleet's stop of one switch is told as unreachable | W | 2 | orders stops::an_on_that_crosses_the_fleets_stop_of_one_switch_names_that_stop, and true-answers/an-on-that-crosses-a-switchs-stop-is-told-as-unknown (seen false on 6dc58f59). The answer is held_open. The order is still not done, kept as known-issues/orders/an-on-that-crosses-a-switchs-stop-is-not-done. Includes a checker change |
| a-close-that-ended-before-a-restart-is-called-overdue | W | 4 | true-answers/a-close-that-ended-before-a-restart-is-called-overdue, 31 network seeds (seen false on 6dc58f59). A move that is found overdue after a restart is presumed, and the replay pulls the handle. The release is still refused |
| a-release-blames-a-running-controller | W | 2 | true-answers/a-release-blames-a-running-controller, 31 seeds (seen false on 6dc58f59). It names the uncleared section in time, and repaired then lets the release go. The checker passes the run, so no folder |
| a normalize names the tie's shortfall and not its own | W | 2 | true-answers/a-normalize-names-the-ties-shortfall, from bypass 5301489, 31 seeds. False at 99f3af49, and already true on main, so nothing was changed. The order is still refused, for a presumed shortfall |
| a-release-names-only-the-first-of-several-doubts | W | 2 | The refusal names the nearest doubt. Its scenario now has only missed deadlines by check --remedies, on 2 seeds (too slow for a test). Now known-issues/core/a-release-waits-for-each-section-in-doubt |
| an automation on at a new breaker, beside a dead neighbour that is then bypassed, ends its stops | L | 1 | The rule of 0914642a cured it where relays count. With no store_count it still showed, and has its own rule: orders new_breakers:: and bench a_new_breakers_on_ends_no_such_stop_on_relays_with_no_store_count, both seen to fail first. Cost: a first start on such a relay gets a stop to lift if it is given an order while a neighbour is down |
| a silent recloser's block is told as confirmed, and a bypassed one is not named | W | 1 | field stops::a_block_is_not_confirmed_while_a_recloser_is_silent_or_bypassed, and SCADA's each_master_has_its_own_stop (seen to fail first). The tester's script showed the bug before. A stop is still done beside a bypassed recloser, and its answer names it |
| a new breaker says that no stop stands while its neighbour is silent | W | 1 | field stops::a_new_breaker_does_not_deny_the_stops_that_a_silent_neighbour_keeps, and the two bench cases. The tester's script showed the bug before |
| under a stop, why names an order that is refused | W | 1 | field stops::why_names_the_stop_that_keeps_a_section_dark_whether_or_not_its_feeder_advises. The tester's script showed the bug before |
| a switch that opens in a takeover's blink is left in doubt (the growth check) | W | 1 | short_outages its_line_is_restored_if_the_controllers_only_moved_its_supply_to_another_feeder, seen to fail first. The growth scenario's first 64 s in sim: 3 of 12 network seeds before, 0 of 40 after. A second takeover before the answer comes is in untested.txt, as dark load |
| an untag is refused for a tag that came after it | W | 1 | field an_untag_that_found_no_tag_is_not_refused_for_one_that_came_after_it, which failed 3 of 3 on the programs of 6dc58f59. Found by audit/history round 9211: refused, and its repeat was done |
| a DNP3 upgrade from 0.7.0 turns faults and held line into suspects | W | 1 | test_dnp3 stamps_that_are_trusted_less_after_a_restart_cost_no_verdict, seen to fail on the programs of 6dc58f59; audit/walks/upgrade_from_0_7.py over DNP3 failed before and passes after |
| behind a driver, the end of the current wiped out the figure for given-up load, so switches hunted | M | 1 | two_ties::a_relay_that_shows_no_current_before_it_shows_the_opening_does_not_wipe_out_what_was_given_up; story seen to fail first |
| a switch beyond the cut closed again on load above its plan, and two ties hunted | M | 1 | two_ties::a_switch_beyond_the_cut_remembers_what_its_own_load_drew; story seen to fail first |
| a restarted breaker judged its first ask without its rating in amperes or kVA | M | 1 | two_ties::a_breaker_that_has_just_restarted_judges_its_first_ask_in_amperes_too; story seen to fail first |
| a doubt is told second to no path, which a real trace can't bear out | W | 1 | hard_cases.rs the_trace_alone_bears_out_every_reason_in_a_hard_case. The same check failed on 200 of 200 runs before, by script; the test itself was not run on the old code |
| status says that an order holds a switch open while it is closed | W | 1 | operator fleet::tests::a_hold_is_not_said_to_keep_a_switch_open_while_it_is_closed, seen to fail first. Found on bench relays behind a driver whose disk hangs; the fix was not played there |
| recloses renew an island until a switch with no sensors forgets its fault | M | 1 | two stories in faults/stories/always; by sim 5 of 5 seeds before and 0 after. 99f3af49 has it |
| a blind spell ends in an island at a switch with no sensors | M | 1 | story in faults/stories/always; 5 of 5 before and 0 after. 99f3af49 has it |
| a blink in an island makes a fault's current look old | M | 1 | story in faults/stories/always; 4 of 5 before and 0 after. 99f3af49 has it |
| a recloser's doubt of its fall ends when its line is fed | M | 1 | story in faults/stories/always; 4 of 5 before and 0 after. 99f3af49 has it |
| an exit that ended early accounts for a missed current | M | 1 | story in faults/stories/always; 2 of 5 before and 0 after. 99f3af49 has it |
