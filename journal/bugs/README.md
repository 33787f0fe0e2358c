# Bugs, by mechanism

<!-- scripts/indexes.py writes this page. -->

Each tells of the design of its day. [The index](../README.md) has the decisions that replaced those.

## capacity (65)

- [A bypass beside a capacitor lets a close pass the voltage floor](capacity/a-bypass-beside-a-capacitor-lets-a-close-pass-the-voltage-floor.md)
- [A bypass counts warm load as cold](capacity/a-bypass-counts-warm-load-as-cold.md)
- [A bypass forgets cold load](capacity/a-bypass-forgets-cold-load.md)
- [A bypass sheds live load that fits](capacity/a-bypass-sheds-live-load-that-fits.md)
- [A cut closes again after a pause above it](capacity/a-cut-closes-again-after-a-pause-above-it.md)
- [A dead spur's excess was forgotten beyond a manual switch](capacity/a-dead-spurs-excess-is-forgotten-beyond-a-manual-switch.md)
- [A light branch counts in full against a bypassed switch](capacity/a-light-branch-counts-in-full-against-a-bypassed-switch.md)
- [A light spur hides load beyond a bypassed switch](capacity/a-light-spur-hides-load-beyond-a-bypassed-switch.md)
- [A spike of load was kept back after it had gone](capacity/a-load-spike-drops-more-after-it-has-gone.md)
- [A lost grant was told as a lack of room](capacity/a-lost-grant-is-told-as-a-lack-of-room.md)
- [An ask for the normal layout was cut down for its losses](capacity/a-normal-ask-is-cut-down-for-its-losses.md)
- [A passed audit ends the next at once](capacity/a-passed-audit-ends-the-next-at-once.md)
- [A petition hid load above its plan](capacity/a-petition-hides-load-above-its-plan.md)
- [A restart let solar hide load above its plan](capacity/a-restart-lets-solar-hide-load-above-its-plan.md)
- [A restarted breaker never asked for relief](capacity/a-restarted-breaker-never-asks-for-relief.md)
- [A restarted tie never relieved an overload](capacity/a-restarted-tie-never-relieves-an-overload.md)
- [A restarted tie picked up the load that it had given up](capacity/a-restarted-tie-picks-up-the-load-that-it-gave-up.md)
- [A rival outran the record of load that a tie had let go](capacity/a-rival-outruns-the-record-of-load-let-go.md)
- [A silence hid load above its plan](capacity/a-silence-hides-load-above-plan.md)
- [The keeper of a source's ledger ignored its own trip](capacity/a-source-s-keeper-ignores-its-own-trip.md)
- [A source's relief was late behind a stuck cut](capacity/a-sources-relief-is-late-behind-a-stuck-cut.md)
- [A spur forgot load that had yet to stand, and a tie hunted](capacity/a-spur-forgets-load-that-had-yet-to-stand.md)
- [A tie hunts above a jammed cut](capacity/a-tie-hunts-above-a-jammed-cut.md)
- [A tie hunts above a sluggish switch](capacity/a-tie-hunts-above-a-sluggish-switch.md)
- [A tie overloads a bypassed switch for good](capacity/a-tie-overloads-a-bypassed-switch-for-good.md)
- [A tie that carried nothing opened and closed for ever](capacity/a-tie-that-hunts.md)
- [A withdrawn ask stayed in the queues above it](capacity/a-withdrawn-ask-stays-in-the-queue.md)
- [A worst case filled a source](capacity/a-worst-case-fills-the-source.md)
- [A tripped breaker on advise only kept its share of the source](capacity/advising-breaker-keeps-its-room.md)
- [A tie on advise only kept its automatic backup dark](capacity/advising-tie-keeps-the-backup-dark.md)
- [A controller woke from a freeze and closed on an old allowance](capacity/an-allowance-that-is-too-old.md)
- [An escrow outlasts word of its trunk](capacity/an-escrow-outlasts-word-of-its-trunk.md)
- [An excess that has ended stays beside a dead controller](capacity/an-excess-that-has-ended-stays-beside-a-dead-controller.md)
- [Asks round a dead controller waited for an answer that could not come](capacity/an-old-borrower-calls-off-a-new-loan.md)
- [An overdue close on a spur stopped all relief](capacity/an-overdue-close-on-a-spur-stops-all-relief.md)
- [An overload shed load that didn't flow through it](capacity/an-overload-on-another-branch.md)
- [A restoration was denied behind closes that could never fit](capacity/ask-denied-behind-doomed-closes.md)
- [Cold load on a spur hides a bypassed switch's overload](capacity/cold-load-on-a-spur-hides-a-bypassed-switchs-overload.md)
- [A denied ask was repeated for 5 s](capacity/denied-ask-repeats-for-five-seconds.md)
- [An escrow denied the ask that it was held for](capacity/escrow-blocks-the-backup.md)
- [25 kW above plan kept a repaired spur dark](capacity/extra-load-locks-the-feeder.md)
- [Flickering readings fill the radios round a manual switch](capacity/flickering-readings-fill-the-radios-round-a-manual-switch.md)
- [A tie kept back load that another switch had given up](capacity/given-up-load-haunts-the-tie.md)
- [A tie gave up a grant for 97% of its island, twice](capacity/grant-dropped-for-another-tie.md)
- [A hand-written grid passed three phases through a single-phase section](capacity/hand-written-grid-passes-three-phases.md)
- [Kept room outlasted word of its trunk](capacity/kept-room-outlasts-word-of-its-trunk.md)
- [A kept allowance overloads a feeder behind a silent trunk](capacity/kept-room-overloads-behind-a-silent-trunk.md)
- [Load that was let go of delays every close in turn](capacity/let-go-load-delays-every-close-in-turn.md)
- [A line switch opened and closed for ever](capacity/line-switch-hunts.md)
- [Load above its plan: silent controllers, and the voltage floor](capacity/load-above-its-plan-beside-a-silence.md)
- [Load before a bypassed switch sheds load that fits](capacity/load-before-a-bypassed-switch-sheds-load-that-fits.md)
- [Two separate overloads locked load out for a minute](capacity/load-given-up-twice-ignores-new-room.md)
- [Load that was given up overloaded the same backup again](capacity/load-that-was-given-up-overloads-the-same-backup-again.md)
- [A loan's latch strands a breaker](capacity/loan-latch-strands-a-breaker.md)
- [A lower rating shed nothing where the relays measure no kW](capacity/lower-rating-sheds-nothing-without-kw.md)
- [An overload by planned load was never relieved](capacity/planned-overload-is-never-relieved.md)
- [Relief waited for a cut behind a dead controller](capacity/relief-waits-for-a-cut-behind-a-dead-controller.md)
- [A breaker's restart hid its excess from its source](capacity/restart-overloads-the-source.md)
- [Room was kept back for 15 s for load that had gone](capacity/room-kept-back-for-load-that-has-gone.md)
- [Room that is kept for an open spur hides it from others](capacity/room-kept-for-open-spurs.md)
- [A second close after a reboot overloads a feeder](capacity/second-close-after-a-reboot-overloads.md)
- [An escrow that wakes from a freeze overloads its trunk](capacity/thawed-escrow-overloads-the-trunk.md)
- [The bypass of a tie counts warm load as cold](capacity/the-bypass-of-a-tie-counts-warm-load-as-cold.md)
- [The checker wants relief for a manual switch within its rating](capacity/the-checker-wants-relief-for-a-manual-switch-within-its-rating.md)
- [Two normal layouts added up to an overload](capacity/two-normal-layouts-overload.md)

## changes-of-grid (76)

- [A bypass nearby lets a transferred fault be forgotten](changes-of-grid/a-bypass-nearby-lets-a-transferred-fault-be-forgotten.md)
- [A bypass pushes a grid that was only provisioned](changes-of-grid/a-bypass-pushes-a-grid-that-was-only-provisioned.md)
- [A bypass throws away the steps that were never listed](changes-of-grid/a-bypass-throws-away-the-steps-that-were-never-listed.md)
- [A controller is never told of its bypass if its neighbour is bypassed](changes-of-grid/a-controller-is-never-told-of-its-bypass-if-its-neighbour-is-bypassed.md)
- [A correct source side was refused as the other end](changes-of-grid/a-corrected-source-side-is-refused-as-the-other-end.md)
- [A deleted piece lost its tag if its open switch stayed](changes-of-grid/a-deleted-piece-loses-its-tag-if-its-open-switch-stays.md)
- [A deleted piece still leaves its tag behind](changes-of-grid/a-deleted-piece-still-leaves-its-tag-behind.md)
- [A fleet's own grid is refused as a guess](changes-of-grid/a-fleets-own-grid-is-refused-as-a-guess.md)
- [A lifted tag returns at the next bypass](changes-of-grid/a-lifted-tag-returns-at-the-next-bypass.md)
- [With the fleet's record of its grid lost, a tag stayed behind its line](changes-of-grid/a-lost-grid-record-leaves-a-tag-behind-its-line.md)
- [A moved piece lost its tag if its old section was renamed](changes-of-grid/a-moved-piece-loses-its-tag-if-its-old-section-is-renamed.md)
- [A name that passes along the line turns a driver round](changes-of-grid/a-name-that-passes-along-turns-a-driver-round.md)
- [A push with a revision cannot be given again](changes-of-grid/a-push-with-a-revision-cannot-be-given-again.md)
- [A pushed manual transfer lets a breaker reclose into a tag](changes-of-grid/a-pushed-manual-transfer-lets-a-breaker-reclose-into-a-tag.md)
- [A pushed manual transfer lets a tie close onto a fault](changes-of-grid/a-pushed-manual-transfer-lets-a-tie-close-onto-a-fault.md)
- [A pushed manual transfer lets a tie feed held line](changes-of-grid/a-pushed-manual-transfer-lets-a-tie-feed-held-line.md)
- [A refused push hides the tags that it says to note](changes-of-grid/a-refused-push-hides-the-tags-that-it-says-to-note.md)
- [A relay's lifted tag was still listed after a bypass](changes-of-grid/a-relays-lifted-tag-is-still-listed-after-a-bypass.md)
- [A repair report in a renumbering clears another fault](changes-of-grid/a-repair-report-in-a-renumbering-clears-another-fault.md)
- [A push that was interrupted and repeated let a tie feed held line](changes-of-grid/a-repeated-push-of-a-transfer-lets-a-tie-feed-held-line.md)
- [A repeated unbypass leaves controllers behind, and names none](changes-of-grid/a-repeated-unbypass-leaves-controllers-behind-unnamed.md)
- [A repeated unbypass leaves its switch out of reach](changes-of-grid/a-repeated-unbypass-leaves-its-switch-out-of-reach.md)
- [A restored fleet ended a bypass](changes-of-grid/a-restored-fleet-ends-a-bypass.md)
- [A restored fleet left a tag behind its line](changes-of-grid/a-restored-fleet-leaves-a-tag-behind-its-line.md)
- [A restored fleet still leaves a tag behind](changes-of-grid/a-restored-fleet-still-leaves-a-tag-behind.md)
- [A second bypass drops the tag of the first](changes-of-grid/a-second-bypass-drops-the-tag-of-the-first.md)
- [The note of a bypass outlasts a new fleet](changes-of-grid/a-stale-bypass-note-outlasts-a-new-fleet.md)
- [A suspect that was ruled out was told as cleared](changes-of-grid/a-suspect-that-is-ruled-out-is-told-as-cleared.md)
- [A tag does not follow line that is renamed as it moves](changes-of-grid/a-tag-does-not-follow-line-that-is-renamed-as-it-moves.md)
- [A tag in a renumbering hangs on the next section](changes-of-grid/a-tag-in-a-renumbering-hangs-on-the-next-section.md)
- [A tag stayed behind when a jumper took half its section](changes-of-grid/a-tag-stays-behind-when-a-jumper-takes-half-its-section.md)
- [A tag stayed behind when its piece was written into another section](changes-of-grid/a-tag-stays-behind-when-its-piece-is-written-into-another-section.md)
- [A tie that was bypassed together with a transfer counted cold load as warm](changes-of-grid/a-tie-bypassed-with-a-transfer-counts-cold-load-as-warm.md)
- [An address list's error names the wrong line](changes-of-grid/address-line-number-with-crlf.md)
- [An old copy of the fleet undoes a pushed rating](changes-of-grid/an-old-fleet-undoes-a-pushed-rating-by-a-revocation.md)
- [An older push ends a bypass](changes-of-grid/an-older-push-ends-a-bypass.md)
- [A bypass drops a relay's own tag on a spur](changes-of-grid/bypass-drops-a-relays-own-tag.md)
- [A bypass forgets a confirmed fault](changes-of-grid/bypass-forgets-a-confirmed-fault.md)
- [A bypass frees the line below a relay's own tag](changes-of-grid/bypass-frees-the-line-below-a-relays-tag.md)
- [The bypass of a held tie feeds the held line](changes-of-grid/bypass-of-a-held-tie-feeds-the-held-line.md)
- [The bypass of a tripped tie forgets its fault](changes-of-grid/bypass-of-a-tripped-tie-forgets-its-fault.md)
- [A bypass pushes an old rating back](changes-of-grid/bypass-undoes-a-pushed-rating.md)
- [A bypassed controller forgets that at a restart](changes-of-grid/bypassed-controller-forgets-it-at-a-restart.md)
- [A bypassed controller is never told](changes-of-grid/bypassed-controller-is-never-told.md)
- [Two changes of grid lost a protection](changes-of-grid/change-of-grid-drops-a-tag-or-a-hold.md)
- [A copied folder shares a secret](changes-of-grid/copied-folder-shares-a-secret.md)
- [Correcting the source side moves a tag](changes-of-grid/corrected-source-side-moves-a-tag.md)
- [Editing the fleet's own grid leaves a tag behind](changes-of-grid/editing-the-fleets-own-grid-leaves-a-tag-behind.md)
- [A fault is lost when its section is split](changes-of-grid/fault-lost-in-a-split.md)
- [A feeder that is put back is never started](changes-of-grid/feeder-put-back-is-never-started.md)
- [A lifted tag returns after an unbypass](changes-of-grid/lifted-tag-returns-after-an-unbypass.md)
- [Moving an open point turns automation on](changes-of-grid/moved-open-point-turns-automation-on.md)
- [A new breaker took the other feeder's automation setting](changes-of-grid/new-breaker-takes-the-other-feeders-mode.md)
- [A new cabinet forgets a fault](changes-of-grid/new-cabinet-forgets-a-fault.md)
- [New ids for a switch and all its neighbours drop its tag](changes-of-grid/new-ids-all-round-drop-a-tag.md)
- [A part with only new switches round it has no tag](changes-of-grid/new-part-has-no-tag.md)
- [A new switch turns automation on below it](changes-of-grid/new-switch-turns-automation-on.md)
- [An old key tags half a section](changes-of-grid/old-key-tags-half-a-section.md)
- [From one controller's folder, `why` and `untag` missed a tag](changes-of-grid/one-folder-misses-a-tag.md)
- [A provisioning that fails forgets who must restart](changes-of-grid/provision-forgets-restarts.md)
- [A renamed section strands a driver](changes-of-grid/renamed-section-strands-a-driver.md)
- [Renumbered sections turn a driver round](changes-of-grid/renumbered-sections-turn-a-driver-round.md)
- [Ids that move along a line, or change in two runs, drop a tag](changes-of-grid/renumbering-drops-a-tag.md)
- [Repaired line stayed dark for good after a bypass](changes-of-grid/repaired-line-stays-dark-for-good-after-a-bypass.md)
- [The repeat of a bypass makes no checks](changes-of-grid/repeated-bypass-makes-no-checks.md)
- [A running switch is pushed to manual](changes-of-grid/running-switch-is-pushed-to-manual.md)
- [Swapped ends move a hold](changes-of-grid/swapped-ends-move-a-hold.md)
- [Swapped ends turn a relay's own tag round](changes-of-grid/swapped-ends-turn-a-relays-tag-round.md)
- [A tag is lost when its section is split](changes-of-grid/tag-lost-in-a-split.md)
- [Of two bypasses that overlap, the later undoes the earlier](changes-of-grid/two-bypasses-at-once-undo-each-other.md)
- [Two old folders overload the backup once their neighbours restart](changes-of-grid/two-old-folders-overload-the-backup-once-their-neighbours-restart.md)
- [Two switches that are made manual at once skip the check of their positions](changes-of-grid/two-switches-made-manual-skip-the-position-check.md)
- [An unbypass leaves a spur untagged](changes-of-grid/unbypass-leaves-a-spur-untagged.md)
- [An unbypass skips its check of the position](changes-of-grid/unbypass-skips-its-check-of-the-position.md)
- [Undoing an unpushed bypass loses a tag's holder](changes-of-grid/undoing-an-unpushed-bypass-loses-a-tags-holder.md)
- [An upgrade forgets a verdict, and makes healthy sections unsafe](changes-of-grid/upgrade-forgets-a-verdict.md)

## control-room (47)

- [A blink before planned work was left out](control-room/a-blink-before-planned-work-is-left-out.md)
- [A broken line's alarm ended when its witness fell silent](control-room/a-broken-line-alarm-ends-when-its-witness-is-silent.md)
- [A deleted user's login came back with the line](control-room/a-deleted-users-login-comes-back-with-the-line.md)
- [A failed bus sensor hid a lost source from the report](control-room/a-failed-bus-sensor-hides-a-lost-source-from-the-report.md)
- [A freeze across the period's start hid other feeders' outages](control-room/a-freeze-across-the-periods-start-hides-other-feeders-outages.md)
- [A freeze after the period stretched its outages, with no gap](control-room/a-freeze-after-the-period-stretches-its-outages-with-no-gap.md)
- [A frozen breaker hid a lost source from the report](control-room/a-frozen-breaker-hides-a-lost-source-from-the-report.md)
- [A hold further up hid a new store's suspects](control-room/a-hold-further-up-hides-a-new-stores-suspects.md)
- [A log that nobody read hung the gateway](control-room/a-log-that-nobody-reads-hangs-the-gateway.md)
- [A login failed for ever at an address with an old token](control-room/a-login-fails-for-ever-at-an-address-with-an-old-token.md)
- [A new store hid a fault from `status`](control-room/a-new-store-hides-a-fault-from-status.md)
- [A push moved a stored alarm to a sound sensor](control-room/a-push-moves-a-stored-alarm-to-a-sound-sensor.md)
- [A push wiped the console's events and last known tags](control-room/a-push-wipes-the-consoles-events-and-last-known-tags.md)
- [A renewed tag did not lapse the console's selection](control-room/a-renewed-tag-does-not-lapse-the-consoles-selection.md)
- [A restart ended the alarm for a blind fault sensor](control-room/a-restart-ends-the-alarm-for-a-blind-fault-sensor.md)
- [A restart forgot a failed sensor, and live line was shown as dark](control-room/a-restart-forgets-a-failed-sensor-and-live-line-is-shown-dark.md)
- [A restart let one dead bus sensor darken the report](control-room/a-restart-lets-one-dead-bus-sensor-darken-the-report.md)
- [A section that awaited a patrol was no suspect](control-room/a-section-that-awaits-a-patrol-is-no-suspect.md)
- [A selection outlasted a tag or mode that was given again](control-room/a-selection-outlasts-a-tag-that-is-given-again.md)
- [A serial relay at rest made the console turn orders down](control-room/a-serial-relay-at-rest-makes-the-console-turn-orders-down.md)
- [A shot split a sustained outage into momentary ones](control-room/a-shot-splits-a-sustained-outage-into-momentaries.md)
- [A switch that failed to open left its feeder ready](control-room/a-switch-that-failed-to-open-raises-no-alarm.md)
- [A tag ended the suspect condition](control-room/a-tag-ends-the-suspect-condition.md)
- [An older `automation off` ended a newer advise only](control-room/an-older-automation-off-ends-a-newer-advise-only.md)
- [An older SCADA select ended a newer advise only](control-room/an-older-scada-select-ends-a-newer-advise-only.md)
- [The console said "Live" while it waited for answers](control-room/known-the-console-says-live-while-it-waits-for-answers.md)
- [The minutes before the last shot were dropped](control-room/minutes-before-the-last-shot-are-dropped.md)
- [One open breaker's sensor put a live substation in the report](control-room/one-open-breakers-sensor-puts-a-live-substation-in-the-report.md)
- [`report` took a silent switch as normal](control-room/report-takes-a-silent-switch-as-normal.md)
- [`report` uses today's grid](control-room/report-uses-todays-grid.md)
- [`status` showed an unknown position as normal](control-room/status-shows-an-unknown-position-as-normal.md)
- [`status` tells a position that is not on disk](control-room/status-tells-a-position-that-is-not-on-disk.md)
- [`status` with a key called every controller behind](control-room/status-with-a-key-calls-every-controller-behind.md)
- [`automation off --all` from one folder was done, and stopped one feeder](control-room/stopping-all-from-one-folder-is-done-and-stops-one-feeder.md)
- [The console had no repair button for a patrolled section](control-room/the-console-has-no-repair-button-for-a-patrolled-section.md)
- [The console was live over an old picture after a lone restart](control-room/the-console-is-live-over-an-old-picture-after-a-lone-restart.md)
- [The console was live over an old picture after a short cut](control-room/the-console-is-live-over-an-old-picture-after-a-short-cut.md)
- [The console was live over an old picture after a partial cut](control-room/the-console-is-live-over-an-old-picture-after-one-link-is-cut.md)
- [The console listed no switch whose position was unknown](control-room/the-console-lists-no-switch-whose-position-is-unknown.md)
- [The console said "Live" for seconds after losing the field](control-room/the-console-says-live-for-seconds-after-losing-the-field.md)
- [The console said "Nothing was lifted" after a lift](control-room/the-console-says-nothing-was-lifted-after-a-lift.md)
- [The console said "Refused" for a tag that it had lifted](control-room/the-console-says-refused-for-a-tag-that-it-lifted.md)
- [The first of two approvals closed a tie that was not advised](control-room/the-first-approval-closes-a-tie-that-was-not-advised.md)
- [`ask log` fetched every event since its oldest move](control-room/the-log-fetches-every-event-over-a-slow-link.md)
- [`watch` ended a tag when its computer was replaced among dead ones](control-room/watch-ends-a-tag-when-its-computer-is-replaced-among-dead-ones.md)
- [`why` leaves out a tag at a controller that a bypass missed](control-room/why-leaves-out-a-tag-at-a-controller-that-a-bypass-missed.md)
- [Words in an id raised false advice](control-room/words-in-an-id-raise-false-advice.md)

## drivers (128)

- [A block that was lost before its first read-back stayed confirmed](drivers/a-block-lost-before-its-first-read-back-stays-confirmed.md)
- [A block that the relay already has confirms no tag](drivers/a-block-that-is-already-set-confirms-no-tag.md)
- [A block that was lost as it was confirmed went unseen](drivers/a-block-that-is-lost-as-it-is-confirmed-goes-unseen.md)
- [A close that the relay has blocked is taken as under way](drivers/a-blocked-close-is-taken-as-under-way.md)
- [A blocked relay in local mode stopped isolation far below](drivers/a-blocked-relay-in-local-mode-stops-isolation-far-below.md)
- [A breaker that was closed at its panel kept a hold that stopped healing](drivers/a-breaker-closed-at-its-panel-keeps-a-hold-that-stops-healing.md)
- [A change with an earlier one's stamp was dropped](drivers/a-change-with-an-earlier-ones-stamp-is-dropped.md)
- [A clock that ticks every 5 ms is taken as stepping](drivers/a-clock-that-ticks-in-quarter-cycles-is-taken-as-stepping.md)
- [A tie closes from a faulted section during a shot](drivers/a-close-from-a-shot-whose-count-has-leapt.md)
- [A close on its way passes a pulled handle](drivers/a-close-on-its-way-passes-a-pulled-handle.md)
- [A close that a handle followed was refused and not logged](drivers/a-close-that-a-handle-follows-is-refused-and-not-logged.md)
- [A controller's restart at a reclose closes the tie onto the fault](drivers/a-controller-restart-at-a-reclose-closes-the-tie-onto-the-fault.md)
- [A counter's rollover flag stops the controller](drivers/a-counters-rollover-flag-stops-the-controller.md)
- [A DNP3 relay stays unfit after its clock runs true](drivers/a-dnp3-relay-stays-unfit-after-its-clock-runs-true.md)
- [A driver's restart at a reclose closes the tie onto the fault](drivers/a-driver-restart-at-a-reclose-closes-the-tie-onto-the-fault.md)
- [A driver's restart let a slow relay's feeder close](drivers/a-drivers-restart-lets-a-slow-relays-feeder-close.md)
- [An open that had failed was shown as overdue](drivers/a-failed-open-is-shown-as-overdue.md)
- [A fault was located late on an ordinary line](drivers/a-fault-is-located-late-on-an-ordinary-line.md)
- [The gateway gave a valid time, 9 s late, to a move during a freeze](drivers/a-frozen-controller-dates-a-move-late.md)
- [A gap throws away a logged handle](drivers/a-gap-throws-away-a-logged-handle.md)
- [A group was changed in a dead time, and landed under load](drivers/a-group-is-changed-in-a-dead-time-and-lands-under-load.md)
- [A late DNP3 event leaves a healthy section located](drivers/a-late-dnp3-event-leaves-a-healthy-section-located.md)
- [A late event of a point in no map stops healing](drivers/a-late-unmapped-alarm-stops-healing.md)
- [With lagging points, one fault has a healthy section located](drivers/a-late-voltage-ages-the-current.md)
- [A backlog in the log hides a pulled handle](drivers/a-log-backlog-hides-a-pulled-handle.md)
- [A long DNP3 backlog lost a pulled handle](drivers/a-long-dnp3-backlog-loses-a-pulled-handle.md)
- [A controller wakes and closes on an old reading (U12)](drivers/a-move-from-an-old-reading.md)
- [A move is sent twice](drivers/a-move-is-sent-twice.md)
- [A nearer fault behind lagging points is closed onto](drivers/a-nearer-fault-behind-lagging-points.md)
- [A new computer forgets an overdue close](drivers/a-new-computer-forgets-an-overdue-close.md)
- [A new store blamed an operator's close that never was](drivers/a-new-store-blames-an-operators-close-that-never-was.md)
- [A new store that started in travel set no hold](drivers/a-new-store-that-starts-in-travel-sets-no-hold.md)
- [An open at the panel is forgotten if a close passes it](drivers/a-panel-open-between-select-and-operate-is-forgotten.md)
- [An open in local mode was forgotten if a close passed it](drivers/a-panel-open-in-local-mode-is-forgotten-if-a-close-passes-it.md)
- [A panel trip during the controllers' own open is not held](drivers/a-panel-trip-during-an-open.md)
- [A queued reset wipes a breaker's new fault](drivers/a-queued-reset-wipes-a-breakers-new-fault.md)
- [A reading has no date](drivers/a-reading-has-no-date.md)
- [A reconnection opened a tie after a done close](drivers/a-reconnection-opens-a-tie-after-a-done-close.md)
- [A refusal in local mode left a feeder not ready](drivers/a-refusal-in-local-mode-leaves-a-feeder-not-ready.md)
- [A refused block let a switch part under a reclose](drivers/a-refused-block-lets-a-switch-part-under-a-reclose.md)
- [A refused close came back as overdue after a kill](drivers/a-refused-close-comes-back-as-overdue-after-a-kill.md)
- [A refused owed open was never tried again](drivers/a-refused-owed-open-is-never-tried-again.md)
- [A relay's restart holds a tie that never moved](drivers/a-relays-restart-holds-a-tie-that-never-moved.md)
- [A relay's scan shortened a current, and a healthy trunk stayed dark](drivers/a-relays-scan-shortens-a-current.md)
- [A reset in the last shot left a healthy section dark](drivers/a-reset-in-the-last-shot-leaves-a-healthy-section-dark.md)
- [A restart at a reclose leaves a healthy section dark](drivers/a-restart-at-a-reclose-leaves-a-healthy-section-dark.md)
- [A restart ended the wait for an unblocked breaker](drivers/a-restart-ends-the-wait-for-an-unblocked-breaker.md)
- [On a serial line the controllers' own open becomes a hold](drivers/a-serial-line-turns-the-controllers-own-open-into-a-hold.md)
- [A slow Modbus relay left a healthy section dark](drivers/a-slow-modbus-relay-leaves-a-healthy-section-dark.md)
- [A slow relay vouches for a line that its handle darkened](drivers/a-slow-relay-vouches-for-a-line-that-its-handle-darkened.md)
- [A slow relay's switch is shown closed long after it opened](drivers/a-slow-relays-switch-is-shown-closed-long-after-it-opened.md)
- [A stall loses all that was read of a backlog](drivers/a-stall-loses-all-that-was-read-of-a-backlog.md)
- [An overflow bit that stays set is polled without a pause](drivers/a-stuck-overflow-bit-is-polled-without-pause.md)
- [A close that is answered as timed out joins two sources](drivers/a-timed-out-direct-close-joins-two-sources.md)
- [A close that waits for the disk is sent after a new hold](drivers/a-waiting-close-is-sent-after-a-new-hold.md)
- [A warning that nobody read hung the driver](drivers/a-warning-that-nobody-reads-hangs-the-driver.md)
- [A door's alarm passes for a stamped heartbeat](drivers/an-alarm-passes-for-a-stamped-heartbeat.md)
- [An early pulse let an old store pass for current](drivers/an-early-pulse-passes-an-old-store.md)
- [A close that landed across a restart is refused](drivers/an-inherited-close-lands-and-trips-unseen.md)
- [An old driver is told to write the version that it writes](drivers/an-old-driver-is-told-to-write-the-version-that-it-writes.md)
- [An old position stands while the driver waits for its points](drivers/an-old-position-stands-while-an-event-is-told.md)
- [An open that met a reclose showed a closed switch as open](drivers/an-open-that-meets-a-reclose-shows-a-closed-switch-as-open.md)
- [An order was done while an owed open was under way](drivers/an-order-is-done-while-an-owed-open-is-under-way.md)
- [An owed open that was refused let its line be fed](drivers/an-owed-open-that-is-refused-lets-its-line-be-fed.md)
- [An owed open waited until its line was fed again](drivers/an-owed-open-waits-until-its-line-is-fed-again.md)
- [An early stamp of a point in no map moves the log ahead](drivers/an-unmapped-alarm-moves-the-log-ahead.md)
- [A blind breaker's trip is a hold](drivers/blind-breakers-trip-is-a-hold.md)
- [A busy reply restarts the controller (H2)](drivers/busy-reply.md)
- [`check` as root locks the service out](drivers/check-as-root-locks-the-service-out.md)
- [`check` passed a Modbus relay that was too slow](drivers/check-passes-a-modbus-relay-that-is-too-slow.md)
- [`check` with no store loses a pulled handle](drivers/check-with-no-store-loses-a-pulled-handle.md)
- [A control at an address that the relay lacks (A11)](drivers/control-address-wrong.md)
- [The driver dies when its log is lost](drivers/driver-dies-when-its-log-is-lost.md)
- [The driver keeps the old travel time](drivers/driver-keeps-the-old-travel-time.md)
- [A driver's restart is blamed on a sound sensor](drivers/driver-restart-blames-a-sound-sensor.md)
- [A driver's stop forgets a verdict](drivers/driver-stop-forgets-a-verdict.md)
- [A panel trip just after a trip is not held](drivers/early-panel-trip-is-unheld.md)
- [Swapped ends turn a running driver round (U7)](drivers/ends-swapped.md)
- [A fault in a driver's gap locates the wrong section](drivers/fault-in-a-gap-locates-the-wrong-section.md)
- [A handle between two polls sets no hold](drivers/known-a-handle-between-two-polls-sets-no-hold.md)
- [Two faults within a poll pass for one](drivers/known-two-faults-within-a-poll-pass-for-one.md)
- [Points that lag by 150 ms stop all healing (H2)](drivers/lagging-points.md)
- [Late counters in a reclose restart every controller](drivers/late-counters-in-a-reclose.md)
- [A late indicator after a short current](drivers/late-indicator-after-a-short-current.md)
- [A late pickup erases the fault flag](drivers/late-pickup-erases-the-flag.md)
- [A late reply reverses the sequence of events](drivers/late-reply-reverses-the-sequence.md)
- [A late trip counter makes a hold](drivers/late-trip-counter-holds.md)
- [A late voltage point ages a fresh fault record](drivers/late-voltage-ages-a-fresh-record.md)
- [A late voltage point counts one shot twice](drivers/late-voltage-closes-onto-a-fault.md)
- [A late voltage point erases the fault flag](drivers/late-voltage-erases-the-flag.md)
- ["Not available" is taken for 2 TW (A10)](drivers/load-not-available.md)
- [Local mode takes the controller down](drivers/local-mode-takes-the-controller-down.md)
- [A map with a point twice is accepted (A11)](drivers/map-typing-slips.md)
- [A missed shot gives a close onto its fault](drivers/missed-shot-closes-onto-a-fault.md)
- [No wait after a travel](drivers/no-wait-after-travel.md)
- [One auxiliary contact shows a switch open too soon](drivers/one-auxiliary-contact.md)
- [One slow spell left a relay unfit for good](drivers/one-slow-spell-leaves-a-relay-unfit-for-good.md)
- [One text event stops the DNP3 driver for good](drivers/one-text-event-stops-the-driver-for-good.md)
- [The controller's own open becomes a hold](drivers/own-open-becomes-a-hold.md)
- [A panel trip in a dead time is taken for a lockout](drivers/panel-trip-in-dead-time.md)
- [A panel trip's hold is released](drivers/panel-trip-is-released.md)
- [A panel trip just after a later shot is taken for the lockout](drivers/panel-trip-just-after-a-shot.md)
- [A panel trip in a gap is not held](drivers/panel-trip-unheld-after-a-gap.md)
- [One plain fault isolates a healthy section](drivers/poll-skew-isolates-a-healthy-section.md)
- [Poll phases make a switch part under fault current](drivers/poll-skew-opens-under-fault-current.md)
- [A switch opens in a dead time that the grid doesn't know (U9)](drivers/reclosing-not-in-grid.md)
- [A relay without single writes never moves (H3)](drivers/relay-quirks.md)
- [A relay's restart has a healthy section located](drivers/relay-restart-locates-a-healthy-section.md)
- [Two drivers have each other's relays](drivers/relays-swapped.md)
- [A reset turns a trip into a hold](drivers/reset-makes-a-trip-a-hold.md)
- [Short dead times end in a hold](drivers/short-dead-times-end-in-a-hold.md)
- [A slow motor joins two sources (U1)](drivers/slow-motor-parallel.md)
- [A slow relay misses a shot](drivers/slow-relay-misses-a-shot.md)
- [A slow relay's own trip becomes a hold](drivers/slow-relay-s-trip-becomes-a-hold.md)
- [A relay that answers in 100 ms is never ready (H2)](drivers/slow-relay.md)
- [Sound voltage sensors are called failed at each close](drivers/sound-sensors-called-failed-at-each-close.md)
- [A wrong source side has a tie closed onto the fault](drivers/source-side-wrong.md)
- [An old indicator is taken for the present fault](drivers/stale-indicator.md)
- [Points that stand still join two sources](drivers/stale-points-join-two-sources.md)
- [Frozen points give one room to two ties](drivers/stale-points-overload-the-backup.md)
- [A starting driver wipes a fresh indicator](drivers/start-wipes-a-fresh-indicator.md)
- [The controller's unit starts a driver that was stopped](drivers/the-controllers-unit-restarts-a-stopped-driver.md)
- [The upgrade's first step made the old driver lose a hold](drivers/the-upgrades-first-step-makes-the-old-driver-lose-a-hold.md)
- [A panel trip that the relay counts is taken for a fault (U6)](drivers/trip-counter-counts-all.md)
- [A trip was logged as `other`](drivers/trip-logged-as-other.md)
- [`trust-log` and `end-move` as root lock the service out](drivers/trust-log-as-root-locks-the-service-out.md)
- [Two faults at once behind polled relays are closed onto](drivers/two-faults-behind-polled-relays-are-closed-onto.md)
- [Unconfirmed events choke a serial line](drivers/unconfirmed-events-choke-a-serial-line.md)

## fault-records (86)

- [A breaker goes blind as a lost source cuts a current short](fault-records/a-blind-breaker-and-a-current-cut-short.md)
- [A blind breaker dates its trip too loosely](fault-records/a-blind-breaker-and-a-nearer-fault.md)
- [A blind opening between two islands lost its doubt](fault-records/a-blind-opening-between-two-islands-loses-its-doubt.md)
- [A blind opening in an island stranded the line above](fault-records/a-blind-opening-in-an-island-strands-the-line-above.md)
- [A blind recloser forgets its trip](fault-records/a-blind-recloser-forgets-its-trip.md)
- [A blind switch that opened in an island closed onto its fault](fault-records/a-blind-switch-that-opens-in-an-island-closes-onto-its-fault.md)
- [A blind switch that opened just before an outage stranded its section](fault-records/a-blind-switch-that-opens-just-before-an-outage-strands-its-section.md)
- [A blind tie that is opening hides a fault](fault-records/a-blind-tie-that-is-opening-hides-a-fault.md)
- [A blink made an exit look old](fault-records/a-blink-makes-an-exit-look-old.md)
- [A breaker that goes blind after a blip closes onto its fault](fault-records/a-breaker-goes-blind-after-a-blip.md)
- [A sensor's silence disproves its own fault](fault-records/a-breaker-goes-blind-between-two-dips.md)
- [A breaker pumps onto a fault](fault-records/a-breaker-pumps-onto-a-fault.md)
- [A breaker with two failed sensors pumps onto a fault](fault-records/a-breaker-with-two-failed-sensors-pumps-onto-a-fault.md)
- [A close and a trip between two readings hid a dead sensor](fault-records/a-close-and-a-trip-between-two-readings-hide-a-dead-sensor.md)
- [A dark reclose beside a dead voltage sensor](fault-records/a-dark-reclose-beside-a-dead-sensor.md)
- [A dead voltage sensor dates a current by old word](fault-records/a-dead-sensor-dates-a-current-by-old-word.md)
- [A dead voltage sensor makes the driver lock out a recloser](fault-records/a-dead-sensor-locks-out-a-recloser.md)
- [A dip and a trip in one event](fault-records/a-dip-and-a-trip-in-one-event.md)
- [A dip in a dead time fakes a dead sensor](fault-records/a-dip-in-a-dead-time-fakes-a-dead-sensor.md)
- [A dip in a short dead time closed a breaker onto its fault](fault-records/a-dip-in-a-short-dead-time-closes-a-breaker-onto-its-fault.md)
- [A switch with a failed sensor ruled out a loan, and located a healthy section](fault-records/a-failed-sensor-rules-out-a-loan.md)
- [A fault as the source goes is closed onto](fault-records/a-fault-as-the-source-goes-is-closed-onto.md)
- [A fault just after a recloser's trip is closed onto](fault-records/a-fault-just-after-a-reclosers-trip.md)
- [A fault that went by itself in a blip is located](fault-records/a-fault-that-went-in-a-blip-is-located.md)
- [A fault flag was a level, and had no date](fault-records/a-flag-that-is-lost.md)
- [A healthy section is located beside a blind switch](fault-records/a-healthy-section-is-located-beside-a-blind-switch.md)
- [A loan in a shot closes beside a located fault](fault-records/a-loan-in-a-shot-closes-beside-a-located-fault.md)
- [A new store's suspect was cleared with no repair](fault-records/a-new-stores-suspect-is-cleared-with-no-repair.md)
- [A passing fault was isolated after a reclose that held](fault-records/a-passing-fault-is-isolated-after-a-reclose-that-held.md)
- [A person's opening ends two faults that came at once (not fixed)](fault-records/a-person-opens-on-two-faults-at-once.md)
- [A recalled flag locates a healthy section](fault-records/a-recalled-flag.md)
- [A recloser closes in the dark, and a close above energizes its fault](fault-records/a-reclose-with-no-supply.md)
- [A recloser with two failed sensors closes into its own trip](fault-records/a-recloser-with-two-failed-sensors-closes-into-its-own-trip.md)
- [A repair report outruns word of a fault below](fault-records/a-repair-outruns-word-of-a-fault-below.md)
- [A repair report closes onto a located fault two switches down](fault-records/a-repair-report-closes-onto-a-located-fault-two-switches-down.md)
- [A report outruns a slow indicator behind a driver](fault-records/a-report-outruns-a-slow-indicator-behind-a-driver.md)
- [A restart after an island hid a located fault](fault-records/a-restart-after-an-island-hides-a-located-fault.md)
- [A restart forgets a fault beyond the switch](fault-records/a-restart-forgets-a-fault-beyond.md)
- [A restart in a dead time located a fault that had gone](fault-records/a-restart-in-a-dead-time-locates-a-fault-that-has-gone.md)
- [A restart loses a repair report that was done](fault-records/a-restart-loses-a-repair-report.md)
- [A sensor that flickers in an island gets a healthy section located](fault-records/a-sensor-that-flickers-in-an-island-gets-a-healthy-section-located.md)
- [A stalled poll hides the load of a reclose](fault-records/a-stalled-poll-hides-the-load-of-a-reclose.md)
- [A supply that tripped as a blind switch opened was located](fault-records/a-supply-that-trips-as-a-blind-switch-opens-is-located.md)
- [A suspect that the breaker had disproved was energized (open)](fault-records/a-suspect-that-the-breaker-has-disproved-is-energized.md)
- [A switch with dead sensors opened after a reclose that held](fault-records/a-switch-with-dead-sensors-opens-after-a-reclose-that-held.md)
- [A switch with no sensors clears its fault](fault-records/a-switch-with-no-sensors-clears-its-fault.md)
- [A current that had ended moves switches inside the ride-through](fault-records/an-old-current-moves-switches-in-a-dip.md)
- [An old disk brought back a repaired fault](fault-records/an-old-disk-brings-back-a-repaired-fault.md)
- [An open in an island, beside a blind switch, got a healthy section located](fault-records/an-open-in-an-island-beside-a-blind-switch-gets-a-healthy-section-located.md)
- [A blind recloser's trip located the trunk](fault-records/blind-reclosers-trip-locates-the-trunk.md)
- [With real relays a blind switch is never cleared](fault-records/blind-switch-beyond-is-not-cleared.md)
- [A breaker with no sensors closes onto its second fault without end](fault-records/breaker-pumps-after-a-repair.md)
- [A breaker closes onto a fault five times a second](fault-records/breaker-pumps-onto-fault.md)
- [A tie that closes onto a fault and trips strands healthy load](fault-records/close-onto-fault-strands-healthy-load.md)
- [Dead sensors and a restart make a cleared fault last](fault-records/dead-sensors-and-a-restart-make-a-cleared-fault-last.md)
- [Dead voltage sensors have a live section located](fault-records/dead-sensors-drop-restored-load.md)
- [A failed voltage sensor keeps an old flag](fault-records/failed-voltage-sensor-keeps-a-flag.md)
- [A failed voltage sensor hides every trip](fault-records/failed-voltage-sensor-stops-healing.md)
- [A stand-in misses its own switch's shots](fault-records/failed-voltage-sensor-with-reclosing.md)
- [A current that is shorter than a poll](fault-records/k2-a-current-shorter-than-a-poll.md)
- [Several wrong flags, and a repair that a wrong flag led to](fault-records/k3-k4-wrong-flags.md)
- [A nearer fault in the last poll is closed onto](fault-records/known-a-nearer-fault-in-the-last-poll-is-closed-onto.md)
- [A restart hides a reclose from dead sensors](fault-records/known-a-restart-hides-a-reclose-from-dead-sensors.md)
- [A section is located in a dead time, and a switch opens before lockout](fault-records/located-in-a-dead-time.md)
- [A mended fault sensor is shown as failed](fault-records/mended-sensor-stays-failed.md)
- [A nearer fault erases the flag](fault-records/nearer-fault-erases-the-flag.md)
- [A return to normal past a blind recloser leaves load dark](fault-records/normalize-past-a-blind-recloser-leaves-load-dark.md)
- [An open recloser's old record clears a new fault above it](fault-records/old-exit-record-hides-a-new-fault.md)
- [A fault sensor recovers, and a tie closes onto the fault](fault-records/recovered-sensor-closes-onto-fault.md)
- [A restart forgets a doubt, and a switch closes onto the fault](fault-records/restart-forgets-a-doubted-fault.md)
- [A second fault has the breaker closed onto it for ever](fault-records/second-fault-pumps-the-breaker.md)
- [Sensors that die in the dark get a healthy section located](fault-records/sensors-that-die-in-the-dark-get-a-healthy-section-located.md)
- [The source returns onto a fault, and nothing is restored](fault-records/source-returns-onto-a-fault.md)
- [A fault that stood was told as gone](fault-records/standing-fault-is-told-as-gone.md)
- [A reclose that holds is located as a fault](fault-records/successful-reclose-is-located.md)
- [A trip is not latched if the supply goes just after it](fault-records/supply-lost-just-after-a-trip.md)
- [Three faults, two of them within a poll](fault-records/three-faults-within-a-poll.md)
- [A tie trips, and blames its own sound voltage sensor](fault-records/tie-trips-and-blames-its-sensor.md)
- [Two blind sensors in a row lock a feeder out](fault-records/two-blind-sensors-lock-the-breaker.md)
- [Two closes onto a fault behind a blind switch](fault-records/two-closes-onto-a-fault-behind-a-blind-switch.md)
- [Two dead voltage sensors give a verdict that is taken back](fault-records/two-dead-sensors-give-a-verdict-and-take-it-back.md)
- [A switch with two dead voltage sensors opens under fault current](fault-records/two-dead-voltage-sensors-open-before-lockout.md)
- [Word of healthy voltage stops on its way down](fault-records/two-outages-just-after-a-reclose.md)
- [Word of a healthy voltage is dropped on its way](fault-records/word-of-a-healthy-voltage-is-dropped.md)
- [Word of an earlier healthy spell stopped at a switch that carried current](fault-records/word-of-an-earlier-spell-stops-at-a-current.md)
- [A fault that has gone is located, if no word of healthy voltage comes (impossible)](fault-records/word-of-healthy-voltage-is-lost.md)

## field (17)

- [A lifted tag came back after a restart on a full disk](field/a-lifted-tag-comes-back-after-a-restart-on-a-full-disk.md)
- [A log question on a slow disk stopped healing](field/a-log-question-on-a-slow-disk-stops-healing.md)
- [A mended log named no gap](field/a-mended-log-names-no-gap.md)
- [A neighbour's restart froze a controller with a slow disk](field/a-neighbours-restart-freezes-a-controller-with-a-slow-disk.md)
- [A new store and a full disk let one crew lift another's tag](field/a-new-store-and-a-full-disk-let-one-crew-lift-anothers-tag.md)
- [A question in a passing read error emptied the log](field/a-question-in-a-passing-read-error-empties-the-log.md)
- [A read-only replacement never got its hold back](field/a-read-only-replacement-never-gets-its-hold-back.md)
- [A restart forgot that records had rotted](field/a-restart-forgets-that-records-have-rotted.md)
- [A second crew's tag was done before any disk had it](field/a-second-crews-tag-is-done-before-any-disk-has-it.md)
- [A stalled sync at a tie stranded load at the next fault](field/a-stalled-sync-at-a-tie-strands-load-at-the-next-fault.md)
- [A stalled sync showed a live line as dark](field/a-stalled-sync-shows-a-live-line-as-dark.md)
- [A warning that nobody read hung the controller](field/a-warning-that-nobody-reads-hangs-the-controller.md)
- [A restart took over 5 s if the program was slow to load](field/known-a-restart-takes-over-5-s-with-no-neighbours.md)
- [The log called a move in a freeze timed](field/known-the-log-misdates-a-move-in-a-freeze.md)
- [Moves were acknowledged into a log that had been removed](field/moves-are-acknowledged-into-a-log-that-was-removed.md)
- [One rotted record hid the whole log until a restart](field/one-rotted-record-hides-the-whole-log-until-a-restart.md)
- [A controller's own switch was stale behind a slow disk](field/own-switch-is-stale-behind-a-slow-disk.md)

## history (26)

- [A bypass in a lost source opens a switch with automation off](history/a-bypass-in-a-lost-source-opens-a-switch-with-automation-off.md)
- [A done tag lost its holder in a restart](history/a-done-tag-loses-its-holder-in-a-restart.md)
- [A done untag came back after a restart](history/a-done-untag-comes-back-after-a-restart.md)
- [A feeder that a relay's tag stopped was counted as ready](history/a-feeder-that-a-relays-tag-stops-is-counted-ready.md)
- [A neighbour's old copy ended advise only](history/a-neighbours-old-copy-ends-advise-only.md)
- [A new computer on a slow link starts its versions again](history/a-new-computer-on-a-slow-link-starts-its-versions-again.md)
- [A stop of all automation kept advise only from a returning switch](history/a-stop-of-all-keeps-advise-only-from-a-returning-switch.md)
- [A stopped feeder's tie was turned on by the other feeder](history/a-stopped-feeders-tie-is-turned-on-by-the-other-feeder.md)
- [A trip beside generation was logged as `other`](history/a-trip-beside-generation-is-logged-as-other.md)
- [`automation advise --all` was done while a switch still isolated](history/advise-all-is-done-while-a-switch-still-isolates.md)
- [An `automation on` blamed controllers that all answered](history/an-automation-on-blames-controllers-that-all-answer.md)
- [An old disk made the log invent a reclose](history/an-old-disk-makes-the-log-invent-a-reclose.md)
- [An old disk put an operator's close down to protection](history/an-old-disk-puts-an-operators-close-down-to-protection.md)
- [An old disk told old shots as new moves](history/an-old-disk-tells-old-shots-as-new-moves.md)
- [An older `on` ended a stop of all automation](history/an-older-on-ends-a-stop-of-all-automation.md)
- [An `unbypass` during a `normalize` crashed the breaker's controller](history/an-unbypass-during-a-normalize-crashes-the-breaker.md)
- [An untag said that nothing was lifted, and lifted the tag](history/an-untag-says-nothing-was-lifted-and-lifts-the-tag.md)
- [`events` believed an old disk while its controller started](history/events-believes-an-old-disk-while-it-starts.md)
- [`events` lacked a move when a frozen controller woke](history/events-lacks-a-move-when-a-frozen-controller-wakes.md)
- [`events` named no gap for a lost disk](history/events-names-no-gap-for-a-lost-disk.md)
- [`automation off --all` ended advise only at a frozen breaker](history/off-all-ends-advise-only-at-a-frozen-breaker.md)
- [`automation off --all` was done though a breaker never took it](history/off-all-is-done-though-a-breaker-never-took-it.md)
- [`automation on --all` undid a done `automation on`](history/on-all-undoes-a-done-automation-on.md)
- [One dead bus sensor still darkened the report](history/one-dead-bus-sensor-still-darkens-the-report.md)
- [`tags` confirmed a tag that was not confirmed](history/tags-confirms-a-tag-that-was-not-confirmed.md)
- [`untag --at` took ten seconds beside a dead controller](history/untag-at-takes-ten-seconds-beside-a-dead-controller.md)

## import (86)

- [A capacitor hid a nearly full line](import/a-capacitor-hides-a-nearly-full-line.md)
- [A controllable load's kvar limit was dropped](import/a-controllable-loads-kvar-limit-is-dropped.md)
- [A fault just after the start stalled a feeder with solar](import/a-fault-just-after-the-start-stalls-a-feeder-with-solar.md)
- [A nearly full line took load with a worse power factor](import/a-full-line-takes-worse-load.md)
- [A generator that is set by kvar keeps no power factor](import/a-generator-set-by-kvar-keeps-no-power-factor.md)
- [A line was rated by its first conductor alone](import/a-line-is-rated-by-its-first-conductor-alone.md)
- [An exempt load with a daily shape was too small for a yearly run](import/an-exempt-load-with-a-daily-shape-is-too-small-for-a-yearly-run.md)
- [An idle battery drew nothing](import/an-idle-battery-drew-nothing.md)
- [A section fed backwards lost its lines](import/backfed-section-loses-its-lines.md)
- [A transfer took the next feeder below the floor](import/busbar-sag-drags-the-next-feeder.md)
- [A capacitor kept its whole feeder dark](import/capacitor-locks-the-feeder-out.md)
- [A capacitor lowered a section's floor](import/capacitor-lowers-a-sections-floor.md)
- [A transfer took a capacitor bank along, and overloaded a line](import/capacitor-overloads-a-transfer.md)
- [A capacitor ran a compensator's taps below its set point](import/capacitor-runs-a-compensated-busbar-down.md)
- [A CIM wire's ampacity was dropped](import/cim-asset-rating-dropped.md)
- [A derated CIM cable kept its normal limit](import/cim-lowered-limit-dropped.md)
- [A CIM motor was switched off as generation](import/cim-motor-taken-for-generation.md)
- [CIM tanks in wye-delta gave the wrong voltage](import/cim-wye-delta-tanks-get-the-wrong-kv.md)
- [A total of 0 hid a load's phases](import/cim-zero-total-hides-the-phases.md)
- [An earthed cable was made a tie](import/closed-earth-switch-ignored.md)
- [A comment changed a variable](import/comment-changes-a-variable.md)
- [A compensated busbar kept its lift after its load had gone](import/compensated-busbar-falls-with-its-load.md)
- [A misspelt regulator control was ignored](import/control-of-no-transformer-ignored.md)
- [A disabled OpenDSS switch was a tie that controllers could close (J6)](import/disabled-switch-is-a-tie.md)
- [Namesakes were numbered by their order](import/duplicate-names-renumbered.md)
- [An earth through a plain disconnector was ignored](import/earth-through-a-disconnector-ignored.md)
- [A filter bank became a load](import/filter-bank-becomes-a-load.md)
- [`genmult` was ignored](import/genmult-ignored.md)
- [Growth shapes were not read](import/growth-shapes-were-not-read.md)
- [No import gave dead times](import/import-drops-reclosing.md)
- [Imported limits were passed under sag](import/j6-import-passes-limits-under-sag.md)
- [A closed line between two substations was accepted](import/joined-substations-accepted.md)
- [A busbar read higher for load that had only moved to another of its feeders](import/load-on-a-sibling-feeder-keeps-the-busbar-down.md)
- [A supply read higher for load that had only moved to another of its substations](import/load-on-a-sibling-station-keeps-the-supply-down.md)
- [A loop of lines inside a section was cut open, and a transfer overloaded it](import/loop-in-a-section-is-overloaded.md)
- [A manual switch's rating was dropped](import/manual-switch-rating-dropped.md)
- [A MATPOWER supply's Pmax was dropped](import/matpower-supply-limit-dropped.md)
- [A merged section with a long branch reads too low (not fixed)](import/merged-section-reads-too-low.md)
- [A neutral cancelled its line](import/neutral-wire-cancels-the-line.md)
- [A note in a folder stopped the import](import/note-in-a-folder-stops-the-import.md)
- [One regulator boosted three phases](import/one-regulator-boosts-three-phases.md)
- [An open delta lost its rating](import/open-delta-regulator-loses-its-rating.md)
- [An open pole was taken as closed](import/open-pole-ignored.md)
- [pandapower's tap controls were misread](import/pandapower-compensation-is-read-as-fixed.md)
- [A pandapower regulator was fed backwards](import/pandapower-regulator-fed-backwards.md)
- [A pandapower regulator kept its saved tap](import/pandapower-regulator-keeps-its-saved-tap.md)
- [A saved tap lowered a section's floor](import/pandapower-saved-tap-lowers-a-sections-floor.md)
- [Parallel transformers' taps were averaged](import/parallel-taps-averaged.md)
- [Parallel transformers were summed](import/parallel-transformers-summed.md)
- [A present position was taken for the normal one](import/present-position-taken-for-normal.md)
- [A pandapower fuse got a controller](import/protection-fuse-gets-a-controller.md)
- [A query didn't move the active object](import/query-moves-the-active-object.md)
- [A reactance was read too low, or dropped, with no word](import/reactance-silently-dropped.md)
- [A CIM regulator was fed backwards](import/regulator-fed-backwards.md)
- [A regulator that was fed backwards with little load took it below the floor (J6)](import/regulator-goes-blind.md)
- [A transfer spends a boost that its regulator has taken back](import/regulator-keeps-its-boost.md)
- [Each feeder got the whole transformer](import/regulators-multiply-the-transformer.md)
- [A row with a cell too many was read](import/row-with-a-cell-too-many.md)
- [A second snapshot was ignored](import/second-snapshot-ignored.md)
- [An id with semicolons became formulas in a spreadsheet](import/semicolon-id-runs-in-a-spreadsheet.md)
- [Service transformers lost nothing](import/service-transformers-lose-nothing.md)
- [Two ties each got all of one branch](import/shared-branch-counted-twice.md)
- [A shortened fuse rating was dropped](import/shortened-fuse-rating-dropped.md)
- [A shunt that draws power was off](import/shunt-that-draws-power-is-off.md)
- [A standby generator had no limit](import/slack-generator-has-no-limit.md)
- [An edit of `mvasc1` lost a source's ohms](import/source-impedance-lost-to-mvasc1.md)
- [A split source gained capacity](import/split-source-gains-capacity.md)
- [Spread load hid a sixth of the line's drop](import/spread-load-hides-the-drop.md)
- [A wire's 400 A was taken for a default](import/stated-400-amps-dropped.md)
- [`study` stranded a feeder with solar and a loop](import/study-strands-a-feeder-with-solar-and-a-loop.md)
- [Substation switchgear lost its rating](import/substation-switchgear-rating-dropped.md)
- [A substation's busbar was read at the middle of its band](import/substation-taps-stop-at-the-foot-of-their-band.md)
- [Single-phase sections didn't raise the floor](import/tables-single-phase-floor.md)
- [A tap changer hid the current in a transformer's primary](import/tap-changer-hides-primary-current.md)
- [A regulated busbar read too high once its feeder lost load](import/tap-changer-undoes-the-breakers-ratio.md)
- [A tap controller's list was not read](import/tap-control-of-a-list-fed-backwards.md)
- [A tap limit came from the wrong winding](import/tap-limit-of-the-wrong-winding.md)
- [Frozen taps went back to neutral](import/taps-frozen-after-a-solve.md)
- [Three phases went through a single-phase section](import/three-phases-through-one.md)
- [`--ties` gave a disconnector a controller](import/ties-option-adds-a-controller.md)
- [A table's "Total" row lowered the voltage floor](import/total-row-lowers-the-floor.md)
- [A .txt table in a folder was skipped](import/txt-table-skipped-in-a-folder.md)
- [An unequal bank was summed](import/unequal-bank-summed.md)
- [A variable had its last value everywhere](import/variable-takes-its-last-value.md)
- [A voltage relay made a recloser](import/voltage-relay-makes-a-recloser.md)
- [A wye-delta bank gave the wrong voltage](import/wye-delta-bank-gets-the-wrong-kv.md)

## interlock (22)

- [A held section was refused as `no_path`](interlock/a-held-section-is-refused-as-no-path.md)
- [A neighbour's stalled disk kept a tie from closing](interlock/a-neighbours-stalled-disk-keeps-a-tie-from-closing.md)
- [A relay that was unfit for a moment ended automation for good](interlock/a-passing-unfitness-ends-automation-for-good.md)
- [A repair on the backup closed a tie on an old approval](interlock/a-repair-on-the-backup-closes-on-an-old-approval.md)
- [A restart revived an approval that an `untag` had spent](interlock/a-restart-revives-an-approval-that-an-untag-spent.md)
- [A second `open` ended the roll call, and a tie fed held line](interlock/a-second-open-ends-the-roll-call-and-a-tie-feeds-held-line.md)
- [A tie closed onto an island that a reclose had renewed](interlock/a-tie-closes-onto-an-island-that-a-reclose-renewed.md)
- [A tie that had borrowed was recalled as open](interlock/a-tie-that-borrowed-is-recalled-as-open.md)
- [A tie with no witness never relieved an overload](interlock/a-tie-with-no-witness-never-relieves-an-overload.md)
- [A tie's own tag came off, and it closed on an old approval](interlock/a-ties-own-tag-comes-off-and-it-closes-on-an-old-approval.md)
- [A voltage sensor that died in a close got the backup located](interlock/a-voltage-sensor-that-dies-in-a-close-gets-the-backup-located.md)
- [An old store recalled a closed tie as open](interlock/an-old-store-recalls-a-closed-tie-as-open.md)
- [The interlocks never rested beside parallel switches](interlock/interlocks-never-rest-beside-parallel-switches.md)
- [A new computer with no neighbours started its versions again](interlock/known-a-new-computer-starts-its-versions-again.md)
- [An old image moved its switch before it heard its mode](interlock/known-an-old-image-moves-before-it-hears-its-mode.md)
- [`automation off --all` could not stop a feeder whose breaker's controller was dead](interlock/off-all-cannot-stop-a-feeder-whose-breaker-is-dead.md)
- [`automation off --all` was done while a slow close was under way](interlock/off-all-is-done-while-a-slow-close-is-under-way.md)
- [`automation off --all` left an approval that closed a tie later](interlock/off-all-leaves-an-approval-that-closes-later.md)
- [`automation off --all` put a restarted breaker on advise only](interlock/off-all-puts-a-restarted-breaker-on-advise-only.md)
- [`automation off --all` undid a newer `automation on`](interlock/off-all-undoes-a-newer-automation-on.md)
- [`status` lagged a done `automation on`](interlock/status-lags-a-done-automation-on.md)
- [Two restarts below a dead switch stopped isolation](interlock/two-restarts-below-a-dead-switch-stop-isolation.md)

## keys (21)

- [A backup from before an unbypass cuts its switch off](keys/a-backup-from-before-an-unbypass-cuts-its-switch-off.md)
- [A key that is newer than the backup outlives its revocation](keys/a-key-newer-than-the-backup-outlives-its-revocation.md)
- [A push revokes the key that replaced a revoked one](keys/a-push-revokes-the-key-that-replaced-a-revoked-one.md)
- [A restored fleet cuts off the keys of an open rotation](keys/a-restored-fleet-cuts-off-the-keys-of-an-open-rotation.md)
- [A restored fleet issued a dead key after its restart steps](keys/a-restored-fleet-issues-a-dead-key-after-its-restart-steps.md)
- [A restored fleet readmits a computer that was revoked before the upgrade](keys/a-restored-fleet-readmits-a-computer-revoked-before-the-upgrade.md)
- [A restored fleet readmitted a computer whose neighbour had been bypassed](keys/a-restored-fleet-readmits-a-computer-whose-neighbour-is-bypassed.md)
- [A restored fleet revokes nothing after a key was issued again](keys/a-restored-fleet-revokes-nothing-after-a-key-was-issued-again.md)
- [A restored fleet revokes the wrong key of a name](keys/a-restored-fleet-revokes-the-wrong-key-of-a-name.md)
- [A restored fleet undoes a finished rotation](keys/a-restored-fleet-undoes-a-finished-rotation.md)
- [A restored fleet's restart steps let a stolen controller back](keys/a-restored-fleets-restart-steps-let-a-stolen-controller-back.md)
- [A restored fleet's restart steps undid a revocation](keys/a-restored-fleets-restart-steps-undo-a-revocation.md)
- [A revoked key is answered by a bypassed controller](keys/a-revoked-key-is-answered-by-a-bypassed-controller.md)
- [A rotation let a restored fleet undo a revocation](keys/a-rotation-lets-a-restored-fleet-undo-a-revocation.md)
- [An unbypass that a push finishes keeps old keys alive](keys/an-unbypass-that-a-push-finishes-keeps-old-keys-alive.md)
- [A bypassed controller that nobody can tell stops every revocation](keys/an-untold-bypassed-controller-stops-every-revocation.md)
- [An old key works again after an unbypass](keys/old-key-works-again-after-an-unbypass.md)
- [`provision` says to hand out the fleet's own secrets](keys/provision-says-to-hand-out-the-fleets-secrets.md)
- [A restored fleet brings a revoked key back](keys/restored-fleet-brings-a-revoked-key-back.md)
- [`revoke-controller` ends every key at that switch, and doesn't say so](keys/revoke-controller-breaks-every-key-at-that-switch.md)
- [A rotation skips a controller that missed the end of the last](keys/rotation-skips-a-controller-that-was-bypassed.md)

## lab-and-checks (55)

- [A bench case stopped its feeder too soon](lab-and-checks/a-bench-case-stops-its-feeder-too-soon.md)
- [A bypassed handle in a dead time breaks Ride-through](lab-and-checks/a-bypassed-handle-in-a-dead-time-breaks-ride-through.md)
- [The checker joins no outage if a hold is lifted while its close travels (not fixed)](lab-and-checks/a-hold-lifted-while-its-close-travels-joins-no-outage.md)
- [The checker blames `busy` for a hold that has only just returned](lab-and-checks/a-hold-that-returns-is-called-busy.md)
- [A join in the dark meets an older close](lab-and-checks/a-join-in-the-dark-meets-an-older-close.md)
- [The checker took a release's late answer for the end of a newer hold](lab-and-checks/a-late-answer-to-a-release-ends-a-newer-hold.md)
- [A new rule hid an old one from its test](lab-and-checks/a-new-rule-hides-an-old-one-from-its-test.md)
- [A page test outwaits its dead controller](lab-and-checks/a-page-test-outwaits-its-dead-controller.md)
- [A page test takes an earlier opening for its own](lab-and-checks/a-page-test-takes-an-earlier-opening-for-its-own.md)
- [A clearing that was told after a freeze was judged as of then](lab-and-checks/a-repair-report-in-a-freeze-clears-a-later-fault.md)
- [A replay lets a rival take the room](lab-and-checks/a-replay-lets-a-rival-take-the-room.md)
- [The checker misses a second lost store](lab-and-checks/a-second-lost-store-goes-unjudged.md)
- [A starved known issue ran out of time](lab-and-checks/a-starved-known-issue-runs-out-of-time.md)
- [A switch moves within the ride-through](lab-and-checks/a-switch-moves-within-the-ride-through.md)
- [A test of old images rested on a coin](lab-and-checks/a-test-of-old-images-rested-on-a-coin.md)
- [The audit passed hunting, a `normalize` that drops load, and a switch that parts under fault current (A14)](lab-and-checks/a14-audit-passes-wrong-runs.md)
- [The manual said false things (A16)](lab-and-checks/a16-the-manual-said-false-things.md)
- [`agree` said that no answer came from controllers that it never asked](lab-and-checks/agree-blames-controllers-never-asked.md)
- [An overloaded run counted as valid](lab-and-checks/an-overloaded-run-counts-as-valid.md)
- [A background cluster on a full disk died with no cause given](lab-and-checks/background-cluster-dies-in-silence.md)
- [Brief or old stalls excused a lost relay](lab-and-checks/brief-or-old-stalls-excused-a-lost-relay.md)
- [The checker blamed a `normalize` for an operator's open](lab-and-checks/checker-blames-normalize-for-an-open.md)
- [`cluster up` kills a paused controller](lab-and-checks/cluster-up-kills-a-paused-controller.md)
- [The growth test fails by chance (J28, H6)](lab-and-checks/growth-test-fails-by-chance.md)
- [`sim` gave a starting controller longer than the field program does (J27)](lab-and-checks/j27-sim-starts-more-kindly.md)
- [No check reached three safety rules (J36)](lab-and-checks/j36-three-rules-that-no-check-reached.md)
- [The gateway's and the page's checks could fail by chance (J37)](lab-and-checks/j37-checks-that-fail-by-chance.md)
- [The checker's excuses, taken out one at a time (J39 to J41, K1 to K8)](lab-and-checks/j39-the-checkers-excuses.md)
- [J4, J7, J11 and J14, checked again](lab-and-checks/j4-j7-j11-j14-checked-again.md)
- [J9, J14 and J16: what stays](lab-and-checks/j9-j14-j16-what-stays.md)
- [Memory crept up with each first fault, and its test failed](lab-and-checks/memory-crept-up-with-each-first-fault.md)
- [The storms on real processes starve beside other work](lab-and-checks/real-storms-starve-beside-other-work.md)
- [A refused run deletes a fleet's roster](lab-and-checks/refused-run-deletes-roster.md)
- [A client's repair report was not in the trace, so the controllers were blamed for a false one](lab-and-checks/repair-report-not-in-the-trace.md)
- [`run` panics on a closed pipe](lab-and-checks/run-panics-on-a-closed-pipe.md)
- [`sim` overwrites the trace of a running cluster](lab-and-checks/sim-overwrites-a-live-trace.md)
- [`sim` took a repair report that the field program refuses](lab-and-checks/sim-takes-a-report-on-a-full-disk.md)
- [The lab blames controllers that were starved of a core](lab-and-checks/starved-controllers-are-blamed.md)
- [`cluster status` hides a dead host](lab-and-checks/status-hides-a-dead-host.md)
- [The untimed audit failed an `open` that passed a slow `close`](lab-and-checks/the-audit-fails-an-open-that-passes-a-slow-close.md)
- [The audit of poles was not type-checked](lab-and-checks/the-audit-of-poles-was-not-type-checked.md)
- [The bench audit's relays broke their own limits on a busy machine](lab-and-checks/the-bench-audits-relays-break-their-own-limits.md)
- [The checker blamed a `normalize` for the next one's blink](lab-and-checks/the-checker-blamed-a-normalize-for-the-next.md)
- [The checker blames a killed controller's ordered open](lab-and-checks/the-checker-blames-a-killed-controllers-ordered-open.md)
- [The checker called a refusal for an unfit relay false](lab-and-checks/the-checker-calls-a-refusal-for-an-unfit-relay-false.md)
- [The checker took any restart as grounds to refuse an approval](lab-and-checks/the-checker-excused-any-restart-for-an-approval.md)
- [The checker misses a patrol of a merged section](lab-and-checks/the-checker-misses-a-patrol-of-a-merged-section.md)
- [The demo ended in "this run proves nothing" on two cores](lab-and-checks/the-demo-does-not-fit-two-cores.md)
- [The judges gave excuses that the promises don't (X1 to X26)](lab-and-checks/the-judges-gave-excuses-that-the-promises-do-not.md)
- [The lab ran out of process ids in a storm](lab-and-checks/the-lab-runs-out-of-process-ids.md)
- [The model made an open that a port drops](lab-and-checks/the-model-made-an-open-that-a-port-drops.md)
- [The plant tripped for a temporary fault that had gone](lab-and-checks/the-plant-trips-for-a-fault-that-has-gone.md)
- [The swarm and the judges missed what a tester's scripts found](lab-and-checks/the-swarm-had-no-worn-gear.md)
- [The whole storm had no valid run on 12,000 processes (K43)](lab-and-checks/the-whole-storm-has-no-valid-run.md)
- [A switch under audit borrows round its own holder](lab-and-checks/u15-audit-borrows-round-its-holder.md)

## links (10)

- [A move shows late behind a slow heartbeat](links/a-move-shows-late-behind-a-slow-heartbeat.md)
- [A neighbour that only answers is taken for silent](links/a-neighbour-that-only-answers-is-taken-for-silent.md)
- [Both ends probe an idle link](links/both-ends-probe-an-idle-link.md)
- [Replayed hellos keep a neighbour out](links/j21-replayed-hellos.md)
- [The pages allowed any inline or `data:` script](links/j22-scripts-and-host-names.md)
- [Listening on every address loses the doorbell](links/listen-on-any-address-loses-the-doorbell.md)
- [One long question jammed a radio](links/log-question-jams-the-radio.md)
- [One number from a neighbour hangs a controller](links/neighbour-bytes-hang-a-controller.md)
- [The lab never reaches time 0](links/start-never-agrees.md)
- [A woken controller with a dead voltage sensor is called silent for good](links/woken-controller-is-called-silent-for-good.md)

## manual (11)

- [The manual gave `not_recorded` a false meaning](manual/a-restart-in-a-dead-time-denies-that-protection-reclosed.md)
- [Four steps that the pages lacked](manual/four-steps-that-the-pages-lacked.md)
- [Messages that advised what would not work](manual/messages-that-advised-what-would-not-work.md)
- [`status` hid controllers that had refused a push](manual/status-hides-controllers-that-refused-a-push.md)
- [The storm's steps failed if the dead switch had opened](manual/storm-steps-fail-if-the-dead-switch-had-opened.md)
- [The bench failed its own check at 4 kV](manual/the-bench-fails-its-own-check-at-4-kv.md)
- [The bench stranded repaired line on IEEE 123](manual/the-bench-strands-repaired-line-on-ieee-123.md)
- [The pilot's `normalize` was refused on advise only](manual/the-pilots-normalize-is-refused-on-advise.md)
- [The tutorial showed other figures](manual/the-tutorial-shows-other-figures.md)
- [The steps for upgrading from 0.6.0 fell short](manual/the-upgrade-steps-fell-short.md)
- [The way back to 0.6.0 lost what had changed since the upgrade](manual/the-way-back-lost-what-had-changed-since.md)

## orders (72)

- [A switch breaks away on an approval that a lift has spent](orders/a-break-away-on-a-spent-approval.md)
- [A close acted long after its client gave up](orders/a-close-acts-long-after-its-client-gave-up.md)
- [A close that landed in the dark is told as refused](orders/a-close-in-the-dark-is-refused-though-it-landed.md)
- [A close was refused for the `open` before it](orders/a-close-is-refused-for-the-open-before-it.md)
- [A close ran past 5 s, though its obstacle was known](orders/a-close-runs-late-though-its-obstacle-was-known.md)
- [A close that would make a dark ring is answered late](orders/a-close-that-would-make-a-dark-ring-is-answered-late.md)
- [A close waits for a cut that was turned round](orders/a-close-waits-for-a-cut-that-was-turned-round.md)
- [A flood in a disk stall wedged the orders for good](orders/a-flood-in-a-disk-stall-wedges-the-orders-for-good.md)
- [A forgotten close acted again, and ended a newer hold](orders/a-forgotten-close-acts-again-and-ends-a-newer-hold.md)
- [A forgotten open acted again](orders/a-forgotten-open-acts-again.md)
- [A handle on a jammed switch hung its orders](orders/a-handle-on-a-jammed-switch-hangs-its-orders.md)
- [An order that had acted before a kill was told as `interrupted`](orders/a-kill-hides-a-done-order.md)
- [`automation on` was done, though a restarted tie never took it](orders/a-mode-is-done-though-a-restarted-tie-never-takes-it.md)
- [A new order was told done with an old order's answer](orders/a-new-order-is-told-done-with-an-old-orders-answer.md)
- [A `normalize` is done though its close is not on disk](orders/a-normalize-is-done-though-its-close-is-not-on-disk.md)
- [A refused close left another switch open](orders/a-refused-close-leaves-another-switch-open.md)
- [A refused close looked carried out](orders/a-refused-close-looks-carried-out.md)
- [A `release` is done before its close is on disk](orders/a-release-is-done-before-its-close-is-on-disk.md)
- [A selected close was refused for an older hold](orders/a-selected-close-is-refused-for-an-older-hold.md)
- [A refused `automation off` stayed set on part of the feeder](orders/a4-refused-automation-off-stays-set.md)
- [A repair report that was discarded was answered "done"](orders/a5-discarded-repair-report-is-done.md)
- [Two refusals advised what could not help](orders/advice-that-cannot-work.md)
- [After a reboot, an older close feeds held line](orders/after-a-reboot-an-older-close-feeds-held-line.md)
- [A close that waited in a frozen controller ended a later trip](orders/an-order-older-than-the-hold.md)
- [An overtaken close blamed its switch](orders/an-overtaken-close-blames-its-switch.md)
- [An unknown outcome came as `refused`](orders/an-unknown-outcome-comes-as-refused.md)
- [An unlogged answer blocked the relief of an overload](orders/an-unlogged-answer-blocks-the-relief-of-an-overload.md)
- [`approve` moved nothing beside a failed voltage sensor](orders/approve-does-nothing-beside-a-dead-sensor.md)
- [An approval leaves an overload standing](orders/approve-leaves-an-overload.md)
- [`approve` was done with automation off](orders/approve-with-automation-off-is-done.md)
- [A batch said that an order was not made, when it could not print the answer](orders/batch-denies-orders-that-it-made.md)
- [A batch never sent an `open`, because an earlier line waited for a dead controller](orders/batch-drops-an-open-behind-a-dead-controller.md)
- [A batch held a call behind a later line](orders/batch-makes-calls-late.md)
- [A batch swapped two orders to one switch](orders/batch-swaps-orders.md)
- [A batch could not lift all of a section's tags](orders/batch-untag-leaves-a-tag.md)
- [A close was done while its switch stood open](orders/close-done-behind-an-overdue-open.md)
- [A close that lands on frozen points is refused](orders/close-refused-on-stale-points.md)
- [A close that the network held up ended a later hold](orders/delayed-close-ends-a-later-hold.md)
- ["Done" waits for the wrong moves](orders/done-waits-for-the-wrong-moves.md)
- [A close was refused for an older hold](orders/known-a-close-is-refused-for-an-older-hold.md)
- [An open passed an earlier close, which was then refused for its hold](orders/known-an-open-passes-an-earlier-close.md)
- [A close that had landed was refused as `held_open`](orders/landed-close-is-refused.md)
- [A delayed `automation off` ended a later advise only](orders/late-off-ends-a-later-advise.md)
- [A lift just after an approval let a tie close](orders/lift-just-after-an-approval.md)
- ["Automation off" cut off a section that its preview didn't name](orders/mode-change-cuts-load-unnamed.md)
- [A controller with no position answered no orders](orders/no-position-blocks-all-answers.md)
- [An approval that came late covered what had happened since its asking](orders/old-approval-outlives-a-lift.md)
- [A close that was asked first ended a later hold](orders/older-close-ends-a-later-open.md)
- [Orders past the 64th got no answer, and acted later out of turn](orders/orders-past-the-queue.md)
- ["Outcome unknown" became "refused" after a restart](orders/outcome-unknown-becomes-refused.md)
- [A refused `approve` cancelled one that was done](orders/refused-approve-wipes-a-done-one.md)
- [A refused block hangs every order](orders/refused-block-hangs-orders.md)
- [A refused close stops a lost hold from being set again](orders/refused-close-stops-a-hold-being-set-again.md)
- [`repaired --json` did not ask at a terminal](orders/repaired-json-does-not-ask.md)
- [A repeat was refused after a push swapped the ends](orders/repeat-is-refused-after-swapped-ends.md)
- [An order taken on a full disk acts twice](orders/repeated-close-ends-a-hold.md)
- [A repeated repair report cleared a newer fault](orders/repeated-repair-report-clears-a-new-fault.md)
- [A repeated repair report missed the one member that knew its id](orders/repeated-report-misses-a-slow-controller.md)
- [A repeated `tag` hung a second tag](orders/repeated-tag-misses-a-slow-controller.md)
- [A repeated `untag` lifted another crew's later tag](orders/repeated-untag-lifts-a-later-tag.md)
- [A restart brought back an approval that a repair had ended](orders/restart-revives-an-old-approval.md)
- [A tie's restart cancelled an approval that was done](orders/restart-wipes-a-done-approval.md)
- [An order that waited for a slow disk ended a later trip](orders/slow-disk-order-ends-a-later-trip.md)
- [A repair report that waited for a slow disk cleared a newer fault](orders/slow-disk-report-clears-a-new-fault.md)
- [A stalled motor hangs every order](orders/stalled-motor-hangs-orders.md)
- [`tag` and `repaired` waited 10 s for a dead controller](orders/tag-and-repair-wait-for-a-dead-controller.md)
- [The repeat of a tag is done though its block is lost](orders/the-repeat-of-a-tag-is-done-though-its-block-is-lost.md)
- [The repeat of an open is done after a close at the panel](orders/the-repeat-of-an-open-is-done-after-a-close-at-the-panel.md)
- [The repeat of an open is unknown after another's return](orders/the-repeat-of-an-open-is-unknown-after-anothers-return.md)
- [The repeat of an order that never arrived ends a later hold](orders/unheard-repeat-ends-a-later-hold.md)
- [An order that its controller forgot acted again](orders/unlogged-order-acts-again.md)
- [Lifting a tag let a switch close on an old approval](orders/untag-closes-on-an-old-approval.md)

## permits-and-holds (62)

- [A breaker's dead sensor stranded its feeder](permits-and-holds/a-breakers-dead-sensor-strands-its-feeder.md)
- [A call ended at a switch that was left to an operator](permits-and-holds/a-call-ends-at-a-switch-that-is-left-to-an-operator.md)
- [A call stopped at live line that had never fed the caller](permits-and-holds/a-call-stops-at-line-that-never-fed-it.md)
- [A close fed line whose hold was renewed behind a cut](permits-and-holds/a-close-feeds-line-whose-hold-was-renewed-behind-a-cut.md)
- [A close of the held switch handed the controllers the rest of a partly fed line](permits-and-holds/a-close-of-the-held-switch-hands-over-the-rest.md)
- [A close of the held switch let another branch be fed](permits-and-holds/a-close-of-the-held-switch-lets-another-branch-be-fed.md)
- [A closing switch told nobody of a fed part](permits-and-holds/a-closing-switch-tells-nobody-of-a-fed-part.md)
- [A cut-off close fed line that was held again meanwhile](permits-and-holds/a-cut-off-close-feeds-line-held-again-meanwhile.md)
- [A cut that opened before its leave came was dark for good](permits-and-holds/a-cut-that-opens-before-its-leave-is-dark-for-good.md)
- [A dead controller on live line kept a released spur dark](permits-and-holds/a-dead-controller-on-live-line-keeps-a-released-spur-dark.md)
- [A dip before a trip stranded the feeder](permits-and-holds/a-dip-before-a-trip-strands-the-feeder.md)
- [A dip beside a failed sensor stranded load](permits-and-holds/a-dip-beside-a-failed-sensor-strands-load.md)
- [A handle beside a trip bound nothing](permits-and-holds/a-handle-beside-a-trip-binds-nothing.md)
- [A pulled handle binds nothing](permits-and-holds/a-handle-binds-nothing.md)
- [A handle that is pulled just after a close holds nothing](permits-and-holds/a-handle-just-after-a-close-holds-nothing.md)
- [A late close fed line behind a newer handle](permits-and-holds/a-late-close-feeds-line-behind-a-newer-handle.md)
- [A late close fed line that was held after it was asked](permits-and-holds/a-late-close-feeds-line-held-after-it-was-asked.md)
- [A loop that was switched in held line stayed busy](permits-and-holds/a-loop-that-is-switched-in-held-line-stays-busy.md)
- [A reclose further down forgot a part feed](permits-and-holds/a-reclose-further-down-forgets-a-part-feed.md)
- [A release behind a cut link fed the rest of a held line](permits-and-holds/a-release-behind-a-cut-link-feeds-the-rest-of-a-held-line.md)
- [A release behind a dead controller fed the rest of a held line](permits-and-holds/a-release-behind-a-dead-controller-feeds-the-rest-of-a-held-line.md)
- [A restart after a release fed the rest of a held line](permits-and-holds/a-restart-after-a-release-feeds-the-rest-of-a-held-line.md)
- [A restart beside solar called the roll of line that was never dark](permits-and-holds/a-restart-beside-solar-calls-the-roll-of-line-that-was-never-dark.md)
- [A restart during an open in an island lost the hold above](permits-and-holds/a-restart-during-an-open-in-an-island-loses-the-hold-above.md)
- [A restart in the dark spared the side that a hold darkened](permits-and-holds/a-restart-in-the-dark-spares-the-side-that-a-hold-darkens.md)
- [A restarted stand-in is never lined up](permits-and-holds/a-restarted-stand-in-is-never-lined-up.md)
- [A roll call followed an outage with no hold](permits-and-holds/a-roll-call-follows-an-outage-with-no-hold.md)
- [A second outage forgot that held line was part fed](permits-and-holds/a-second-outage-forgets-that-held-line-was-part-fed.md)
- [A failed voltage sensor's stand-in miscounts its switch's shots](permits-and-holds/a-stand-in-miscounts-its-own-shots.md)
- [A stand-in's old permit fed behind a handle](permits-and-holds/a-stand-ins-old-permit-feeds-behind-a-handle.md)
- [A switch that was opened in a held island skipped the call round](permits-and-holds/a-switch-opened-in-a-held-island-skips-the-call-round.md)
- [A switch that turned in an island and fell silent hid a fault](permits-and-holds/a-switch-that-turns-in-an-island-and-falls-silent-hides-a-fault.md)
- [A switch that turned in an island and fell silent lost the hold](permits-and-holds/a-switch-that-turns-in-an-island-and-falls-silent-loses-the-hold.md)
- [A tie's dead voltage sensor strands a repaired line](permits-and-holds/a-ties-dead-sensor-strands-a-repair.md)
- [A warning outlived a join in the dark](permits-and-holds/a-warning-outlives-a-join-in-the-dark.md)
- [An old part feed kept a later release dark](permits-and-holds/an-old-part-feed-keeps-a-later-release-dark.md)
- [An old part feed kept a later released line dark](permits-and-holds/an-old-part-feed-keeps-a-later-released-line-dark.md)
- [An old permit behind a dead voltage sensor](permits-and-holds/an-old-permit-behind-a-dead-sensor.md)
- [An old permit is believed (U14)](permits-and-holds/an-old-permit-is-believed.md)
- [An old permit outlasts a live spell that nobody counted](permits-and-holds/an-old-permit-outlasts-an-unseen-spell.md)
- [An open tie's old permit fed behind a handle](permits-and-holds/an-open-ties-old-permit-feeds-behind-a-handle.md)
- [An unheard handle just before a trip (K5)](permits-and-holds/an-unheard-handle-just-before-a-trip.md)
- [Another feeder's reclosing strands load](permits-and-holds/another-feeders-reclosing-strands-load.md)
- [A close that trips the supply above loses the permit](permits-and-holds/close-and-trip-above-lose-the-permit.md)
- [A close overtakes a stand-in's news of the outage](permits-and-holds/close-before-a-stand-in-hears.md)
- [Closes in a row were refused, or never answered](permits-and-holds/closes-in-a-row-are-refused-or-never-answered.md)
- [A driver's restart on a fault's path strands load](permits-and-holds/driver-restart-on-the-path-strands-load.md)
- [A driver's restart unbinds a pulled handle](permits-and-holds/driver-restart-unbinds-a-handle.md)
- [A pulled handle binds its supply side](permits-and-holds/handle-binds-the-supply-side.md)
- [A pulled handle binds nothing after a sensor's failure and a restart](permits-and-holds/handle-forgotten-after-sensor-failure.md)
- [A hold binds nothing after a sensor's failure and a restart](permits-and-holds/hold-forgotten-after-sensor-failure.md)
- [Line beyond an open switch could take leave after a join](permits-and-holds/line-beyond-an-open-switch-takes-leave-after-a-join.md)
- [A relay's restart keeps an old permit](permits-and-holds/relay-restart-keeps-an-old-permit.md)
- [A sensor's blip and a restart lost the permit](permits-and-holds/restart-after-a-sensor-blip-loses-the-permit.md)
- [A restart forgets a spur's permit](permits-and-holds/restart-forgets-a-spurs-permit.md)
- [Restarts in an island let a tie feed line under a relay's own tag](permits-and-holds/restarts-in-an-island-let-a-tie-feed-line-under-a-relays-own-tag.md)
- [A close that waited for the disk feeds the section behind a handle](permits-and-holds/slow-disk-close-feeds-behind-a-handle.md)
- [A supply that goes in a short dead time strands load](permits-and-holds/supply-lost-in-a-short-dead-time-strands-load.md)
- [The checker took a `release` as earlier than a close that it overlapped](permits-and-holds/the-checker-orders-a-release-before-a-close-that-it-overlaps.md)
- [Two restarts in an island spared the line behind a handle](permits-and-holds/two-restarts-in-an-island-spare-the-line-behind-a-handle.md)
- [Word of a fed part kept a later outage dark](permits-and-holds/word-of-a-fed-part-keeps-a-later-outage-dark.md)
- [A close feeds a section whose hold it can't hear of (U14)](permits-and-holds/word-of-a-late-hold-is-cut-off.md)

## planned-work (26)

- [A done isolate hid load that it had darkened](planned-work/a-done-isolate-hides-load-that-it-darkened.md)
- [A done return left its cold load held](planned-work/a-done-return-leaves-its-cold-load-held.md)
- [A done return left its dropped load dark](planned-work/a-done-return-leaves-its-dropped-load-dark.md)
- [A return was done with its section dark, below a silent switch](planned-work/a-done-return-leaves-its-section-dark-below-a-silent-switch.md)
- [A job ignored ratings in amperes and kVA](planned-work/a-job-ignores-ratings-in-amperes-and-kva.md)
- [A job tells a position that is not on disk](planned-work/a-job-tells-a-position-that-is-not-on-disk.md)
- [A return was refused though some of its orders were done](planned-work/a-refused-return-had-acted.md)
- [A repaired return lost to a faster tie](planned-work/a-repaired-return-loses-to-a-faster-tie.md)
- [A return ended a hold whose open was not logged](planned-work/a-return-ends-a-hold-whose-open-was-not-logged.md)
- [A return ended holds that were set by hand, and took any name](planned-work/a-return-ends-holds-by-hand-in-any-name.md)
- [A return fed load that a safety shutoff had dropped](planned-work/a-return-feeds-a-shutoffs-dropped-load.md)
- [A return fed held line if a tag was beside the hold](planned-work/a-return-feeds-held-line-if-a-tag-is-beside-the-hold.md)
- [A return feeds held line if the hold's name never came](planned-work/a-return-feeds-held-line-if-the-holds-name-never-came.md)
- [A return fed load that a shutoff had dropped at a tie](planned-work/a-return-feeds-load-that-a-shutoff-dropped-at-a-tie.md)
- [A return ignored a handle beside a faulted section](planned-work/a-return-ignores-a-handle-beside-a-faulted-section.md)
- [A return never energized line that exports more than it imports](planned-work/a-return-never-energizes-line-that-exports-more-than-it-imports.md)
- [A return never finished on an unloaded feeder](planned-work/a-return-never-finishes-on-an-unloaded-feeder.md)
- [A return took an unheard switch for one that was not held](planned-work/a-return-takes-an-unheard-switch-for-not-held.md)
- [A return took over another holder's shares](planned-work/a-return-takes-over-another-holders-shares.md)
- [A return under another's tag said that nobody was left dark](planned-work/a-return-under-anothers-tag-says-that-nobody-is-dark.md)
- [An early return gave up the hold that it needed](planned-work/an-early-return-gives-up-the-hold-that-it-needs.md)
- [An isolate in a blink stranded the load beyond](planned-work/an-isolate-in-a-blink-strands-the-load-beyond.md)
- [An older return ended a job's newer hold](planned-work/an-older-return-ends-a-jobs-newer-hold.md)
- [Dropped cold load never came back](planned-work/dropped-cold-load-never-comes-back.md)
- [The console's Put back took the login's name, and could not be finished](planned-work/the-consoles-put-back-took-the-logins-name.md)
- [Two done returns left a tie held](planned-work/two-done-returns-leave-a-tie-held.md)

## planning (20)

- [A `BatchEdit` of batteries was refused](planning/a-batch-edit-of-batteries-is-refused.md)
- [A copied recloser stayed on the first one's line](planning/a-copied-recloser-stays-on-the-first-ones-line.md)
- [A dead time with a thousands space was split](planning/a-dead-time-with-a-thousands-space-is-split.md)
- [A fuse's unnamed rating was dropped](planning/a-fuses-unnamed-rating-is-dropped.md)
- [A generator's kvar overloaded a line](planning/a-generators-kvar-overloads-a-line.md)
- [A fuse in `--manual` tripped the feeder](planning/a-manual-fuse-trips-the-feeder.md)
- [A pandapower nameplate was ignored](planning/a-pandapower-nameplate-is-ignored.md)
- [A split counted on a tie that the fault darkens](planning/a-split-counts-on-a-tie-that-the-fault-darkens.md)
- [A table's fused lateral tripped the feeder](planning/a-tables-fused-lateral-trips-the-feeder.md)
- [A tie was advised behind a switch that cannot carry it](planning/a-tie-is-advised-behind-a-switch-that-cannot-carry-it.md)
- [A tie was advised for line that must stay dark](planning/a-tie-is-advised-for-line-that-must-stay-dark.md)
- [A tie was advised on a single-phase spur](planning/a-tie-is-advised-on-a-single-phase-spur.md)
- [A unit that only absorbs kvar was dropped](planning/a-unit-that-only-absorbs-kvar-is-dropped.md)
- [Export overloaded a line inside a section](planning/export-overloads-a-line-inside-a-section.md)
- [`genmult` took generation out of `der_kw`](planning/genmult-takes-generation-out-of-der-kw.md)
- [`--manual` gave namesakes a controller](planning/manual-gives-namesakes-a-controller.md)
- [Solar that absorbs kvar passed the floor](planning/solar-that-absorbs-kvar-passes-the-floor.md)
- [The study forgot the manual switches](planning/study-forgets-the-manual-switches.md)
- [`study` had load that returns in steps wait for the repair](planning/study-has-load-that-returns-in-steps-wait-for-the-repair.md)
- [`study` restored load that goes cold while it waits](planning/study-restores-load-that-goes-cold-while-it-waits.md)

## reasons (47)

- [A controller that answers is called silent](reasons/a-controller-that-answers-is-called-silent.md)
- [A dead breaker hid a larger shortfall](reasons/a-dead-breaker-hides-a-larger-shortfall.md)
- [A failed voltage sensor above a section is called lost evidence](reasons/a-failed-sensor-above-is-called-a-restart.md)
- [A fault that could be heard was blamed on a silence](reasons/a-fault-out-of-touch-is-blamed-on-a-silence.md)
- [A shortfall's figure is overstated](reasons/a-figure-that-is-mostly-a-bound.md)
- [A held line fell back to `busy` when a close fetched its key](reasons/a-held-line-falls-back-to-busy-when-its-key-is-fetched.md)
- [A reason that silences hide is replaced late](reasons/a-hidden-reason-is-replaced-late.md)
- [A hold is traced through a close in the dark](reasons/a-hold-is-traced-through-a-close-in-the-dark.md)
- [A margin for losses is blamed on a silent controller](reasons/a-margin-for-losses-is-blamed-on-a-silence.md)
- [A member that was only out of step was taken for a silence on the route](reasons/a-member-out-of-step-hides-no-fault.md)
- [The feeding of held line was advised after a computer in it was replaced](reasons/a-new-computer-in-held-line-has-its-feeding-advised.md)
- [A denial that has passed is given as the reason](reasons/a-passing-denial-is-told.md)
- [A passing verdict takes a reason back](reasons/a-passing-verdict-takes-a-reason-back.md)
- [A refusal blames a sensor that has recovered](reasons/a-refusal-blames-a-sensor-that-has-recovered.md)
- [A repaired section is fed with no word that it is cleared](reasons/a-repair-is-never-announced.md)
- [A restart with an overdue close left its island busy](reasons/a-restart-with-an-overdue-close-leaves-its-island-busy.md)
- [A controller that runs is called silent](reasons/a-running-controller-is-called-silent.md)
- [A setting that was not yet known was told as automation off](reasons/a-setting-that-is-not-yet-known-is-told-as-off.md)
- [A shortfall fell back to `busy`](reasons/a-shortfall-falls-back-to-busy.md)
- [A source that was lost in a dead time put the first word off](reasons/a-source-lost-in-a-dead-time-puts-the-word-off.md)
- [A suspect in the way is called a fault](reasons/a-suspect-in-the-way-is-called-a-fault.md)
- [A switch with no key held its supply side](reasons/a-switch-with-no-key-holds-its-supply-side.md)
- [A tie blames the wrong breaker for its setting](reasons/a-tie-blames-the-wrong-breaker.md)
- [A tie that was stopped alone leaves its section busy](reasons/a-tie-that-was-stopped-alone-leaves-its-section-busy.md)
- [Advice was given for line that an approval leaves dark](reasons/advice-is-given-for-line-that-approval-leaves-dark.md)
- [Booked room was given as a shortfall](reasons/booked-room-beside-a-silence-is-no-shortfall.md)
- [`busy` stands behind a tie that may not open](reasons/busy-behind-a-tie-that-may-not-open.md)
- [An order that failed for a dead controller was refused as `busy`](reasons/busy-hides-a-dead-controller.md)
- [`busy` outlasts 5 s in the audit's storm (not fixed)](reasons/busy-outlasts-5-s-in-the-audit.md)
- [`busy` stands through a long dead time](reasons/busy-through-a-long-dead-time.md)
- [A close hung for 8.5 s on a failed sensor, and blamed a controller](reasons/close-blames-a-controller-for-a-sensor.md)
- [SCADA doesn't show a failed fault sensor](reasons/failed-fault-sensor-not-shown.md)
- [The gateway raised a refusal at each repair](reasons/false-no-path-alarm-after-a-repair.md)
- [A pulled handle two feeders away was called unreachable](reasons/far-handle-is-called-unreachable.md)
- [SCADA shows a live line as dark](reasons/live-line-shown-dark.md)
- [Reasons beside a fault that nobody can see, or can see to have gone](reasons/reasons-beside-a-fault-that-nobody-can-see.md)
- [Three reasons that rested on old news](reasons/reasons-from-old-news.md)
- [A refusal blamed restarts for a failed voltage sensor](reasons/refusal-blames-restarts-for-a-sensor.md)
- [Three refusals said more than was known](reasons/refusals-that-said-too-much.md)
- [A close was refused as 4,290,968 kW short](reasons/shortfall-of-4-gigawatts.md)
- [The advice for a fault fed line behind a hold](reasons/the-advice-for-a-fault-feeds-line-behind-a-hold.md)
- [`topology` called a section dark that a standby breaker fed](reasons/topology-calls-a-live-section-dark.md)
- [`why` called a source that was off busy](reasons/why-calls-a-dead-source-busy.md)
- [`why` calls a live spur dark](reasons/why-calls-a-live-spur-dark.md)
- [`why` fell back to `busy` at each retry](reasons/why-falls-back-to-busy-at-each-retry.md)
- [An outage that needed another approval was called `busy`](reasons/why-hides-advise-only-after-an-approval.md)
- [`why` printed readings that were 3 s old](reasons/why-prints-an-old-dark.md)

## return-to-normal (21)

- [A `normalize` darkened load for good beside a tie with failed sensors](return-to-normal/a-normalize-darkens-load-for-good-beside-a-tie-with-failed-sensors.md)
- [A `normalize` was refused while a tie was handing over](return-to-normal/a-normalize-is-refused-while-a-tie-lets-go.md)
- [Two ties counted on the same room](return-to-normal/a-normalize-that-drops-load.md)
- [A tie waited for load that was waiting for it](return-to-normal/crossed-feeders-never-normalize.md)
- [A return to normal beside automation off dropped 1,500 kW](return-to-normal/normalize-beside-automation-off.md)
- [A return to normal could not turn a local switch back](return-to-normal/normalize-cannot-turn-a-local-switch-back.md)
- [Two handovers at once left a return to normal half done](return-to-normal/normalize-hangs-on-a-loop-tie.md)
- [A return to normal hunted a tie](return-to-normal/normalize-hunts-a-tie.md)
- [`normalize` is refused for a section that is only in doubt](return-to-normal/normalize-is-refused-for-a-doubt.md)
- [A return to normal loses its room in a restart](return-to-normal/normalize-loses-its-room-in-a-restart.md)
- [A return to normal moved load above its plan into an overload](return-to-normal/normalize-moves-load-above-plan-into-an-overload.md)
- [A repaired section and a tie waited for each other](return-to-normal/normalize-never-returns.md)
- [A tie opened for room that its opening could not free](return-to-normal/normalize-opens-before-booking.md)
- [A quick switch gave up before a slow tie had opened](return-to-normal/normalize-outlasts-a-slow-tie.md)
- [A return to normal dropped load behind a dead ledger](return-to-normal/normalize-past-a-dead-ledger.md)
- [A slow handover let dark load into an overload](return-to-normal/normalize-picks-up-dark-load-into-an-overload.md)
- [A `normalize` strands the load of a chained tie](return-to-normal/normalize-strands-a-chained-tie.md)
- [A `normalize` waited 29 s and blamed silence](return-to-normal/normalize-waits-29-s-and-blames-silence.md)
- [A tie opened though the normal supply was short of voltage](return-to-normal/normalize-with-a-capacitor-drops-load.md)
- [A tie with no voltage sensor let go of load that nobody could then feed](return-to-normal/normalize-with-dead-sensors.md)
- [A return to normal past two blind sensors dropped load](return-to-normal/normalize-with-two-blind-sensors.md)

## scada (34)

- [A frozen gateway answered with old values as good](scada/a-frozen-gateway-answers-with-old-values-as-good.md)
- [A frozen gateway repeated an old command](scada/a-frozen-gateway-repeats-an-old-command.md)
- [A hold that ended in a gap got a valid time](scada/a-hold-that-ended-in-a-gap-gets-a-valid-time-in-scada.md)
- [A hung relay kept its section live in SCADA](scada/a-hung-relay-gives-an-outage-a-valid-wrong-time-in-scada.md)
- [A SCADA command never ended while a driver's disk stalled](scada/a-scada-command-never-ends-while-a-drivers-disk-stalls.md)
- [A select that waited in a frozen gateway ended a later hold](scada/a-select-that-waits-in-a-frozen-gateway-ends-a-later-hold.md)
- [A slow Modbus relay gave a move a valid time that was a second late](scada/a-slow-modbus-relay-gives-a-move-a-valid-wrong-time-in-scada.md)
- [An old reading called live line dark](scada/an-old-reading-calls-live-line-dark.md)
- [An old reading was told as load current](scada/an-old-reading-is-told-as-load-current.md)
- [A close lands after its negative termination](scada/close-lands-after-its-negative-termination.md)
- [A master's current could be nearly twice the deadband out](scada/deadband-shared-between-masters.md)
- [A close that arrived at the last moment landed after its negative termination](scada/delayed-close-after-a-negative-termination.md)
- [`events` called a late trip timed](scada/events-calls-a-late-trip-timed-behind-a-serial-relay.md)
- [Events are lost if a logger joined later](scada/events-lost-if-a-logger-joined-later.md)
- [A failover lost a termination, and a dead connection's selection blocked the standby](scada/failover-loses-a-command.md)
- [A master that is far behind loses events at a failover](scada/far-behind-master-loses-events.md)
- [A fault's alarm clears when a controller is silent](scada/fault-alarm-clears-when-a-controller-is-silent.md)
- [A frozen gateway ends a later hold](scada/frozen-gateway-ends-a-later-hold.md)
- [The gateway dies when its log is lost](scada/gateway-dies-when-its-log-is-lost.md)
- [The gateway keeps the old grid](scada/gateway-keeps-the-old-grid.md)
- [The gateway loses events when another client starts first (A8)](scada/gateway-loses-events.md)
- [The newest time tag says "invalid"](scada/newest-time-tag-says-invalid.md)
- [One read frame kills the gateway](scada/one-read-frame-kills-the-gateway.md)
- [The gateway refuses its own point list after a spreadsheet has saved it (H5)](scada/point-list-from-spreadsheet.md)
- [Reads starve events](scada/reads-starve-events.md)
- [A restart makes a command that was carried out negative](scada/restart-makes-a-command-negative.md)
- [SCADA called a controller silent that answered every poll](scada/scada-calls-a-controller-silent-that-answers-every-poll.md)
- [SCADA shows a missing current as 0 A, and contradictory contacts as travelling (A9)](scada/scada-false-values.md)
- [SCADA gave a trip in a freeze a valid, wrong time](scada/scada-gives-a-trip-in-a-freeze-a-valid-wrong-time.md)
- [SCADA gave an alarm that it found after a silence a valid time](scada/scada-gives-an-alarm-found-after-a-silence-a-valid-time.md)
- [SCADA says done for a move that is on no disk](scada/scada-says-done-for-a-move-that-is-on-no-disk.md)
- [SCADA was told a shot again when a frozen controller woke](scada/scada-tells-a-shot-again-when-a-frozen-controller-wakes.md)
- [Two gateways on one point list](scada/two-gateways-one-point-list.md)
- [Two late moves leave the newest time tag invalid](scada/two-moves-leave-the-newest-tag-invalid.md)

## stored-data (27)

- [A moved disk folder is never written again](stored-data/a-moved-disk-folder-is-never-written-again.md)
- [A new computer counts voltage changes from just below the old one](stored-data/a-new-computer-counts-just-below-the-old.md)
- [A second move hid a stalled sync](stored-data/a-second-move-hides-a-stalled-sync.md)
- [A start did not mend a rotted events log](stored-data/a-start-does-not-mend-a-rotted-events-log.md)
- [A switch that restarted with a full disk restored nothing](stored-data/a-switch-that-restarts-with-a-full-disk-restores-nothing.md)
- [A waiting order gave its name to another's move](stored-data/a-waiting-order-gives-its-name-to-anothers-move.md)
- [An upgraded fleet with a bypass beside a capacitor does not open](stored-data/an-upgraded-fleet-with-a-bypass-beside-a-capacitor-does-not-open.md)
- [Moves that were told "done" are never logged](stored-data/done-close-is-missing-from-the-log.md)
- [One failed sync and a restart lose the whole log](stored-data/failed-sync-then-restart-loses-the-log.md)
- [A switch whose move could not be logged was shown where it had been](stored-data/full-disk-live-line-shown-dark.md)
- [A write to a bad disk blocks the controller's only thread](stored-data/j18-a-write-blocks-the-controller.md)
- [Rot in the newest record passes for a torn write](stored-data/j8-rot-in-the-newest-record.md)
- [The log's alarm outlasts the trouble](stored-data/log-alarm-outlasts-the-trouble.md)
- [The log named the giver of a failed close for a later one by hand](stored-data/log-blames-a-failed-close.md)
- [The log named the giver of another order with the same id](stored-data/log-names-the-wrong-person.md)
- [SCADA's open on a full disk was carried out, and terminated as negative](stored-data/open-on-a-full-disk-ends-negative.md)
- [The log of orders keeps fewer than 256](stored-data/orders-log-keeps-fewer-than-256.md)
- [A start on a read-only disk forgets every order](stored-data/read-only-start-forgets-orders.md)
- [A slow disk delays the start](stored-data/slow-disk-delays-the-start.md)
- [On a slow disk a `tag` was done before its id was logged](stored-data/slow-disk-restart-forgets-a-done-order.md)
- [A slow disk under the driver stops healing](stored-data/slow-disk-stops-healing.md)
- [Word of other controllers' tags pushes an order out of the log](stored-data/tags-elsewhere-evict-an-order-from-the-log.md)
- [Tags that other controllers took push out a controller's own orders](stored-data/tags-elsewhere-evict-an-order.md)
- [A torn write of a new block loses the whole log](stored-data/torn-write-of-a-new-block.md)
- [A folder that can't be listed stops the log](stored-data/unlistable-folder-stops-logging.md)
- [An upgrade on a full disk lets the version fall](stored-data/upgrade-on-a-full-disk-restarts-versions.md)
- [A version is shown before its watermark is saved](stored-data/version-shown-before-its-watermark.md)

## swarm (10)

- [A breaker opens for a lost source as automation goes off](swarm/a-breaker-opens-for-a-lost-source-as-automation-goes-off.md)
- [A lone computer's versions outran the date](swarm/a-lone-computers-versions-outrun-the-date.md)
- [A new computer took a breaker of its source for a witness](swarm/a-new-computer-hears-only-a-breaker-of-its-source.md)
- [A new computer showed an old version](swarm/a-new-computer-shows-an-old-version.md)
- [A `normalize` was refused though it was carried out](swarm/a-normalize-is-refused-though-it-was-carried-out.md)
- [A start on a full disk gave a lone switch's tag unknown holders](swarm/a-start-on-a-full-disk-gives-a-lone-switchs-tag-unknown-holders.md)
- [Dead sensors and a cut got a healthy section located](swarm/dead-sensors-and-a-cut-get-a-healthy-section-located.md)
- [Dead sensors in a row got a healthy section located](swarm/dead-sensors-in-a-row-get-a-healthy-section-located.md)
- [Ten runs with a false or missing reason](swarm/some-refusals-are-false-or-missing.md)
- [Two seeds that failed after the last fixes to 0.7.0](swarm/two-seeds-that-failed-after-the-last-fixes.md)

## switching (30)

- [A bad link at a spur's end made relief late](switching/a-bad-link-at-a-spurs-end-makes-relief-late.md)
- [A close that makes a dark loop below a fault is refused](switching/a-dark-loop-below-a-fault-is-refused.md)
- [A jam behind a local switch kept a feeder dark](switching/a-jam-behind-a-local-switch-keeps-a-feeder-dark.md)
- [An operator's join waits behind a plan that waits for it](switching/a-join-waits-behind-a-plan.md)
- [A repair in mid-travel sends load to a tie](switching/a-repair-in-mid-travel-sends-load-to-a-tie.md)
- [A repair lets a close overtake an opening (U13)](switching/a-repair-lets-a-close-overtake-an-opening.md)
- [A restart beside an island cut a dead time short](switching/a-restart-beside-an-island-cuts-a-dead-time-short.md)
- [A roll call had an island cut off one section at a time](switching/a-roll-call-peels-an-island.md)
- [A switch with no sensors opens as its breaker closes](switching/a-switch-with-no-sensors-opens-as-its-breaker-closes.md)
- [A tie parts under fault current after a close](switching/a-tie-parts-under-fault-current-after-a-close.md)
- [A tie parts under fault current after a release](switching/a-tie-parts-under-fault-current-after-a-release.md)
- [A tie that relieves an overload parts under fault current](switching/a-tie-that-relieves-an-overload-parts-under-fault-current.md)
- [An overdue open on the backup left load busy](switching/an-overdue-open-on-the-backup-leaves-load-busy.md)
- [A close lands while a switch opens](switching/close-lands-while-a-switch-opens.md)
- [Closes in the dark kept their feeder from being restored](switching/closes-in-the-dark-keep-their-feeder-from-being-restored.md)
- [A close that can't fit gave the next one a false reason](switching/hopeless-close-starves-the-next.md)
- [A close between dark sections was refused for a fault that was not in its way](switching/join-gives-up-its-grant.md)
- [A tie gave up on a supply that was about to come back](switching/late-on-oberrhein.md)
- [A switch in local mode stranded its island](switching/local-mode-strands-an-island.md)
- [One slow switch kept its whole feeder dark, and failed the study](switching/one-slow-switch-fails-the-study.md)
- [A dead neighbour or a bad disk blocked an `open`, a `tag` and automation off](switching/open-waits-behind-a-dead-neighbour.md)
- [Opens in the dark starve a close (not fixed)](switching/opens-in-the-dark-starve-a-close.md)
- [Priority was lost when room came free late in an outage](switching/priority-is-lost-when-room-comes-free-later.md)
- [Priority was lost when the backup came back late in an outage](switching/priority-is-lost-when-the-backup-comes-back-later.md)
- [Priority was ignored after a ride-through of 2 s](switching/priority-lost-after-two-seconds.md)
- [Relief on a deep line opened the tie too](switching/relief-on-a-deep-line-opens-the-tie-too.md)
- [SCADA showed a dark section as live while a dead controller's poll timed out](switching/silent-controller-delays-an-outage.md)
- [A tie gave up a whole island where one cut was enough](switching/tie-that-gave-up-feeds-no-part.md)
- [Ties take turns at one switch, and its section stays dark](switching/ties-take-turns-at-one-switch.md)
- [Two ties took turns at load that neither could carry](switching/two-ties-take-turns.md)

## tags-and-latches (47)

- [A dead controller kept a tag confirmed under an unblocked breaker](tags-and-latches/a-dead-controller-keeps-a-tag-confirmed-under-an-unblocked-breaker.md)
- [A device further up recloses into a tagged section (J5)](tags-and-latches/a-device-further-up-recloses-into-a-tag.md)
- [A done `automation on` is undone by a restart](tags-and-latches/a-done-automation-on-is-undone-by-a-restart.md)
- [A done `release` is undone by a restart](tags-and-latches/a-done-release-is-undone-by-a-restart.md)
- [A done untag left the breaker blocked](tags-and-latches/a-done-untag-leaves-the-breaker-blocked.md)
- [A neighbour that wakes undoes done lifts](tags-and-latches/a-neighbour-that-wakes-undoes-done-lifts.md)
- [A neighbour's lost disk undoes done lifts](tags-and-latches/a-neighbours-lost-disk-undoes-done-lifts.md)
- [A new store's hold was called an operator's order](tags-and-latches/a-new-stores-hold-is-called-an-operators-order.md)
- [A recloser's copy of a lifted tag stayed under a relay's own tag](tags-and-latches/a-reclosers-copy-of-a-lifted-tag-stays-under-a-relays-own-tag.md)
- [A relay's own tag was listed at the wrong panel](tags-and-latches/a-relays-own-tag-is-listed-at-the-wrong-panel.md)
- [The repeat of a done untag was refused](tags-and-latches/a-repeat-of-a-done-untag-is-refused.md)
- [The repeat of a lifted tag is done](tags-and-latches/a-repeat-of-a-lifted-tag-is-done.md)
- [A restored store forgets a located fault](tags-and-latches/a-restored-store-forgets-a-located-fault.md)
- [A second unnamed tag is taken after a restart](tags-and-latches/a-second-unnamed-tag-is-taken-after-a-restart.md)
- [A tag from further up was still listed after a bypass](tags-and-latches/a-tag-from-further-up-is-still-listed-after-a-bypass.md)
- [A tag just after an unbypass blocked no reclose](tags-and-latches/a-tag-just-after-an-unbypass-blocks-no-reclose.md)
- [A tag stays in force after its recloser is unblocked](tags-and-latches/a-tag-stays-in-force-after-its-recloser-is-unblocked.md)
- [An old disk brought back a lifted holder, and a second lost that holder's next tag](tags-and-latches/an-old-disk-brings-back-a-lifted-holder.md)
- [An old image unblocks reclosing](tags-and-latches/an-old-image-unblocks-reclosing.md)
- [An old store forgets a close that is under way](tags-and-latches/an-old-store-forgets-a-close-under-way.md)
- [An untag was done while a recloser stayed blocked](tags-and-latches/an-untag-is-done-while-a-recloser-stays-blocked.md)
- [A new computer at a breaker turns its feeder's automation on](tags-and-latches/automation-comes-back-on.md)
- [A hold and a tag that were lifted come back after a replacement](tags-and-latches/lifted-hold-returns-after-a-replacement.md)
- [Latches that are new to reclosing free it under a tag](tags-and-latches/new-latches-reclose-into-a-tag.md)
- [New latches use up a relay's shots](tags-and-latches/new-latches-use-up-a-relays-shots.md)
- [An old disk brings back a hold that was released](tags-and-latches/old-disk-brings-back-a-lifted-hold.md)
- [A computer that is restored from an old image drops a tag](tags-and-latches/old-image-drops-a-tag.md)
- [An old image that is given a hold while alone drops a tag](tags-and-latches/old-image-outruns-its-deposit.md)
- [An old image or a new computer that restarts without its note drops a tag](tags-and-latches/old-image-without-its-note-drops-a-tag.md)
- [An old log confirms a new tag](tags-and-latches/old-log-confirms-a-new-tag.md)
- [One lift took two permits with no holder](tags-and-latches/one-lift-takes-two-unnamed-permits.md)
- [A refused `tag` lifted the reclose block of another crew's tag](tags-and-latches/refused-tag-lifts-the-reclose-block.md)
- [A refused untag has lifted the tag](tags-and-latches/refused-untag-lifts-the-tag.md)
- [A store that is restored from a backup drops a tag](tags-and-latches/restored-store-drops-a-tag.md)
- [A done tag read as unconfirmed while a second was under way](tags-and-latches/second-tag-unconfirms-the-first.md)
- [A seventeenth neighbour hangs a lifted tag again](tags-and-latches/seventeenth-neighbour-hangs-a-lifted-tag.md)
- [A `tag` beside a dead controller was answered after 6.2 s](tags-and-latches/tag-beside-a-dead-controller-is-late.md)
- [A copy of a tag stayed for good at a switch that no longer recloses](tags-and-latches/tag-copy-outlives-untag.md)
- [A tag is done though the relay ignored the block (U3)](tags-and-latches/tag-does-not-block.md)
- [A tag was hung on the section at the other end of the switch](tags-and-latches/tag-on-the-wrong-side.md)
- [A tag that was not in force was shown like one that was](tags-and-latches/tag-shown-that-does-not-bind.md)
- [A tag under the relay's own is stored nowhere](tags-and-latches/tag-under-a-relays-tag.md)
- [A tag waits twice](tags-and-latches/tag-waits-twice.md)
- [A recloser reclosed into a section that a second crew still had tagged](tags-and-latches/two-tags.md)
- [`untag` was done while a recloser kept its copy](tags-and-latches/untag-done-but-tag-stays.md)
- [`untag` waited for the disk of a member with no tag](tags-and-latches/untag-waits-for-a-bystanders-disk.md)
- [A relay whose counters are at zero passes for new latches](tags-and-latches/zero-counters-pass-for-new-latches.md)

## web-pages (35)

- [A slow page stayed live after its cluster froze](web-pages/a-slow-page-stays-live-after-its-cluster-froze.md)
- [The preview of a return to normal left out load that it blinks](web-pages/normalize-preview-omits-a-blink.md)
- [A preview said "It energizes nothing now", and 3,406 kW went live](web-pages/p1-release-preview-hides-load.md)
- [Six smaller wrong answers on the pages](web-pages/p10-smaller-wrong-answers.md)
- [Lift the tag took a tag that was hung after the selection](web-pages/p11-lift-takes-a-later-tag.md)
- [Return to normal "energizes nothing that is dark", and seven sections went live](web-pages/p12-normalize-preview-hides-load.md)
- [A return to normal moved switches and said only that it was refused](web-pages/p13-a-refused-normalize-hides-its-moves.md)
- [A return to normal moved two switches, and the page said only "Refused"](web-pages/p13-refused-order-hides-its-moves.md)
- [A feeder beside one on advise only was "partly off" for good](web-pages/p14-partly-off-for-good.md)
- [After an approval, sections that lacked room were told to approve](web-pages/p15-told-to-approve-in-vain.md)
- [Load stayed "610 kW short" after the repair, with no hint](web-pages/p16-short-with-no-fault-left.md)
- ["Slowest to restore 1.35 s", above a timeline of 17.82 s](web-pages/p17-totals-disagree-with-timelines.md)
- [Approve showed no switching order, and 4,133 kW for a plan of 1,724](web-pages/p18-approve-hides-its-order.md)
- [Small things on the pages](web-pages/p19-small-things.md)
- [A selection outlived a second crew's hold, and ended it](web-pages/p2-selection-ends-a-newer-hold.md)
- [A return to normal blinked load that its preview did not name](web-pages/p27-a-return-to-normal-blinks-load-that-it-did-not-name.md)
- [The console exited while its cluster was down](web-pages/p28-the-console-exits-while-its-cluster-is-down.md)
- [Operate came back with no click, and ended a new hold](web-pages/p3-lapsed-selection-comes-back.md)
- [A second permit with no holder replaced the first](web-pages/p30-a-second-unnamed-permit-replaces-the-first.md)
- [A slow switch that an order opened was shown as opened at its panel](web-pages/p31-a-slow-switch-is-shown-as-opened-at-its-panel.md)
- [One bad line in the users file logged everybody out](web-pages/p32-one-bad-line-logs-everybody-out.md)
- [The console's lists went out of view](web-pages/p33-p34-the-consoles-lists-go-out-of-view.md)
- [Four small faults in receipts, previews and times](web-pages/p35-receipts-previews-and-times.md)
- [One press closed a switch twice](web-pages/p4-one-press-acts-twice.md)
- ["Not sent", but the first crew's tag was gone](web-pages/p5-not-sent-lifts-a-tag.md)
- [An open let three dark sections go live, unannounced](web-pages/p6-open-frees-room-unannounced.md)
- [A breaker showed 2,880 kW while it carried 5,578](web-pages/p7-loading-ignores-real-load.md)
- [A timeline left out five sections that were live for 5.5 s](web-pages/p8-timeline-hides-dropped-load.md)
- [A repaired section that was dark for its tag was "waiting for a crew"](web-pages/p9-repaired-section-told-as-faulted.md)
- [With one host down the picture stood still, and said "Live"](web-pages/page-freezes-when-a-host-is-down.md)
- [An order waited behind abandoned questions, and then ended a later hold](web-pages/page-queue-ends-a-later-hold.md)
- [The page's repair ended a fault that struck just after the press](web-pages/page-repair-ends-a-fault-just-after-it.md)
- [The page said "may yet act" of an untag that it never sent](web-pages/page-untag-says-it-may-yet-act.md)
- [Two changes of password at once kept an old one](web-pages/two-add-users-at-once-keep-an-old-password.md)
- [A preview said "It energizes nothing now", and a section on the next feeder went live](web-pages/untag-preview-says-nothing.md)
