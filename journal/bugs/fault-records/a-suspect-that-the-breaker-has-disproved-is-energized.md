# A suspect that the breaker had disproved was energized (open)

**Found by** a walk of the model: `walk --grid long-backup --seed 8301144 --seeds 1`.

**Cause.** The fault in b3 lasts 0.1 ms, and the source goes 80 ms later. The breaker saw that healthy voltage, so it rightly drops its own record, and closes when the source is back.
Its word can't pass the frozen B1. So B2, with no word from above, names b3 as a suspect, and that can't reach the breaker either. No fault is there.

**Not fixed.** The breaker would have to wait for every controller below it after each passing current, which leaves a proved line dark. Or B2 would have to name no suspect while the one above it is silent, which hides real faults.

**Since fixed.** [The breaker now waits](../../what-locates-a-fault.md), and the proved line stays dark meanwhile.
