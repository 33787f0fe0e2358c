# A moved disk folder is never written again

**Found by** a tester of a pilot feeder, as the case `a-moved-disk-folder-is-never-written-again`.

**How it showed.** The folder `disk` was moved away while its controller ran. No log was written again, so every `close` was refused, and held line stayed dark.

**Cause.** The folder was made and locked once in each life. A log that found its name gone wrote itself again into a folder that was not there.

**Fix.** The claim on the folder checks that its name still leads to the folder that is locked. If not, it makes and locks it afresh, and counts none of its names as synced. A log claims the folder before it writes itself again.

**Test.** `a_folder_that_is_moved_away_is_made_again_with_its_log_and_its_lock`, which failed before.

**Cost.** Two `stat` calls when a log is opened or written again, and none for an append. As when only the files are moved, a log comes back at its next record, and one that this life has yet to write comes back empty.
