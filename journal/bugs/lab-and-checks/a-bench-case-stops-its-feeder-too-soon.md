# A bench case stopped its feeder too soon

**Found by** a whole run of the checks on a starved machine.

**How it showed.** `a_fault_behind_a_new_stores_hold_is_a_suspect_until_it_is_repaired` found no hold. Its breaker had never been closed again.

**Likely cause.** The only commanded move was the open of N1. The case took "n1 is live" for the end of the restoration. A lagging reading can still say that just after the trip, so the store was replaced while the switch was being opened.

**Fix.** The case also waits for the breaker's own close. Its assertions are the same.

**Since.** [The simulator shows](../drivers/a-new-store-that-starts-in-travel-sets-no-hold.md) why such a store sets no hold.
