# An exempt load with a daily shape was too small for a yearly run

**Found by** a tester of the control room. OpenDSS solved a script with `loadmult=1.5` at 1500 kW, and the import planned 1000.

**Cause.** A yearly run multiplies even an exempt load. The import allowed for that only if the load named a `yearly` shape.

**Fix.** It allows for that if the load has a daily shape too, or if the script sets that mode, which needs no shape.
Solving each status in each mode showed one more case: `mode=peakday` ignores a `loadmult` below 1. The other formats' multipliers don't depend on a mode.

**Test.** `each_statement_changes_the_load_as_it_does_in_opendss`.

**Cost.** An exempt load with a daily shape is multiplied even if nobody runs the script for a year.
