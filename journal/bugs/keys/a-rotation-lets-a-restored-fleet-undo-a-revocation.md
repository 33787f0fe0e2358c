# A rotation let a restored fleet undo a revocation

**Found by** a tester of the newest fixes, on real processes. 0.6.0 has it too.

**How it showed.** A key was revoked and a rotation begun. Folders from a backup were then installed by hand, and the key opened a switch.

**Cause, fix and test.** See [the revocations that a controller notes](a-restored-fleets-restart-steps-undo-a-revocation.md).
