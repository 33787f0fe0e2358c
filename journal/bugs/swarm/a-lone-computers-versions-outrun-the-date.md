# A lone computer's versions outran the date

**Found by** the swarm's `stores` profile, and a reading of [the earlier fix](../interlock/known-a-new-computer-starts-its-versions-again.md).

**How it showed.** A feeder's only switch showed a lower version after its computer was replaced.

**Cause.** The simulator gave a controller no date, though the field program does. And the date had two gaps, even with a true clock.
It was in milliseconds, so each tag put the counter four minutes ahead of it. An old image has a watermark, and so took no date.

**Fix.** Such a controller counts on from the date at every start, in microseconds. The simulator gives the date as the field program does, and steps it back by a `kill`'s `clock_back_ms`.

**Tests.** The regressions `a-lone-computer-is-replaced-just-after-a-tag` and `a-lone-computer-is-restored-from-an-old-image`.
The test of a lone computer's two worlds now compares versions from the first of each run, since the two start at different instants.

**Cost.** That switch's versions have 16 digits, and each start waits for its driver to save the watermark.

**Left.** A clock that steps back, and [an old image whose neighbours are all down](a-new-computer-shows-an-old-version.md). A tag still puts the counter a quarter of a second ahead.
