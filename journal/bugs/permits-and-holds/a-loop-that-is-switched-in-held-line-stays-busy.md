# A loop that was switched in held line stayed busy

**Found by** a tester of the controllers under load.

**How it showed.** `open BA`, `open A1`, `close T` on a loop beyond A1, `close BA`, `release A1`. No hold was left, but all beyond A1 stayed dark and `busy` for good. `release BA` in place of `close BA` worked.

**Cause.** The switch that opened to break the ring has a bar that comes round and stops its own question. A plan cuts such a ring, but planning waits for a hint. `release BA` gives one, and `close BA` does not. A1 would then give it, since it has leave and a live supply, but only while it held the free key. The close in the dark had taken that to the cut switch, which can't tell its own bar from a hold's.

**Fix.** A switch that can feed its section again gives the hint without the key too, if that section fell with its supply and has been dark ever since. It rides a dip through first, as before. No bar changes, and no close is safe or unsafe for a hint.

**Test.** The regression `a-loop-is-switched-in-held-line`.

**Cost.** None seen.

**What is left.** Of 500 runs of such orders on random loops, 238 failed before and 12 do now. Each of those failed before too. The three that were read are `busy` while the second hold stands: `known-issues/core/a-loop-behind-a-later-hold-is-called-busy`.
