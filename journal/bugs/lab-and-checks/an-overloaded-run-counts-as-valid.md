# An overloaded run counted as valid

**Found by** a study of storms on one machine.

**How it showed.** A storm on 16,000 processes was valid, and broke Agree 1,551 times. Its controllers had waited 14 ms for a core on average.

**Cause.** The lab judged only the longest wait. When controllers take turns, no one wait is long, but they add up over a view's hops.

**Fix.** A run is void if the mean wait on any host passes 3 ms.

**Test.** `a_run_is_void_if_any_host_s_controllers_waited_long_on_average`, in the rig's summary.rs. A storm on 16,000 with a mean of 7.7 ms is now void for that alone.

**Cost.** A run between 3 and 8 ms that would have kept Agree no longer counts.
