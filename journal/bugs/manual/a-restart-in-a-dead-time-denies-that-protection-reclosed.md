# The manual gave `not_recorded` a false meaning

**Found by** a tester of the control room.

**How it showed.** A recloser's controller was down from a dead time until the lockout. `events` told the reclose as a close whose cause was `not_recorded`, which the manual defined as "Release 0.3.0 wrote the line". 0.6.0 called it a reclose.

**Cause.** That is the cost of [no longer inventing recloses](../history/an-old-disk-makes-the-log-invent-a-reclose.md), and the manual did not say so.

**Two worlds.** The log ends with a trip, and the relay has counted one more. Either it reclosed, or it locked out and a person closed it. So the answer stays "unknown".

**Fix.** The manual defines the cause as unknown. The product is unchanged, so there is no new test.
