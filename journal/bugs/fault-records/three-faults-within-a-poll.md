# Three faults, two of them within a poll

**Found by** the model's walk `two-ties` 1743. It is still open.

a3 is drawing current. a2 faults, and a1 0.1 ms later. Once a1 and a3 are repaired, A1 closes onto a2.

**Two worlds.** We replayed the walk with a2 left healthy. From a1's fault until the close, every switch's fault records were the same in both, since A1's and A2's currents ended between the same two polls.
No close onto a fault forbids the close in one world, and Operator demands it in the other.

**The safer action was not taken.** It would make a suspect of every section that a current has crossed, until a crew reports it repaired. A fault in the last poll before a trip is hidden in the same way, so no breaker could close after any fault.
