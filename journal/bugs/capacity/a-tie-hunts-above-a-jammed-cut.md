# A tie hunts above a jammed cut

**Found by** random stories of overloads, played while trying [a blink](an-overdue-close-on-a-spur-stops-all-relief.md). A tie opened and closed every 7 s for as long as a jam lasted. 0.6.0 does so too.

**Cause.** The tie kept its choice of a cut that had refused to move, and after 3 s opened in its place. It then picked up the part that fitted, and a switch below closed onto the rest, knowing nothing of the tie's figure.
By then the jam was forgotten, so the same cut was chosen. The rule against hunting never counted these overloads, since the tie opened over 3 s after it closed.

**Fix.** The chooser chooses again as soon as the view shows its cut to have refused. The new cut has only the rest of the first one's turn, so the tie takes over no later than before.

**What failed.**

| try | why |
| --- | --- |
| Counting those overloads as prompt | It ended the hunting, but left the whole island dark for a minute. |
| Remembering the cut that failed | The switch below chose it again, and a cut that was only paused was shunned. |
| Choosing again for an overdue open too | That open landed after all, and 8 stories broke a promise that they had kept. |

**Test.** `another_cut_is_made_in_place_of_a_jammed_one_and_the_tie_does_not_hunt`, in `crates/verify/tests/capacity/relief.rs`.

**Cost.** Of 2,400 stories, 95 broke No hunting and now 5 do, each with a sluggish switch. Restore broke in 66 and now 49.
Refuse broke in 154 and now 186. Those that were read are mostly the known `a-jammed-cut-is-told-as-lack-of-room`, which shows once the load stays dark.

**Left.** `a-tie-hunts-above-a-sluggish-switch` was left, and is fixed since.
