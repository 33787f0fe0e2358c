# Line beyond an open switch could take leave after a join

**Found by** CI's walks of the model, once the checker kept line beyond an open switch out of [a close in the dark](../../held-line.md#joins). Twenty-six of about 500,000 walks broke Holds.
In each, an operator closed a held switch in the dark, and the controllers later fed line that its hold had darkened beyond another open switch.

**Cause.** Word of the join was one flag for each side, which also stood for "this switch was closed when the word came". It failed in four ways.

- It set out only on the side whose key the switch had trapped. The key can be walked round, and that side is then the supply. This was every walk that had seemed to need a tie, or a second hold.
- A restart judged its age by the count in the memo. That is written only with a new fact, so it can be from before the outage.
- A driver can show an opening after word of a later landing has come. Aimed stories found that, and not the model.
- A flag that is set already can't tell of a second join. This was found by reading, and the first story that was aimed at it broke Holds.

**Fix.** [One rule](../../held-line.md#joins) for all four.

**Tests.** `crates/verify/tests/orders/joins.rs`, and `word_of_a_join_*` in `crates/interlock/tests/rules/held_lines.rs`.
