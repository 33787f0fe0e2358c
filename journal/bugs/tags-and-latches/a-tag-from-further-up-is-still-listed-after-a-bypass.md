# A tag from further up was still listed after a bypass

**Found** while fixing [a relay's lifted tag](../changes-of-grid/a-relays-lifted-tag-is-still-listed-after-a-bypass.md). A relay's own tag was taken off at its panel after a switch below it had been bypassed.
`tags` went on listing the line further down as that relay's, and nothing said which `untag` would free it.

**Cause.** The bypass's tag of unknown holders keeps the cover, since the bypassed relay may have had a tag too. The switch that hands it on can't tell a kept cover from a relay's.

**Fix.** A survey hears every panel, so it goes up through the switches that hand the tag on (`crates/operator/src/fleet/kept_covers.rs`).
If none has a tag at its panel, `tags` and `status` tell the row as `kept`, and name the section whose unknown holders keep it. No controller has changed.

**Test.** `a_cover_that_no_panel_has_is_told_as_the_tag_of_unknown_holders_that_keeps_it`, in `crates/operator/src/fleet/tests.rs`.

**Cost.** `whose` has a new value in the JSON.

**Left.** The row is still told as a relay's by `why`, which asks only the section's own controllers, and wherever a controller above is unheard or two such tags lie above it.
