# A restored fleet's restart steps undid a revocation

**Found by** a tester of the administrator's tools, on real processes. 0.6.0 loses the revocation even with `--push`.

**How it showed.** A key was revoked after a backup of `fleet`. The backup was restored and provisioned with `--revision` and no `--push`. After the restarts that it listed, the key opened a switch.

**Cause.** Only a push checked a folder against the last. A revocation stood in `links.json` alone, and a start believed that file.

**Fix.** A controller notes its revocations in `disk/revoked`. A start shuts those keys out whatever its folder says, and the next push teaches them to the copy.

**What failed.** The first note went by the operator secret of the day, so a folder from before a rotation passed for another fleet's. A tester of the newest fixes showed that. It now keeps each secret's digest.

**Not taken.** To make `--revision` need `--push` would leave the same hole for an old folder that is copied to a pole by hand.

**Test.** `a_folder_from_an_old_copy_that_is_copied_in_by_hand_undoes_no_revocation`, and `a_folder_from_before_a_rotation_that_is_copied_in_by_hand_undoes_no_revocation`.

**Cost.** One more small file. An old folder still brings back its own secrets, a revoked computer's too, until that push. A new disk has no note, and a note knows no secret that had ended before the life that first wrote it.
