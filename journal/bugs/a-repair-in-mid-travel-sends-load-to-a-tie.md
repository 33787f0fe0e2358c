# A repair in mid-travel sends load to a tie (not fixed)

**Found by** a tester of the fixes, in `sim`.

**How it showed.** A section was reported repaired while the switch above it was opening to isolate it. A tie took it and the section beyond, although its own feeder was live again 80 ms after the switch had opened.
Its load had grown in the dark, so the tie's feeder was overloaded and shed 600 kW. That stayed dark on 11 of 12 network seeds, and on none before.

**Cause.** Since [a-repair-lets-a-close-overtake-an-opening](a-repair-lets-a-close-overtake-an-opening.md) the breaker waits until the switch has opened. The switch plans at that moment, sees its own supply dark, and takes a live tie.
Before, only a repair at the very end of the travel did that. Without the growth in load nothing stays dark, and a `normalize` restores the shed section.

**Considered.** A plan could wait for a dark supply that is about to return. That would slow other restorations, or need a timer for this one case.

**Test.** None: the run breaks no promise of the checker, so it can't be kept as an expected failure.
