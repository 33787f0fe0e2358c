# Three faults, two of them within a poll

**Found by** the model's walk `two-ties` 1743.

a3 is drawing current. a2 faults, and a1 0.1 ms later. Once a1 and a3 are repaired, A1 closes onto a2. Behind the ordinary relay a2 can draw current for 60 ms and still be hidden.

**Two worlds.** We replayed the walk with a2 left healthy. From a1's fault until the close, every switch's fault records were the same in both, since A1's and A2's currents ended between the same two polls.

**The safer action is taken.** A current that stopped leaving a section before the trip clears nothing, so each section between two faults of one shot waits for its own repair report.
We first thought that this would make a suspect of every section that any current has crossed. But the contract excuses the last poll before a trip, so a single fault costs nothing. [The entry](../../what-locates-a-fault.md) has the cost.
