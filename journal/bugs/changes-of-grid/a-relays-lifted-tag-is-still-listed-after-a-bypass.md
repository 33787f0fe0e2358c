# A relay's lifted tag was still listed after a bypass

**Found by** a tester of the upgrade. A switch had its own tag, and the one above it was bypassed. The tag was taken off at its panel, but the line below stayed covered, and `tags` listed it as confirmed. 0.6.0 was right.

**Cause.** [An inherited tag keeps a cover](bypass-frees-the-line-below-a-relays-tag.md), since its relay may have left. The memo's `is_covered` did not tell this switch's own tag from one that it handed on.

**Fix.** The memo holds only a cover from above, and holds it whether or not the switch has a tag too. Its own is read from its panel.

**Test.** `a_relays_own_tag_beside_a_bypass_ends_at_its_panel_unless_the_bypassed_relay_had_one_too`.

**Cost.** None. Its own tag now also ends at the panel while a controller above is unheard since a restart.

**Left.** A cover from a relay above the bypassed switch still lasts until the inherited tag is lifted, and is [told as that tag](../tags-and-latches/a-tag-from-further-up-is-still-listed-after-a-bypass.md).
