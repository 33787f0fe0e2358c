# The repeat of a done untag was refused

**Found by** a tester of the controllers under load, in round 9510047 of audit/history. 0.6.0 has it too.

**How it showed.** Ann's tag hung at A1, and Bob's at A2. Her `untag` was done, and she tagged again at A2. The repeat of that `untag` was refused with "Nothing was lifted".

**Cause.** A2 had stored that refusal. The client hid it only if Ann had no tag there, and judged that by the tags that hang now.

**Fix.** That refusal itself shows that the holder had no tag there when the order acted. It no longer counts against an order that was done elsewhere.

**Test.** `a_repeat_of_a_done_untag_is_done_though_its_holder_has_since_joined_anothers_tag`.

**Cost.** None.

**Still open.** A round of audit/history/owners.py got the same answer after the switch that had lifted the tag came back on an old disk. Only the other switch then knew the id, and `was_turned_down` took its refusal for that of the whole order. That has no test.
