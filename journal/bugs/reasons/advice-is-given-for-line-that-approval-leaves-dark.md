# Advice was given for line that an approval leaves dark

**Found by** a tester of the pilot's steps. On IEEE 123, section 197 was listed as waiting for approval. After the approval it was refused as `low_voltage`.

**Cause.** `past_approval` looked for a lack of room only if the whole feeder had no move to advise. Any move for another section hid it, and so did a mere isolation.

**Fix.** It looks whenever the advised moves don't feed this section. A section that would fit alone, but loses its room to others in the plan, has no shortfall yet.
It keeps `held_open`, its sentence says that the advice leaves it dark, and the plan is not listed under it.

**Wrong guess.** That sentence first came last. The web page reads the moves from the end of the text, so it now comes before them.

**Test.** `a_section_that_the_advice_leaves_dark_is_not_promised_back`.

**Cost.** If no section of an outage has room, none shows the advised isolation. That was already so where none has a path. The same 6 of 1,500 `switchgear` seeds fail before and after.
