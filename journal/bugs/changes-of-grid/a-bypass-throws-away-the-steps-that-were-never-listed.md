# A bypass throws away the steps that were never listed

**Found by** a tester of the operator's tools. A provisioning's output was cut off, and a `bypass` then deleted its waiting steps.

**Cause.** The bypass always told the provisioning that it had listed the steps.

**Fix.** If steps are waiting, it prints those that its push doesn't do away with. They go on waiting if nobody reads them.

**Turned down.** A refusal would stop the repeat of a bypass that was cut short. Keeping the steps would stop an `unbypass` from renewing its secrets.

**Test.** `a_bypass_lists_the_steps_that_a_provisioning_could_not`, in `crates/larkspur/tests/field/bypasses.rs`. The finder's script looked only at the next `provision`, so it still fails. Its log shows the bypass listing the step.

**Cost.** With `--json` those steps are a document of their own, before the report, as with `provision --push`.
