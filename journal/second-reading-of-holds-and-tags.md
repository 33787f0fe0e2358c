# A second reading of the checker's rules for holds and tags

Several changes made the checker laxer or changed what a test orders. An excuse that the promises don't give needs an argument that no safe protocol could do better.
These judgements come from reading the code. No scenario was run for them, and no rule was changed.

## The five rules that came with failed sensors

They are listed in [A sensor that shows nothing proves nothing](absence-is-no-evidence.md#where-the-checker-was-wrong).

| rule | verdict | why |
| --- | --- | --- |
| An island that is joined to a dead bus falls | Right | The plant lets generation pick up nothing that is dead, and the checker already said so of sections. A close that brings supply onto a standing island still breaks One source |
| A secret blindness that is reported within 20 ms before the trip is a wrong flag | Too wide | The argument is for a report that is shorter than a poll. `unreported_since` looks only at when the report began, so it also excuses one that stands for ever. The controllers then see the same as for a sensor that fails openly at that instant, which gets no such excuse. Each use allows one more close onto a fault. It should require that the report also ended within a poll |
| A current within a poll of another's end is a wrong flag, whatever tripped elsewhere | Right | It adds no new excuse. A trip on another breaker can't change what these relays' polls saw, and the limits of 20 ms, one breaker and a new fault remain |
| A section that a reclose did not bring back has had an outage | Right | It stayed dark past the reclose, so it was interrupted in the promises' sense. One that the reclose lit is judged as before |
| A verdict from before a new fault's current may be cleared | Right | There was a repair, and word of the new fault takes time. The verdict itself is judged when it is given, and the new fault still binds every close |

## A new store's tag that nobody witnessed

This is **right**. The promises say that a driver which has lost its latches keeps both its sections dark until an operator acts, and the checker allows less than that.
It is a loose guard of the keeper, though. A member that was ever paused or restarted in the run is no witness to the checker, even if that was long before the store was lost.

## The rest of a held line

The ban is new, so the checker is stricter than it was even with these excuses. Neither applies to line beyond the part that was fed, nor to a hold that still stands.

| excuse | verdict | why |
| --- | --- | --- |
| The hold ended within 2 s of the operator's close | Too wide | The two worlds look alike only until word can cross, which takes a few hops where the sections are together. A release has 5 s, so the held switch could ask the line below it first. The excuse also never expires, and covers a close a minute later. It should cover only closes that were commanded before word could arrive |
| The sections between were not together | Too wide | It is right if they stayed apart from the close until the hold's end, since Operator demands the one close and Restore the other. But `Left::excuse` takes any hindrance at any time since the close. One restart, long after the word was latched, excuses everything, so a latch that a restart loses would go unseen. Slow links, bad disks and sluggish moves count too, which docs/developers/checker.md doesn't say. It should require that there were no 2 s free of them before the hold ended, as `may_have_been_missed` does |

## Tags with holders

| change | verdict | why |
| --- | --- | --- |
| Nine tests give `untag --unknown-holders` | Right | A controller without its roll can't tell whether another crew is on the line, so a plain `untag` could lift another's tag. Seven now also assert that a plain one leaves the tag. The case `hot-line-tag` gives both orders and asserts nothing between them. In `repeats.rs` the cause is a full disk and a restart. Old scripts need the upgrade step |
| Darkness is excused when a tag outlasts its holders' lifts | Too wide | The promises give it for lost latches, and it can't be helped once every copy of the roll is gone. For one lost disk, [keys in the neighbours' deposits](holders-of-tags.md#the-options) would do better, so that is a limit of ours. `Bans::stopped` also gives it with the disk kept, for any kill within 2 s of any order or move, even if the roll was written long before. This errs towards darkness |
| The same mark frees named tags from Holds | Wrong | `Bans::asked` unbinds every holder with `is_unasked` at an `untag --unknown-holders`, and tagging again doesn't clear that mark. The manual says to tag again in each crew's name and then lift the unknown holders. After just that, the checker no longer guards the crews that had tagged before. A tag that is served after the loss should clear its holder's mark |
| The rule against lifting another's tag skips replaced stores | Too wide | Holds is an "always" promise. `unlatched` skips the switch for the rest of the run, for a new store too, and with the disk kept or the neighbours long since heard. The only argument is for an old image that has yet to hear a neighbour, and that could refuse the lift. The tag still binds in the checker, so a close into it is caught. The lift alone is not |

## What was then made strict

Each row has a trace that the earlier checker passed and this one fails.

| rule | now |
| --- | --- |
| A holder who tags again | Is guarded again, and `untag --unknown-holders` doesn't free it |
| Names that are lost with the disk kept | Only if the disk had no 2 s since the last change of holders. Other orders and moves excuse nothing |
| Lifting another's tag | Is judged after a replaced store too |
| The rest of a held line, both excuses | Only if the way had no 2 s together between the operator's close and the command. Disks and sluggish moves excuse nothing |
| A blindness that is reported just before the trip | Is a wrong flag only if the report is over within a poll |

The controllers fell short of the second row. A hold made the watermark leap as far as a tag did, so a kill just after an `open` gave a standing tag unknown holders.
A change of tags now leaps four times as far. A sweep of the kill's time showed it. The swarm found nothing new in 2,420 runs of `bypass`, `stores`, `holds` and `operators`.

Two are still wider than they need be. One lost disk loses the names, and a member that ever restarted is no witness for a new store.

## A tie's last word

[Another reading](second-reading-of-the-reasons.md) doubted that a tie could miss an "off" that was served. A sweep of a one-way cut showed that it can.
A tie that is off for its other feeder answers the order at once, and its feeder passes the order on before it has latched it. The order itself now counts as that feeder's word.
