# The judges gave excuses that the promises don't (X1 to X26)

**Found by** a reading of the checker and the audits against the promises. [An earlier pass](j39-the-checkers-excuses.md) has the arguments for X4, X5, X16 and X20.

**Method.** 22 of the checker's excuses were taken out at once, for 4,700 runs of six profiles. Each run that then failed was judged again with each excuse put back alone.

## Taken out

None of those runs needed these. One regression test needed X24, and is now an open bug.

| excuse | was |
| --- | --- |
| X1 | A switch parts under a close's current, on a harsh network |
| X2 | An open under fault current, after a pause. The audit had it too |
| X3 | Line that is left to an operator is fed before word could travel. It went with the fix of that bug |
| X6 | Any move in a dead time beside a hold, or where one had ended |
| X15 | A false `switch_failed`, `unreachable` or `busy` at a slow switch |
| X18 | An order leaves load dark, on a harsh network or after a change of load |
| X24 | A slow or full disk excuses Restore, or another controller's order |
| X13 | Audit: any `topology`, and any tag, beside a bypass. Now only the merged section's own name is left out |
| X9 | Bench audit: a parting under current, if the bench stalled |
| X26 | Bench audit: a `close` takes 8.5 s |

## Narrowed

| excuse | now only |
| --- | --- |
| X6 | The device really had a hold, tag or block latched since its trip. That is its lockout |
| X7 | The held switch's close was `sluggish`, as the promises say |
| X8 | The latch goes with a replaced store. Its tag still binds, so nothing is excused |
| X10 | The disk was lost, or could not be written |
| X12 | The wrong flag was on that section's boundary. A flag that resets is not wrong |
| X15 | The refusal blames the controller's own disk, which was bad. Or it tells that a normally open breaker has no feeder |
| X23 | 240 paths don't fit, in place of 12. The search is exponential, so some bound must stay |
| X24 | A view says "unknown", or an order is answered "Outcome unknown". An old position, or no answer at all, is a break |
| X26 | The console may be 9 s old only after a mishap in that domain, since a silence takes that long to tell. Otherwise it gets 4 s, of which 2 are for the radios |

## Kept

| excuse | runs | one world | the other | the safer action |
| --- | --- | --- | --- | --- |
| X19, a replaced store | 4 | Only a fault darkened the line | A hold that the lost store had did | Leave it dark, and take a protection that a neighbour remembers for standing |
| X21, a tag's lost holder | 13 | The one crew that lifts its tag was the only holder | Another's name went with the disk | Keep the tag |
| X24, Agree with the owner's disk bad | 9 | The sync is about to return | The power fails first | Say "unknown", since Durable forbids telling the move |
| X25, a bypassed switch is off normal | 4 | A crew has opened it | The sensors beyond it have failed | Raise the alarm, and move nothing. The merged grid also sees current in faults that draw none |

- X11 hides nothing. Once a switch on the path has opened, the section is dark, and any close or reclose into it fails the audit.
- X14 is the promises' own. A starved run exits 2, and only promises with no time limit bind in it.

## Ended after 0.7.0

All were taken out at once, for 6,600 runs of `all`, `holds`, `operators`, `failures`, `bypass` and `stores`, and the regressions. Only one run then showed anything that the checker of 0.7.0 passes, and its sentence was new too.
So they hid no common wrong move or false answer. `crates/check/tests/promises/no_excuse.rs` has a trace for each.

| excuse | now |
| --- | --- |
| A close that had stalled for 2 s could be refused for a hold that may have been renewed | It must have been that old when it could first be commanded, and the way must not have had 2 s free by then |
| A merged section was all cold while any part was | Only that part's load counts. This showed a known issue, `one-cold-part-makes-a-merged-section-cold` |
| X15, `busy` once earlier orders took 1 s | The promises' own rule: they left less than its travel, its delays and 1 s |
| X19's witness had never been paused or cut off | It has kept running, and been in touch for the last 2 s |
| X24, `unreachable` for a controller with a bad disk | It is false |
| X25 for a whole domain | Only what names the bypassed switch's own feeder, or a tie of it |

## Still laxer than the promises

| excuse | why |
| --- | --- |
| X17, an `open` passes an order | On real processes that counts as lateness, also where it passes a tag or a mode that is waiting to be confirmed. Either may take its whole 5 s, so no `open` behind it could keep its own |
| X22, load that will be cold in 5 s | It is an open bug, `a-normalize-is-refused-for-load-that-would-stay-warm` |
| X22, Restore's margins for a `normalize` with load off its plan | Without it `a_handover_below_a_source_that_is_full_is_refused_for_room` fails, since the controllers book losses at their bound |
| X14 in the bench audit | It pardons Own switch after a stall of 250 ms, and doesn't exit 2 for that |
| X24, five losses running | The trace doesn't say what a datagram carried |

**Tests.** Those in `crates/check/tests/promises` that expected an excuse now expect a break.

**Also.** A known issue's own seed must now break a promise that its `about.txt` names (T19). CI plays every profile behind a driver (T3), which at once showed a section cleared with no repair.
