# Closes in the dark kept their feeder from being restored

**Found by** a tester of storms, as `closes-in-the-dark-keep-their-feeder-from-being-restored`. A feeder faults as twelve crews hand their spurs back. Behind the ordinary relay that broke Restore in 4 of 10 runs, and the median outage was 3.0 s. 0.7.0 has none, and 1.3 s.

**Cause.** A close in the dark over a bar stops the controllers' close until it has landed, and word of that has reached the key. The key's holder granted each at once, even as it was about to close.

**Fix.** Such a join waits for the first 2 s after a trip, or 3.5 s while the holder has a plan. It then goes as an ordinary close from live line. No run fails, and the median is 1.65 s.

**Cost.** That order takes longer. Both waits are untuned.

**Test.** The case is in `crates/verify/regressions/`.
