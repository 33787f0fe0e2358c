# A switch that restarted with a full disk restored nothing

**Found by** taking the excuse for bad disks out of the checker. An open breaker restarted with a full disk, as its neighbours restarted too. A section that only it could feed stayed dark, and it was said not to answer.

**Cause.** A start may tell its new version only once that is synced. Until then it writes its record under the version that a neighbour remembers, and none remembered one. With no record, no plan used it.

**Fix.** Once its log has failed or stalled, the last version in that log will do too. The record is provisional, as it is under a neighbour's version. So a restarted controller plans with it, and shows it to no client.

**Test.** The regression `a-switch-that-restarts-with-a-full-disk-restores-nothing`, which failed on all of 21 network seeds. Of 250 variants with old, empty and slow disks, 134 broke Restore before, and none breaks any promise now.

**Cost.** None showed in 1,500 seeds each of `failures`, `all` and `stores`.

**Left.** A disk that is both empty and unwritable has no version to go on under, if no neighbour remembers one.
