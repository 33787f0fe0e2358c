# New ids for a switch and all its neighbours drop its tag

**Found by** a tester of the orders (`two-new-ids-drop-a-tag`).

**How it showed.** A breaker and the switch below it got new ids, by the printed steps. The breaker's tag and hold were gone with no warning, and a repair report and a
`close` made the crew's section live. A new import can do that to a whole feeder.

**Cause.** Only a neighbour that stays in the grid carries over the protections of a switch that leaves.

**Fix.** `provision` finds the switches that leave with all their neighbours (`provision/orphans.rs`). It can't know what they had latched, so each new switch beside one of
their sections hangs a tag there at its first start, and the steps say so. If such a section's name is gone too, every new switch does.

**Wrong guesses.** A printed step alone: the product can tell that a tag may be lost. To refuse the change: a new import can't be made in two rounds.

**Test.** `switches_that_get_new_ids_together_with_all_their_neighbours_start_tagged_once` failed before.

**Cost.** Those sections don't heal or reclose until each is untagged. The list stays in `links.json`, since the field may not have the change yet, so a later computer for
that switch hangs the tags too. Holds and automation settings come back only as those tags.
