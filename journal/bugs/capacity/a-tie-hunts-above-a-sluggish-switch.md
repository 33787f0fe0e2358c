# A tie hunts above a sluggish switch

**Fixed** by [leaving that switch open](../../lateness-and-silence.md). Found by random stories of overloads, in the simulator. It is what is left of [the hunting above a jammed cut](a-tie-hunts-above-a-jammed-cut.md), and 0.6.0 does so too.

**Cause.** The cut lands late, so the tie opens in its place. The tie stops keeping its figure back once it has closed, the switches below pick up the rest, and the same cut is chosen.

**What failed.** Each was played on 2,400 stories, of which 5 hunt.

| try | why |
| --- | --- |
| Counting an overload as prompt when the tie takes over from its cut and still has a figure | None hunted, and the known case passed. But all 5 then broke Restore and Refuse, as did one story that had kept every promise. By design this leaves the whole island dark for a minute. |
| Having asks wait beside the figure after the tie has closed | 2 still hunted, and so did the known case. 11 stories that had kept every promise broke Restore and Refuse. |

**Test.** `crates/verify/tests/capacity/lateness.rs`.
