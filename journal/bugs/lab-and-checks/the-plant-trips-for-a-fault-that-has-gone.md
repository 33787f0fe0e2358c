# The plant tripped for a temporary fault that had gone

**Found by** the swarm's `switchgear` profile, seed 830009620.

**How it showed.** A sound scenario ended in "the harness broke its own rules". A breaker tripped once for a fault of two trips, reclosed with no supply, and was opened by its controller.
Once it was closed again, the plant tripped it four times more, and the checker expected one trip.

**Cause.** A temporary fault lasts if its device locks out. The plant took any opening with no reclose due for a lockout, however long ago the trip's own reclose had come. The checker was right.

**Fix.** A reclose ends that trip's claim on its faults. The checker follows the same rule, so that a later lockout for another fault can't make an isolated one lasting either.

**Tests.** `an_open_after_the_reclose_is_no_lockout_and_leaves_a_fault_temporary` in `crates/lab/tests/plant/reclosing.rs`, and the regression of this name.

**Cost.** None to the product.
