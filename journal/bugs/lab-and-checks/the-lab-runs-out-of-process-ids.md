# The lab ran out of process ids in a storm

**Found by** a study of storms on one machine.

**How it showed.** In a stalled run on 16,000 processes, the lab could not restart a controller, and ended with `EAGAIN`.

**Likely cause.** Each controller that waits for its disk has a second thread, and the kernel had 32,768 ids.

**Fix.** A host refuses to start unless the kernel, the user's limit and its control groups leave two ids for each controller. It names the tightest limit. A controller can have more than two threads for a moment, so this is no proof.

**Test.** `a_fleet_is_refused_by_the_name_of_the_tightest_limit`, in the rig's process_ids.rs. That machine now refuses 16,000 at once.

**Cost.** From 16,000 controllers on, such a machine needs a higher `kernel.pid_max`.
