# A relay's restart holds a tie that never moved

**Found by** a tester of the drivers, on real processes. The restart zeroed its counters, and the next fault was not healed.

**Cause.** Any change in the count of openings was taken for an opening.

**Fix.** A count that has fallen to 0, on a switch that stood open, shows no opening. The panel's counter was already read so.

**Since then** a relay with a log holds its open switch after a restart again, [for another reason](../../held-line.md#what-nobody-saw): its handle may have been pulled meanwhile.
