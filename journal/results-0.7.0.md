# What became of the bugs of 0.6.0

The bugs of 0.6.0 were listed in six parts before the work on 0.7.0 began. Of the list's 361 entries, 194 are fixed and 167 are not.
The verdicts are model-labelled, from a reading of [the bugs' entries](bugs/README.md), `known-issues/`, [the limits](../docs/what-holds.md) and [the cases of dark line](../docs/dispatch.md#why-healthy-line-can-stay-dark).
Only one case was played again for this page. Bugs that were found since are not counted: [the known issues](../known-issues/README.md) has all that are open.

[Testing](../docs/developers/testing.md#results) and [performance](what-the-gate-cost.md#the-figures-that-these-replace) compare the two releases on fresh seeds.
The two slow seeds of `worn` that were found, 8120073 and 8121309, are no hang: each controller of a feeder that only advises plans its advice again five times a second. The second ends after five minutes.

## What the last fixes cost

Commit 4e2223d3 and commit 606b6c92 ran alternately on an idle machine with 32 cores, three times each. Each time had 30 fresh storms, from seed 9410000, and 9,000 fresh seeds of nine swarms, from 9200000.

| | 4e2223d3 | 606b6c92 |
| --- | --- | --- |
| Core-seconds, median (worst) | 1,781 (1,827) | 1,867 (1,906) |
| Runs of the swarms that failed, of 27,000 | 123 | 121 |
| Storms of `whole` and of `mixed` that missed a deadline, of 30 each | 2 and 16 | 2 and 16 |

Both builds broke "always" promises alike: ten cases of Versions in `stores`, two of Right verdicts in `bypass`, and one close onto a located section in `all`. Only the last has been looked at. The earlier build also broke True answers once in `solar`.
The packed note is the likeliest cause of the 5% in processor time, which was not profiled.

## The tally

| part | entries | listed | fixed | shown impossible | tried without success | not reached |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| A. Wrong moves | Named cases | 57 | 48 | 5 | 4 | 0 |
|  | Known issues | 6 | 2 | 3 | 1 | 0 |
|  | Rows | 19 | 2 | 1 | 2 | 14 |
| B. Lost data and security | Named cases | 38 | 28 | 3 | 7 | 0 |
|  | Rows | 11 | 2 | 0 | 5 | 4 |
| C. Crashes and hangs | Named cases | 27 | 25 | 0 | 2 | 0 |
|  | Rows | 5 | 2 | 0 | 1 | 2 |
| D. Wrong answers | Named cases | 55 | 48 | 0 | 6 | 1 |
|  | Known issues | 9 | 2 | 1 | 4 | 2 |
|  | Rows | 32 | 17 | 0 | 4 | 11 |
| E. Dark load and deadlines | Named cases | 9 | 4 | 1 | 2 | 2 |
|  | Known issues | 34 | 1 | 4 | 4 | 25 |
|  | Rows | 12 | 0 | 0 | 4 | 8 |
| F. The judges and CI | Named cases | 1 | 1 | 0 | 0 | 0 |
|  | Rows | 46 | 12 | 3 | 16 | 15 |
| **All** | | **361** | **194** | **21** | **62** | **84** |

A named case had a script or scenario that failed on 0.6.0. The known issues are that release's 49. The rows mostly came from reading, and had not been run:
J from the journal, L from the manual's limits, X from the judges' excuses and T from the tests. P are faults of the console, and U of working by the manual.

| verdict | meaning |
| --- | --- |
| Fixed | A fix is in, and the journal leaves none of that fault open |
| Shown impossible | The journal gives two worlds that look the same, for all that is left of it |
| Tried without success | Work since 0.6.0 failed, or fixed only a part. Most of these are partial fixes |
| Not reached | Nothing was tried since 0.6.0, or it only stopped showing, or the record doesn't tell |

- The counts are of entries, and not of causes. Many share a cause, and a few bugs are both a named case and a known issue or a row.
- Ten rows are in no part, and are not counted. J1, J5, J6, J12, L7 and L8 became named cases, L20 is J3, and L14, L16 and L27 are true limits.
- A's named cases include the model's walk 7100572 on `junction`, which is fixed.
- Three of the fixed were the checker's mistakes, and changed no controller: `a-switch-moves-within-the-ride-through`, `a-bypassed-handle-in-a-dead-time-breaks-ride-through` and `a-hold-that-returns-is-called-busy`.
- `an-open-and-a-tag-get-no-answer-while-a-sync-stalls` has no entry of its own. [Another's fix](bugs/orders/an-unlogged-answer-blocks-the-relief-of-an-overload.md) removed its cause, and its script passed the one time that it was played to its end.

## Shown impossible

| part | kind | bug | what stands |
| --- | --- | --- | --- |
| A | Case | `known-a-nearer-fault-in-the-last-poll-is-closed-onto` | Fixed at 14 ms. Within 8 ms of the trip, two faults leave the stamps of one |
| A | Case | `known-two-faults-within-a-poll-pass-for-one` | Such a feeder now only advises. An approved close can still meet the fault |
| A | Case | `two-faults-behind-polled-relays-are-closed-onto` | The same |
| A | Case | `a-repair-report-in-a-freeze-clears-a-later-fault` | The controller is unchanged. The checker now judges it as of the poll that decided |
| A | Case | `known-a-handle-between-two-polls-sets-no-hold` | Such a feeder now only advises. There is still no hold |
| A | Known issue | `polls-miss-what-a-log-shows` | Such a feeder now only advises |
| A | Known issue | `a-tag-is-lost-with-every-copy` | As its named case |
| A | Known issue | `two-faults-within-a-poll-pass-for-one` | The same |
| A | Row | L13 | Partly fixed. Until it is told, a bypassed controller looks to itself like one beside a dead neighbour. An undeclared recloser is a limit |
| B | Case | `known-a-tag-is-lost-with-every-copy` | The safer action was built, and not kept |
| B | Case | `known-a-new-computer-starts-its-versions-again` | Partly fixed, by the date. A clock that is behind defeats that |
| B | Case | `a-new-computer-shows-an-old-version` | Partly fixed. An old image among dead neighbours looks like a restart |
| D | Known issue | `a-new-computer-starts-its-versions-again` | As its named case |
| E | Case | `lockout-unheard-below-a-dead-switch` | With no route for the word, Isolate and Ride-through can't both hold |
| E | Known issue | `a-lift-across-a-restart-is-refused` | A latch has no date, and no clock is shared |
| E | Known issue | `a-fault-in-an-island-is-only-a-suspect` | A nearer fault gives the same readings |
| E | Known issue | `isolation-waits-a-long-dead-time` | A source that is lost for one dead time reads as one more shot |
| E | Known issue | `lockout-unheard-below-a-dead-switch` | As its named case |
| F | Row | X4 | The excuse stays. Two events within a few polls can't be ordered |
| F | Row | X5 | The excuse stays. No reading shows a current that only blind switches carried |
| F | Row | X21 | The excuse stays. Another holder's name may have gone with the disk |

## Tried without success

Each is partly fixed, unless it says "No gain".

| part | kind | bug | what stands |
| --- | --- | --- | --- |
| A | Case | `a-repair-report-closes-onto-a-located-fault-two-switches-down` | Still possible with a wrong flag and a cut link |
| A | Case | `a-restored-store-forgets-a-located-fault` | Still so if the disk is as old as the store |
| A | Case | `known-an-old-image-moves-before-it-hears-its-mode` | Two old images side by side bear each other out |
| A | Case | `two-old-folders-overload-the-backup-once-their-neighbours-restart` | Still so if those neighbours lose their disks, or are killed before they write |
| A | Known issue | `an-old-image-moves-before-it-hears-its-mode` | As its named case |
| A | Row | J14 | Growth shapes and idle batteries are read. A busbar can still sag too far |
| A | Row | L4 | A nearer fault is caught down to 8 ms. A current under 5 ms is not |
| B | Case | `bypass-drops-a-relays-own-tag` | A tag that is set after the controller has died is seen by nobody |
| B | Case | `bypass-frees-the-line-below-a-relays-tag` | The same |
| B | Case | `a-done-automation-on-is-undone-by-a-restart` | The same |
| B | Case | `a-done-release-is-undone-by-a-restart` | Still possible with a ninth protected member round one switch |
| B | Case | `a-neighbour-that-wakes-undoes-done-lifts` | Still so after one more restart before the link heals |
| B | Case | `a-neighbours-lost-disk-undoes-done-lifts` | The same |
| B | Case | `lifted-tag-returns-after-an-unbypass` | It still comes back, with unknown holders |
| B | Row | J17 | Fixed where the switch has supply. A dead switch is as before |
| B | Row | J18 | Most changes with one stamp are kept. The read-only master is as before |
| B | Row | L2 | The disk now gives back a fault, and neighbours a mode. A restored store is still unsafe |
| B | Row | L3 | Many changes of grid now keep their protections, but not all |
| B | Row | L19 | An old `fleet` no longer takes a revocation back. The rest stands |
| C | Case | `one-text-event-stops-the-driver-for-good` | Files, data sets and makers' own groups still stop it |
| C | Case | `a-stuck-overflow-bit-is-polled-without-pause` | It now pauses and names the gap. The controller is still down |
| C | Row | J19 | Most standard objects are passed over. Others still stop the driver |
| D | Case | `sensors-that-die-in-the-dark-get-a-healthy-section-located` | Still so with a restart as well. Two more fixes were built and left out |
| D | Case | `a-voltage-sensor-that-dies-in-a-close-gets-the-backup-located` | The same |
| D | Case | `dead-sensors-and-a-cut-get-a-healthy-section-located` | Still so if the controller is frozen through the whole shot |
| D | Case | `an-old-disk-makes-the-log-invent-a-reclose` | Still listed as open for a switch that does reclose |
| D | Case | `a-normalize-is-refused-though-it-was-carried-out` | The needless blink is gone. It is still refused where the load would stay warm |
| D | Case | `known-an-open-passes-an-earlier-close` | The reason is now true. The `open` still goes first, and the `close` is refused |
| D | Known issue | `a-refusal-names-the-wrong-obstacle` | Several causes are fixed. The rest have folders of their own |
| D | Known issue | `a-refusal-tells-of-a-hold-that-never-was` | The sentence now says "may have". The reason is still `held_open` |
| D | Known issue | `a-close-or-normalize-gets-a-false-reason` | The same |
| D | Known issue | `a-refused-close-looks-carried-out` | The checker is mended. The runs on real processes were not replayed |
| D | Row | J27 | `status` no longer lags. `why` still advises a plain `untag` |
| D | Row | J28 | Only an approval's id can still give a wrong name. The census is as before |
| D | Row | L23 | Fixed in `ask`. SCADA still shows both alike |
| D | Row | P35 | Three of four. The lift's preview still says "may be energized" |
| E | Case | `priority-is-lost-when-room-comes-free-later` | Still so if the room comes by the `release` of a backup |
| E | Case | `priority-is-lost-when-the-backup-comes-back-later` | The same |
| E | Known issue | `a-stub-sets-again-what-was-not-lost` | Still possible with a ninth protected member round one switch |
| E | Known issue | `busy-outlasts-5-s-on-case136ma` | No gain. Dropping crossed closes was within the noise |
| E | Known issue | `a-restorable-section-is-still-dark` | Some causes are fixed, and others have folders of their own |
| E | Known issue | `room-kept-for-far-spurs` | No gain. The rule that mends it makes operators' closes late |
| E | Row | J37 | Two causes are fixed. Orders still miss their 5 s |
| E | Row | L28 | Fewer lifted protections return. The hold on dark line is as before |
| E | Row | L29 | A step of up to 8 ms is no gap. The ten cases stand |
| E | Row | L31 | A slow launch is no longer late. A close is still tried for 8.5 s |
| F | Row | X15 | Narrowed. `busy` is still excused after 1 s of earlier orders |
| F | Row | X17 | No gain. The excuse is a little wider |
| F | Row | X19 | No gain. Its two worlds don't cover its witnesses |
| F | Row | X22 | No gain. Open bugs need it |
| F | Row | X23 | Narrowed, from 12 paths to 240 |
| F | Row | X24 | Narrowed. `unreachable` for a bad disk, and five losses running, remain |
| F | Row | X25 | No gain. Its two worlds don't cover the whole domain |
| F | Row | X26 | A `close` gets 5 s. The console gets 4 s, or 9 s after a mishap |
| F | Row | T3 | Each profile is played behind a driver. Polled `sensors` is still not |
| F | Row | T4 | Two of the three wordings are gone |
| F | Row | T5 | CI expects fewer breaks of "always" promises, but still some |
| F | Row | T10 | Runs are filed by cause once traced. The wide wording stays |
| F | Row | T11 | The wording for any false tag is gone. The others stay |
| F | Row | T12 | The widest wordings are gone. That for a long `busy` stays |
| F | Row | T15 | No gain. Three seeds now have the smaller bounds |
| F | Row | T18 | The storms get priority. That this cures their failures is unproved |

## Not reached

- **A, rows:** J4, J7, J8, J9, J10, J11, J13, J15, L1, L5, L9, L10, L11, L12.
- **B, rows:** J16, L15, L17, L18.
- **C, rows:** J3 (its leads are fixed, but nothing was run at that size), L21.
- **D, named cases:** `a-close-in-the-dark-hides-a-hold-from-why` (it only stopped showing).
- **D, known issues:** `a-hold-binds-a-side-that-it-never-fed`, `a-release-to-a-frozen-controller-is-refused`.
- **D, rows:** J20, J21, J23, J24, J25, J26, J29, L22 (a fix is in, but nothing was run at that size), L25, L26, U9.
- **E, named cases:** `an-overload-just-after-a-close-strands-load-that-fits` (it only stopped showing), `radios-congest-on-the-largest-sections`.
- **E, known issues:** `a-fall-at-a-trip-is-not-borne-out`, `a-relays-own-tag-reaches-too-far`, `a-suspect-outlasts-a-flicker`, `a-suspect-outlasts-its-fault`, `low-voltage-beside-capacitors`, `normalize-loses-its-room-in-a-restart`, `a-compensated-model-is-refused`, `merged-section-reads-too-low`, `ties-pay-twice-for-a-compensators-lift`, `a-sensor-that-dies-at-a-trip-hides-the-next-fault`, `a-close-between-two-faulted-islands-is-refused`, `a-new-stores-hold-bars-the-line-that-fed-it`, `a-split-leaves-a-needless-suspect`, `a-bypass-in-the-dark-keeps-the-line-beyond-dark`, `a-restart-beside-a-dead-tie-fills-a-source`, `the-normal-layout-is-a-kw-short`, `a-flicker-is-only-a-suspect` (the flicker has two worlds, and the late verdict after a lost count has none), `a-view-is-late-after-a-restart`, `late-on-oberrhein`, `views-are-late-on-case533`, `a-dark-section-gets-no-refusal` (it only stopped showing), `a-reclose-with-no-supply-is-located-late`, `busy-while-pieces-come-back`, `cut-off-pieces-come-back-one-by-one`, `opens-in-the-dark-starve-a-close`.
- **E, rows:** J30, J31, J32, J33, J34, J35, J36, L30.
- **F, rows:** X11 (unchanged, and the journal argues that it hides nothing), X14, X16, X20, T1, T2, T6, T7, T8, T9, T13, T14, T16, T17, T20.

## Random runs

These are fresh seeds on 0.7.0 (commit 8566c5d0), from 8200000, 8210000 and 8220000. The goal of 200,000 runs of `all`, and 50,000 of each other profile, has not been run.

| fresh runs, by their gravest failure | `all` | `all --skew-ms 100` | `holds` | `switchgear` | `sensors` | `solar` | `bypass` | `stores` | eight others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tried | 9,000 | 1,500 | 3,000 | 3,000 | 3,000 | 3,000 | 2,000 | 3,000 | 12,000 |
| **Broke an "always" promise** | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 8 | 1 |
| Failed on Refuse or Operator | 4 | 1 | 0 | 5 | 3 | 10 | 11 | 46 | 24 |
| Only missed another deadline | 0 | 0 | 1 | 2 | 5 | 61 | 4 | 6 | 23 |

Seven of those 11 were a version that fell. On the same seeds, under its own checker, 0.6.0 broke an "always" promise in 86 runs.
A third thousand of `bypass` outlasted its 40 s on both, and is left out. Of 500 runs of `worn`, 5 failed, and none on an "always" promise. About one seed of `worn` in 700 takes minutes, spent in planning advice.
