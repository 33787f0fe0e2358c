# A restored fleet issued a dead key after its restart steps

**Found by** a tester of the newest fixes, on real processes. It came with [the revocations that a controller notes](a-restored-fleets-restart-steps-undo-a-revocation.md).

**How it showed.** After folders from an old copy were installed by hand, `keys push` said that nobody was behind. The copy then issued a revoked name's old serial again, and no controller answered that key.

**Cause.** A controller told of its noted revocations only when a push brought it a folder.

**Fix.** It also tells of them when it is asked about the folder that it runs.

**Test.** `an_old_copy_whose_folders_were_copied_in_by_hand_issues_a_key_that_works`.

**Cost.** None was seen.
