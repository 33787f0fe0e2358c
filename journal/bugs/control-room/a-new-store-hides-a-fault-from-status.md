# A new store hid a fault from `status`

**Found by** a tester of the upgrade.

**How it showed.** A faulted section's whole group restarted, with a new store at the switch that had seen the current go in. That switch was held, and `status` listed the section as neither faulted nor suspect until its release. Every close was still refused.

**Cause.** A doubt became a suspect only when its section was given up, which waits for word that the outage is no dip. That word never comes behind a hold.

**Fix.** The key's holder also tells of a suspect if a hold on the boundary binds the section, and the doubt has lasted as long as it would have been waited for. Only operators are told, so no move changes.

**What was left.** [A hold further up](a-hold-further-up-hides-a-new-stores-suspects.md) still hid such a doubt.

**Test.** `a_fault_behind_a_new_stores_hold_is_a_suspect_until_it_is_repaired`, on the bench. The tester's script now passes. In 16 trials of a plain `open` beside a failed fault sensor, no suspect was listed.

**Cost.** None seen: 600 seeds each of `holds`, `stores` and `sensors` fail as often as before.
