# `study` stranded a feeder with solar and a loop

**Found by** a tester of the import and the study. On IEEE 123 with one array, about half the seeds left healthy line dark and `busy`.

**Cause, fix and test.** The study strikes as soon as the controllers are ready, so it met [their stall](a-fault-just-after-the-start-stalls-a-feeder-with-solar.md). The tester's script now passes.
