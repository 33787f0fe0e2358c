# A second bypass drops the tag of the first

**Found by** a tester of the operator's tools. Two dead controllers in a row were bypassed, the far one first. A crew's tag beyond them was gone, and a close energized that line.

**Cause.** The first bypass left its tag in the second controller's folder, which it never took. Its neighbour then vouched for what it had latched, which was nothing.

**Fix.** The neighbours also say which revision the dead controller had reached. If a section that it alone borders has changed since, that section gets a tag.
A `provision` can't ask, so it tags such a section if the leaver's folder lists a tag there, or a bypass has changed it.
A listed tag was also dropped when its section got a new name. It now follows the side, and the controller knows by its date whether it has hung it.

**Turned down.** Passing on every listed tag at a bypass would bring back those that were lifted long ago.

**Tests.** `a_tag_outlasts_the_bypass_of_the_dead_controller_that_was_to_take_it_over` and the three after it, in `crates/larkspur/tests/field/bypasses.rs`. The last shows that a lifted tag stays lifted, and passed before too.

**Cost.** One number in the operator's survey. A `provision` that takes a spur's last controller away may announce a tag that had been lifted.
