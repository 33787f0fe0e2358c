# A page test takes an earlier opening for its own

**Found by** a whole run of the checks on a slow machine, where "the keyboard keeps its place" found no Cancel button.

**Cause.** The test before it waits for a sluggish switch to open late. It looked for "N4 opens", which a still earlier test's "N4 opens by hand" matched. So it ended before the switch had moved, and its last assertion judged nothing. If the opening fell within the next test, that test's selection rightly lapsed.

**Fix.** It waits for the line of the commanded opening. The page is unchanged.
