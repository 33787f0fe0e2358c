# A fault was located late on an ordinary line

**Found by** the swarm behind relays on ordinary serial lines. Locate broke in 4 runs of 300. No release had it.

**Cause.** [An earlier fix](../swarm/dead-sensors-and-a-cut-get-a-healthy-section-located.md) asks a member afresh if it tells of an outage while this switch still reads the current. A relay that carried the fault has more log to read, so on a serial line that is the usual order.
The switch asked by forgetting how the member's count lines up with its own. A new offset counts only once its own reading covers the answer, which took two more slow readings, or 400 ms.

**Fix.** It keeps the doubted offset. An answer to the new probe that bears that offset out counts at once, as any word under it would have. One that gives another offset waits as before.

**Weighed and dropped.** Doubting only a word that came before the time up to which the reading is complete. A sensor that died just before the fault would then get a healthy section located again.

**Test.** `crates/verify/regressions/a-fault-is-located-late-on-an-ordinary-line`. The same 300 runs now keep Locate.

**Cost.** None. No format has changed.
