# The bugs of 0.4.0, and where each went

Work on 0.5.0 began with a list of every known way in which 0.4.0 broke a promise. Models made it, by testing the programs and reading the journal. Files in [bugs/](bugs) cite its
ids. U is an unsafe move, A a wrong answer, H a hang, T a missed deadline, P the live page or report, K a promise that had been weakened, and J something that the journal had left open.

A link is the bug's file. A name in `code` is a [known issue](../known-issues/README.md). The testers' cases each have a file or a known issue of their own name, or are named in one. P1 to P19 are `bugs/p1-*` and so on.

## Unsafe moves

| id | bug | where |
| --- | --- | --- |
| U1 | A slow close joins two sources | [slow-motor-parallel](bugs/drivers/slow-motor-parallel.md) |
| U2, U3 | A reclose into a tag | [two-tags](bugs/tags-and-latches/two-tags.md), [tag-does-not-block](bugs/tags-and-latches/tag-does-not-block.md) |
| U4, U5 | An old or repeated order ends a hold | [an-order-older-than-the-hold](bugs/orders/an-order-older-than-the-hold.md), [repeated-close-ends-a-hold](bugs/orders/repeated-close-ends-a-hold.md) |
| U6 | A panel trip is taken for a fault | [trip-counter-counts-all](bugs/drivers/trip-counter-counts-all.md) |
| U7 | A relay's sides are swapped | [ends-swapped](bugs/drivers/ends-swapped.md), [source-side-wrong](bugs/drivers/source-side-wrong.md) |
| U8 | A new computer turns automation on | [automation-comes-back-on](bugs/tags-and-latches/automation-comes-back-on.md) |
| U9 | Dead times are missing | [import-drops-reclosing](bugs/import/import-drops-reclosing.md), [reclosing-not-in-grid](bugs/drivers/reclosing-not-in-grid.md) |
| U10 | A lost or stale flag | [a-flag-that-is-lost](bugs/fault-records/a-flag-that-is-lost.md), [two-closes-onto-a-fault-behind-a-blind-switch](bugs/fault-records/two-closes-onto-a-fault-behind-a-blind-switch.md) |
| U11 | A reclose with no supply | [a-reclose-with-no-supply](bugs/fault-records/a-reclose-with-no-supply.md) |
| U12 | A close on an old reading or allowance | [a-move-from-an-old-reading](bugs/drivers/a-move-from-an-old-reading.md), [an-allowance-that-is-too-old](bugs/capacity/an-allowance-that-is-too-old.md) |
| U13 | A close overtakes an opening | [close-lands-while-a-switch-opens](bugs/switching/close-lands-while-a-switch-opens.md) |
| U14 | A held line is fed | [word-of-a-late-hold-is-cut-off](bugs/permits-and-holds/word-of-a-late-hold-is-cut-off.md), [an-old-permit-is-believed](bugs/permits-and-holds/an-old-permit-is-believed.md) |
| U15 | A loan round its own holder | [u15-audit-borrows-round-its-holder](bugs/lab-and-checks/u15-audit-borrows-round-its-holder.md) |
| U16 | Load above its plan | [load-above-its-plan-beside-a-silence](bugs/capacity/load-above-its-plan-beside-a-silence.md) |
| U17 | A switch opens before lockout | [located-in-a-dead-time](bugs/fault-records/located-in-a-dead-time.md), [two-dead-voltage-sensors-open-before-lockout](bugs/fault-records/two-dead-voltage-sensors-open-before-lockout.md) |
| U18 | A tie hunts | [a-tie-that-hunts](bugs/capacity/a-tie-that-hunts.md) |
| U19 | The page lifts a later tag, or hides load | [p11-lift-takes-a-later-tag](bugs/web-pages/p11-lift-takes-a-later-tag.md), [p12-normalize-preview-hides-load](bugs/web-pages/p12-normalize-preview-hides-load.md) |

## Wrong answers, hangs and lateness

| id | bug | where |
| --- | --- | --- |
| A1 | A healthy section is located | [a-recalled-flag](bugs/fault-records/a-recalled-flag.md), [two-dead-sensors-give-a-verdict-and-take-it-back](bugs/fault-records/two-dead-sensors-give-a-verdict-and-take-it-back.md), [a-stand-in-miscounts-its-own-shots](bugs/permits-and-holds/a-stand-in-miscounts-its-own-shots.md) |
| A2 | A `normalize` drops load | [a-normalize-that-drops-load](bugs/return-to-normal/a-normalize-that-drops-load.md), [normalize-loses-its-room-in-a-restart](bugs/return-to-normal/normalize-loses-its-room-in-a-restart.md) |
| A3 | A close lands and is refused | [landed-close-is-refused](bugs/orders/landed-close-is-refused.md), [an-inherited-close-lands-and-trips-unseen](bugs/drivers/an-inherited-close-lands-and-trips-unseen.md) |
| A4, A5 | An order's outcome is hidden or false | [a-kill-hides-a-done-order](bugs/orders/a-kill-hides-a-done-order.md), [a4-refused-automation-off-stays-set](bugs/orders/a4-refused-automation-off-stays-set.md), [a5-discarded-repair-report-is-done](bugs/orders/a5-discarded-repair-report-is-done.md) |
| A6 | Orders past the 64th | [orders-past-the-queue](bugs/orders/orders-past-the-queue.md) |
| A7 | False reasons | [shortfall-of-4-gigawatts](bugs/reasons/shortfall-of-4-gigawatts.md), [hopeless-close-starves-the-next](bugs/switching/hopeless-close-starves-the-next.md), [advice-that-cannot-work](bugs/orders/advice-that-cannot-work.md), `two-dead-sensors-blame-restarts` |
| A8, A9 | The gateway's events and values | [gateway-loses-events](bugs/scada/gateway-loses-events.md), [scada-false-values](bugs/scada/scada-false-values.md) |
| A10, A11 | Loads and maps are misread | [load-not-available](bugs/drivers/load-not-available.md), [map-typing-slips](bugs/drivers/map-typing-slips.md), [control-address-wrong](bugs/drivers/control-address-wrong.md) |
| A12 | The wrong load is shed | [an-overload-on-another-branch](bugs/capacity/an-overload-on-another-branch.md) |
| A13 | The page and the report | P14 to P19 |
| A14, A15 | The judges pass or blame wrongly | [a14-audit-passes-wrong-runs](bugs/lab-and-checks/a14-audit-passes-wrong-runs.md), [j39-the-checkers-excuses](bugs/lab-and-checks/j39-the-checkers-excuses.md), [starved-controllers-are-blamed](bugs/lab-and-checks/starved-controllers-are-blamed.md) |
| A16 | The manual says false things | [a16-the-manual-said-false-things](bugs/lab-and-checks/a16-the-manual-said-false-things.md) |
| H1 | The lab never starts | [start-never-agrees](bugs/links/start-never-agrees.md) |
| H2, H3 | Slow, busy or unusual relays | [slow-relay](bugs/drivers/slow-relay.md), [busy-reply](bugs/drivers/busy-reply.md), [lagging-points](bugs/drivers/lagging-points.md), [relay-quirks](bugs/drivers/relay-quirks.md) |
| H4 | Load stays dark for good | [ask-denied-behind-doomed-closes](bugs/capacity/ask-denied-behind-doomed-closes.md), [room-kept-back-for-load-that-has-gone](bugs/capacity/room-kept-back-for-load-that-has-gone.md), [a-worst-case-fills-the-source](bugs/capacity/a-worst-case-fills-the-source.md), `a-restart-beside-a-dead-tie-fills-a-source` |
| H5 | A spreadsheet's point list | [point-list-from-spreadsheet](bugs/scada/point-list-from-spreadsheet.md) |
| H6 | Memory rises | [growth-test-fails-by-chance](bugs/lab-and-checks/growth-test-fails-by-chance.md) |
| T1, T2 | Room that is kept and not used | [room-kept-for-open-spurs](bugs/capacity/room-kept-for-open-spurs.md), `close-asks-three-times`, `order-unanswered-in-5-s`, `safe-close-refused-for-kept-room` |
| T3 | Late views, verdicts and restarts | `views-are-late-on-case533`, `a-lost-source-delays-a-verdict`. A program that takes over 1.4 s to launch is still [late](../docs/what-holds.md#assumptions) |
| T4 | The other limits on restoration and orders | `restored-after-5-s`, `busy-outlasts-5-s-on-case136ma`. The rest of [the limits](../docs/dispatch.md#why-healthy-line-can-stay-dark) were not each tried against the promises |

## Promises that had been weakened

| id | what was allowed | where |
| --- | --- | --- |
| K1, K8 | Stale reasons; margins on orders; a temporary fault cleared | [j39-the-checkers-excuses](bugs/lab-and-checks/j39-the-checkers-excuses.md) |
| K2 | A close onto a very short current | [k2-a-current-shorter-than-a-poll](bugs/fault-records/k2-a-current-shorter-than-a-poll.md) |
| K3, K4 | Several wrong flags, and a close after each repair | [k3-k4-wrong-flags](bugs/fault-records/k3-k4-wrong-flags.md) |
| K5 | Feeding beyond an unheard hold | [an-unheard-handle-just-before-a-trip](bugs/permits-and-holds/an-unheard-handle-just-before-a-trip.md) |
| K6 | A refusal beside load whose supply was already opening | Still allowed, as "not found live": [j39-the-checkers-excuses](bugs/lab-and-checks/j39-the-checkers-excuses.md) |
| K7 | Voltage was judged at planned load | The controllers now count load above its plan: [load-above-its-plan-beside-a-silence](bugs/capacity/load-above-its-plan-beside-a-silence.md) |

## What the journal had left open

Where the list gave a seed, 0.4.0 made its files again, and 0.5.0 played them.

| id | bug | where |
| --- | --- | --- |
| J1 | Six untraced unsafe runs | Five pass. `a-handle-and-a-restart-cut-a-ride-through-short` |
| J2 | The model's walks with failed sensors | CI now makes them, and counts the breaks in `model-walks.txt` |
| J3 | Seven runs with failed sensors | Five pass. [a-breaker-goes-blind-after-a-blip](bugs/fault-records/a-breaker-goes-blind-after-a-blip.md), `slow-indicators-leave-a-false-doubt` |
| J4, J7, J11, J14 | The model's assumptions; pauses; orders falsely served | [j4-j7-j11-j14-checked-again](bugs/lab-and-checks/j4-j7-j11-j14-checked-again.md) |
| J5 | A device further up recloses | [a-device-further-up-recloses-into-a-tag](bugs/tags-and-latches/a-device-further-up-recloses-into-a-tag.md) |
| J6 | Import passes limits | [j6-import-passes-limits-under-sag](bugs/import/j6-import-passes-limits-under-sag.md) |
| J8 | Rot in the newest record | [j8-rot-in-the-newest-record](bugs/stored-data/j8-rot-in-the-newest-record.md) |
| J9, J16 | A lost watermark; a lost repair report | [j9-j14-j16-what-stays](bugs/lab-and-checks/j9-j14-j16-what-stays.md) |
| J10 | An order acts twice | [unlogged-order-acts-again](bugs/orders/unlogged-order-acts-again.md), `an-order-that-nobody-recorded-acts-again` |
| J12 | Healthy sections are located | [a-recalled-flag](bugs/fault-records/a-recalled-flag.md). Two seeds pass, and the third no longer fails on 0.4.0 |
| J13 | Seven runs that were left as the checker's fault | Three pass, and one no longer fails on 0.4.0. `a-second-close-is-done-after-a-trip`, `a-normalize-is-done-as-a-recloser-trips`, `a-close-is-refused-after-a-repair-in-a-blip` |
| J15, J24 | False reasons and late restorations in large storms | Those storms were not played again. `restored-after-5-s` and `swarm/` are of that kind |
| J17 | A ring that is joined in the dark never stops talking | Tried on real processes, and not shown. [The model](../docs/developers/model-check.md#what-it-assumes) still leaves it out |
| J18 | A write blocks the controller | [j18-a-write-blocks-the-controller](bugs/stored-data/j18-a-write-blocks-the-controller.md) |
| J19, J28 | Memory creeps; the growth test | [growth-test-fails-by-chance](bugs/lab-and-checks/growth-test-fails-by-chance.md) |
| J20 | Labs that stalled or fell behind | Its one seed passes. The stalls were not reproduced, and have no test |
| J21, J22 | Replayed hellos; the page's scripts | [j21-replayed-hellos](bugs/links/j21-replayed-hellos.md), [j22-scripts-and-host-names](bugs/links/j22-scripts-and-host-names.md) |
| J23 | Agree on case533mt_hi | `views-are-late-on-case533` |
| J25 | Plans that come back in pieces | `cut-off-pieces-come-back-one-by-one`. Its two seeds no longer fail on 0.4.0 |
| J26 | Missed goals, which are not promises | [Performance](../docs/what-holds.md#performance) |
| J27 | `sim` started more kindly | [j27-sim-starts-more-kindly](bugs/lab-and-checks/j27-sim-starts-more-kindly.md) |
| J29 | Late on case136ma | `busy-outlasts-5-s-on-case136ma` |
| J30 | `all` 3129 was mended with no test | It is among the seeds that CI plays |
| J31 | CI left profiles out | It runs them all, and keeps their failures in `swarm/` |
| J32, J38 | Real storms forgive lateness; the audit's false alarms | Not changed: [j39-the-checkers-excuses](bugs/lab-and-checks/j39-the-checkers-excuses.md) |
| J33, J35 | Storms that pass on some seeds only; hard cases that were changed to fit | Not changed |
| J34 | A regression that breaks on a few seeds | `a-view-is-late-after-a-restart` |
| J36, J37 | Rules that no check reached; checks that fail by chance | [j36-three-rules-that-no-check-reached](bugs/lab-and-checks/j36-three-rules-that-no-check-reached.md), [j37-checks-that-fail-by-chance](bugs/lab-and-checks/j37-checks-that-fail-by-chance.md) |
| J39 to J41 | The checker's excuses | [j39-the-checkers-excuses](bugs/lab-and-checks/j39-the-checkers-excuses.md) |

## Leads

Most became a file: [open-pole-ignored](bugs/import/open-pole-ignored.md), [protection-fuse-gets-a-controller](bugs/import/protection-fuse-gets-a-controller.md), [genmult-ignored](bugs/import/genmult-ignored.md), [cim-wye-delta-tanks-get-the-wrong-kv](bugs/import/cim-wye-delta-tanks-get-the-wrong-kv.md), [txt-table-skipped-in-a-folder](bugs/import/txt-table-skipped-in-a-folder.md), [duplicate-names-renumbered](bugs/import/duplicate-names-renumbered.md),
[split-source-gains-capacity](bugs/import/split-source-gains-capacity.md), [semicolon-id-runs-in-a-spreadsheet](bugs/import/semicolon-id-runs-in-a-spreadsheet.md), [address-line-number-with-crlf](bugs/changes-of-grid/address-line-number-with-crlf.md), [sim-overwrites-a-live-trace](bugs/lab-and-checks/sim-overwrites-a-live-trace.md), [background-cluster-dies-in-silence](bugs/lab-and-checks/background-cluster-dies-in-silence.md), [neighbour-bytes-hang-a-controller](bugs/links/neighbour-bytes-hang-a-controller.md),
[busy-through-a-long-dead-time](bugs/reasons/busy-through-a-long-dead-time.md), [corrected-source-side-moves-a-tag](bugs/changes-of-grid/corrected-source-side-moves-a-tag.md), [page-queue-ends-a-later-hold](bugs/web-pages/page-queue-ends-a-later-hold.md), [p1-release-preview-hides-load](bugs/web-pages/p1-release-preview-hides-load.md), [p19-small-things](bugs/web-pages/p19-small-things.md) and [upgrade-on-a-full-disk-restarts-versions](bugs/stored-data/upgrade-on-a-full-disk-restarts-versions.md).

These have no fix and no test: a stalled census that [may blame a running member](bugs/orders/a5-discarded-repair-report-is-done.md), a send buffer that dead neighbours' unresolved addresses may fill, one inversion of priority in 7,208 runs, a gateway at storm scale, and a real power cut.
