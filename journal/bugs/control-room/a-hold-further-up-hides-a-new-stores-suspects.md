# A hold further up hid a new store's suspects

**Found by** a tester of the administrator's tools.

**How it showed.** A computer was replaced inside held line. `status` listed no suspect there until the hold ended, and the section then stayed dark for a repair report.

**Cause.** The [earlier fix](a-new-store-hides-a-fault-from-status.md) told of a lasting doubt only if a hold was on the section's own boundary.

**Fix.** It is also told if a member says that a bar binds the section, or the ledger shows one. Only operators are told, so no move changes.

**Wrong guess.** The members' word alone passed the tester's script, but failed on the bench in about half of the runs in which the whole group restarts. A census can turn the closed switch round, and it then says nothing of the bar.

**Test.** `a_new_stores_suspect_is_told_under_a_hold_further_up`, on the bench. The tester's script now passes.

**Cost.** None seen.
