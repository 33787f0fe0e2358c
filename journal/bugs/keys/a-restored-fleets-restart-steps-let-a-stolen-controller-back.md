# A restored fleet's restart steps let a stolen controller back

**Found by** a tester of the newest fixes, on real processes. 0.6.0 has it too.

**How it showed.** A computer was revoked after a backup. Once the backup's folders were installed by hand its neighbours heard it again, and `keys push` gave it a new folder.

**Cause and fix.** As for [a dead key](a-restored-fleet-issues-a-dead-key-after-its-restart-steps.md). `keys push` now learns of the revocation and shuts that computer out.

**Test.** `a_push_shuts_out_the_stolen_controller_that_old_folders_let_back_in`.

**Test.** None of its own. `a_folder_from_an_old_copy_that_is_copied_in_by_hand_undoes_no_revocation` shows the same fix for a key.

**What is left.** A start still takes its links' secrets from its folder. So the computer was heard from those restarts until the next push, until [the list of revocations](../../one-list-of-revocations.md) named those secrets too.
