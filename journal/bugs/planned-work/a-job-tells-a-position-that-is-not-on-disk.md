# A job tells a position that is not on disk

**Found by** a tester of disks: `a-job-tells-a-position-that-is-not-on-disk`. `unload N1` stopped, and gave T as closed while `switch T` gave it as unknown. A restart lost that close. 0.8.0 has it.

**Cause.** The job's report took the contacts from the raw reading. The same mistake had been mended in `status` alone.

**Fix.** One function, `Status::logged_position`, says which position may be told. The report, `status` and the gateway's commands use it.

**Rejected.** Counting such a switch as moving. A failed disk would then refuse a whole shutoff, so plans still go by the contacts.
So do alarms and the inspection before a bypass, which a failed disk must not blind, and the live console's drawing.

**Test.** `a_job_tells_no_position_that_is_not_on_disk`.

**Not changed.** The job, given again, has no move left to make at T, and is done though T's earlier close is still on no disk.
