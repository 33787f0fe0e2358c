# A restored fleet readmitted a computer whose neighbour had been bypassed

**Found by** a tester of the newest fixes, on folders that 0.6.0 wrote. It had revoked BN, whose only neighbour was later bypassed. A backup from before both was pushed with the present grid, and T heard the revoked computer.

**Cause.** [Such a computer was known only by a pair's old secret](a-restored-fleet-readmits-a-computer-revoked-before-the-upgrade.md). BN and T were a new pair to the backup, so it made them a fresh one.

**Fix.** A new pair's link says which computer it was made for, if that one's operator secret is from 0.6.0 or earlier: a digest of the secret, and its revision then.
A controller refuses a link that is made for another and older computer than its own link was, and the copy shuts that computer out.

**Turned down.** Counting the fresh secret as old, with no digest. A controller that had only missed a bypass and its end would then have had its sound neighbour shut out.

**What can't be done.** The bypass may have been made by 0.6.0, or by the backup itself. In one world the computer at BN was revoked, and in the other it was only down throughout.
The backup and every running controller then hold the same bytes in both, since 0.6.0 told only the neighbour that has gone. Shutting BN out in both would cost a visit to the pole for each ordinary bypass of an upgraded fleet.
So the upgrade has a step: rotate after any earlier `revoke-controller`. No older copy can reach the controllers after that.

**Tests.** `such_a_computer_stays_shut_out_though_its_only_neighbour_has_been_bypassed_since`, and for the other side `a_computer_that_was_never_revoked_takes_a_new_neighbour_from_such_a_copy`, in `crates/larkspur/tests/field/restored_fleet.rs`.

**Cost.** Two optional fields in `links.json`, until the next rotation.
