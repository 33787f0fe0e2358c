# `watch` ended a tag when its computer was replaced among dead ones

**Found by** a tester of the control room.

**How it showed.** A tag's computer was replaced while its neighbours were down. `watch` told the tag as ended, and it came back with them.

**Cause.** The picture took any ready controller's word that it had no tag. A new one is ready after 4 s, though it has yet to hear what it has lost.

**Fix.** Beside a silent member, only the life that showed a tag can end it. Otherwise it stays as not known until the whole boundary answers.

**Test.** `a_tag_does_not_end_when_its_computer_is_replaced_beside_a_silent_controller`.

**Cost.** A tag that a controller lifts just after a restart, before any poll, is not known until its silent neighbour is back.
