# A suspect in the way is called a fault

**Found by** the swarm: `faults` 1617 and five more. A section was told that "the fault on c20" was in its way. c20 was healthy, and only suspected.

**Cause.** A record marked a suspect as it does a located fault.

**Fix.** The record tells them apart, and the sentence says "a suspected fault". The checker still fails those six runs, since it counts no suspect that is healthy. They stay open as `a-healthy-suspect-shuts-a-path`.

**Test.** `a_fault_in_the_way_is_called_suspected_if_a_nearer_one_took_its_current`, in crates/verify/tests/reasons.rs. **Cost.** One byte in a record that has an account.
