# A test of old images rested on a coin

**Found by** CI, once the driver polled at other times. `an_old_image_that_another_has_borne_out_still_takes_the_stricter_mode_of_a_switch_below` failed, for a tag that A2 hung as it started.

**Cause.** The simulator stops a killed controller's driver too, half the time, by the same random stream as its polls. The test had one seed, on which the driver had lived. On 26 of 40 seeds 0.8.0 hangs that tag, and today's code on 24.
So nothing had got worse, and the test had hidden [an open bug](../../../known-issues/provisioning/a-restart-beside-old-images-hangs-a-tag/about.txt), of the kind K72.

**Fix.** The test plays 40 seeds, the old one among them. The mode must stand on each, nothing else may break, and at least five must have no flaw at all. The tag has an expected failure of its own.
