# A return fed held line if a tag was beside the hold

**Found by** a tester of planned work, as a-return-feeds-held-line-if-a-tag-is-beside-the-hold. After `open N1` and an `isolate` beside it, another crew's `return` further down closed a tie into that line.

**Cause.** The plan passed over any held switch beside a tagged section, and the operator's `close` overruled it.

**Fix.** A job's close passes no other switch's bar (rule 2). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_tag_beside_a_hold_lets_no_return_feed_its_line`. **Cost.** A `return` no longer gets round a hold by a tie.
