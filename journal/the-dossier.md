# One typed dossier in the driver's store

## The problem

The driver kept 17 words for the keeper, in three layouts that were packed by hand. They had room for eight neighbours' deposits, and stubs for the rest. They had none for the holders of a tag, whose names lay on the controller's disk.
So the names and their latch could be of different ages. The watermark leapt by three different amounts, to show which note had missed what, and a lone switch needed a slot of its own for that.
It still went wrong: an old disk listed a lifted tag as confirmed. And a lost disk cost every name, though the latch was safe.

## The options

| option | verdict |
| --- | --- |
| Drop the names of a note that is known to be old | Tried before. It passed its script and failed a field test, and it kept all the leaps. |
| More words, one command each | Not built. Two full registers take 300 words, which is more than the ring of commands holds, and no change would be whole. |
| The record inside each reading | Not built. A reading is copied and compared at every step. |
| **A record beside the reading, which travels as the watermark does** | Chosen. The controller writes an edition into the page, and the reading says which edition is saved. The page has two places, so a controller that dies leaves the last edition whole. |

The dossier is postcard behind a format byte, and the driver never reads it. A shorter one is read as if zeros followed, so stops with holders and the terms of stand-ins can be added at its end in the same format.
The fullest takes under 6,136 bytes, with 64 deposits.

The controller's note keeps its own format, and is now only the spare copy. When the store is lost, nothing shows the note to be the newest. Release 0.7.0 proved that by the leaps, where a neighbour bore them out.
Now the tag always gains unknown holders, and the note's names are listed as unconfirmed. That costs one more `untag` after a lost store, and saves one after a lost disk.

## What went

The stubs and their reminders, the packed deposits, the three leaps, the lone switch's slot, and the tracking of which notes have which holder. The old words have one reader, which is tested on the files of release 0.7.0.
A stub in such a store is dropped. It stood only for a ninth neighbour, whose own lost store now [tags its sections](proving-a-store.md).

Two quick restarts no longer give a tag unknown holders either, since the store's watermark and not the note's says whether a deposit has a holder that this life lacks.

## How it was tested

Release 0.7.0's programs ran four poles on the bench, with two named tags, a hold and a feeder that only advised. This release then took over their files, over Modbus and over DNP3, and had every name, reference, hold and mode, with no new tag.
Without `store_count` in the map it also hung tags on all three sections, as it should.

With the dossier, 13,000 fresh runs of `stores` broke no "always" promise: 3,000 from seed 7200000, and 5,000 each from 7310000 and 7320000. Nor did 20,000 more from 7400000: 8,000 on commit 2211d41c, and 12,000 on e8890f9a.
About 29% of them failed only for a `release` that was refused in doubt, and about 1% in other ways. We read four of those. In each the answer was true, and the checker had lost track of a precaution or of an order to a dead controller.

The first form counted only the lift of unknown holders against a deposit that came back late. A lost disk had always added those, and now a lifted tag came back. So the lift of a last holder counts too, if the store had every holder of that deposit.

## What did not

- The claims and the provisional watermark. They let a neighbour that was away hand a hold back late, which a tag on one section doesn't replace. A list of unheard neighbours in the dossier could take their place.
- The two memos and the bars are still words. A move waits for the bars, so they need the commands' order.
- The neighbours keep the deposit, and not the whole dossier, since names would fill a signal.
