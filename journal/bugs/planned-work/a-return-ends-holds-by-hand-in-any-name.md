# A return ended holds that were set by hand, and took any name

**Found by** a reading of the manual, and listed as K5. It closed switches that others held round its tagged section, and energized an untagged section for anybody.

**Cause.** A hold had no owner, so a lost log had to be allowed for.

**Fix.** A job ends only its holder's share (rule 1). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_return_ends_neither_holds_by_hand_nor_another_holders`. **Cost.** Work that was begun by hand is finished by hand.
