# A blind opening in an island stranded the line above

**Found by** a tester of the newest fixes. A fault in a spur tripped the breaker, and a blind switch was opened while generation below it held the feeder up. The healthy line above stayed dark, even after the repair.

**Cause.** [An earlier fix](a-blind-switch-that-opens-in-an-island-closes-onto-its-fault.md) has the recorder doubt whichever side such an opening darkens. It can't tell that this side was the switch's supply.

**What failed.** The interlock dropped that doubt where its key and its memo both said that the side was its supply. The case then passed on 20 seeds of 20.
But the emptied record passed for a reset, so a neighbour wiped its own record of the fault's current. A tester of the last fixes restarted the breaker just then, and it located a healthy section.
That is worse than dark load, so the change was taken out.

**[Still open](../../../known-issues/interlock/a-blind-opening-in-an-island-strands-the-line-above/about.txt).** The patch is in its folder. If a blind switch is tripped at its panel during a passing fault above it, the line below waits for a repair report too.
