# A tag just after an unbypass blocked no reclose

**Found by** the swarm: seed 8200523 of `bypass`. A tag below a recloser was done 0.8 s after that recloser's `unbypass`, and it then reclosed into the tagged section. 0.6.0 does so too.

**Cause.** The recloser's neighbours had the new slice on their disks, but were still starting up or healing, so they ran the old one. There the recloser is a manual switch, and they confirmed the tag straight past it.

**Fix.** A controller whose waiting slice has a recloser beside it that its running slice lacks confirms no tag (`Slice::lacks_a_recloser_of`). Its next life does, once that recloser is blocked. This also covers a push that adds a recloser, or gives a switch shots.

**Wrong guess.** That the recloser's new life answered too early. It was never asked.

**Test.** `crates/verify/regressions/a-tag-just-after-an-unbypass-blocks-no-reclose`. Its tag is earlier than in the shrunk seed, which showed the bug on one network seed in 20. The shrunk seed passes too.

**Cost.** A `tag` in those seconds waits for the restart, and may have an unknown outcome. 1,500 seeds of `bypass` broke the same promises as often as before.

**Left.** A tag that was done before the new slice arrived blocked the recloser only after the restarts, until [a later rule](../../every-changed-section-is-tagged.md).
