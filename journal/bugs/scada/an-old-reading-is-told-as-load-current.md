# An old reading was told as load current

**Found by** the outside check of clients' requests.

**How it showed.** Behind a slow relay, `why` and `status` rightly called a section unknown, but said that "a switch last measured load current" at 0 A.

**Cause.** [Our own fix](a-hung-relay-gives-an-outage-a-valid-wrong-time-in-scada.md) gave a sound sensor a second way to say nothing, and the sentence knew only the first.

**Fix.** A sensor whose reading is old counts as one that can't be trusted.

**Test.** `an_old_reading_is_not_told_as_load_current` in `crates/operator/src/watch/tests.rs`.

**Cost.** None.
