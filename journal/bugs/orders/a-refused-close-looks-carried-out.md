# A refused close looked carried out

**Found by** the swarm.

**How it showed.** A `close` came just as a restoration's own close of that switch landed, and was refused for a full disk. The checker broke True answers.

**Cause.** This was the checker's mistake. It credited a waiting order with any commanded move that met it. With the order left out, the switch closes at the same instant.

**Fix.** A close that could not be logged is not credited with a move that was commanded before it came.

**Test.** The regression `a-refused-close-looks-carried-out` failed before.

**On real processes.** Runs on slow disks broke the promise with the same words, and were not kept. The bench's `test_slow_disks.py` now gives a `close` behind syncs of 0.2 to 9 s, over both protocols. None that was refused moved the contacts.
