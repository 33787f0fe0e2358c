# A setting that was not yet known was told as automation off

**Found by** the bench audit, and the swarm: `switchgear --skew-ms 100` 161. A section, and an `approve`, were refused with "Automation is off" on a feeder where it was on.

**Cause.** A switch with a new store, or with one that no neighbour has borne out yet, moves nothing. Its record showed that just as it shows automation off, and a breaker answered `approve` likewise.

**Fix.** The record says that the setting is lacking. The reason is then the silence that keeps it away, or else `busy`. An `approve` waits for the setting.

**Test.** `a_switch_that_has_yet_to_learn_its_setting_is_not_told_as_automation_off`, and the regression `an-approval-before-the-setting-is-known`, which failed on 20 of 20 network seeds.

**Cost.** The last bit of a record's state. Such an `approve` can take 4.7 s to be refused.
