# A blind opening in an island stranded the line above

**Found by** a tester of the newest fixes. A fault in a spur tripped the breaker, and a blind switch was opened while generation below it held the feeder up. The healthy line above stayed dark, even after the repair.

**Cause.** [An earlier fix](a-blind-switch-that-opens-in-an-island-closes-onto-its-fault.md) has the recorder doubt whichever side such an opening darkens. It can't tell that this side was the switch's supply.

**Fix.** The interlock can, and no fault current goes towards the supply. It drops that doubt if both its key and its memo say that the side was its supply, the voltage sensor is sound, and the record holds nothing else.

**Test.** The regression `a-blind-opening-in-an-island-strands-the-line-above` failed on 20 seeds of 20 before, and on none now.

**Cost.** None measured.

**Left.** A controller that restarts before the line above is fed has the doubt again. If a blind switch is tripped at its panel during a passing fault above it, the line below still waits for a repair report.
