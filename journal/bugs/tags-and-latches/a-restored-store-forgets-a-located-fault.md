# A restored store forgets a located fault

**Found by** a tester who tried what the journal had admitted. The store of the switch that located a fault is put back from an older copy. An operator's `close` onto the fault is done.

**Cause.** The controller set tags, holds and modes again from its note, but not faults.

**Fix.** The note already said that this switch had the record of a fault with no repair. If the side is dark, and the store has neither that record nor its reset, the start latches a
[firm suspect](../changes-of-grid/bypass-forgets-a-confirmed-fault.md).

**What was rejected.** Telling the older copy by its watermark. A verdict doesn't raise that, and raising it would add a sync to every restoration.

**Test.** `a_located_fault_outlasts_an_old_store_until_it_is_repaired`.

**Cost.** An old disk brought an old fault back as a suspect, until [the watermark was raised at the end of a record](../fault-records/an-old-disk-brings-back-a-repaired-fault.md).

**Left.** If the disk is as old as the store, the fault is still forgotten.
