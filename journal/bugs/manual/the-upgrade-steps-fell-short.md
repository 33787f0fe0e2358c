# The steps for upgrading from 0.6.0 fell short

**Found by** a tester of the upgrade, who followed them to the letter on a running fleet.

| followed to the letter | what happened | the step now |
| --- | --- | --- |
| Copy the changed files, and put them back to go back | A tag that was done meanwhile was lost, and its line was fed. `orders.log` was not among the files | Copy only folders, commission new stores, and set the protections again. That has not been played |
| Upgrade each group of tied feeders | Two groups on one source with a `capacity_kw` could not book room, so neither restored | They are one group |
| Rotate, if `operator.json` was given out | During an unfinished rotation that only repeated it, and the copy still gave orders | Finish it first |
| Run `check` | `dnp3 check` exits with 2 beside a running driver. [Modbus needs `--read-log`](../drivers/check-passes-a-modbus-relay-that-is-too-slow.md) | Stop the driver |
| Import again only models with generation or copied controls | A table's dead times of `2 500` had been read as 2 and 500 ms, and fuses and some reclosers also come out differently | Import every model |
| Keep the keys | One from before a bypass could no longer tag the merged section | Hand them out again |
| Upgrade a driver of your own | It was then given command 13 and automation codes that no step named | Four more steps |

**Cause.** Each fix added its own line to the changelog, and nobody had walked the whole.

**Test.** `audit/walks/upgrade_steps.py` plays the first four. Its `--control` is the mended step, or leaves the trigger out. It needs 0.6.0's programs, so CI doesn't run it.

**Cost.** None. Going back still needs those protections to be set by hand.
