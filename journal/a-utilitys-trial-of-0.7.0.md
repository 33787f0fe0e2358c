# 0.7.0, tried as a utility's engineer would

A model used release 0.7.0 from its manual, for the jobs of a utility's year, so the findings are model-labelled. **It would have run it read-only, and not turned closing on.** The healing worked. The rest of the year lacked orders.

The demo and the tutorial ran as written. IEEE 9500 imported in 0.4 s and was studied in 6 s. Within minutes, nine controllers cut from it ran on DNP3 bench relays, with the console and a gateway.
A storm of two faults with a dead controller, a replaced computer and a seasonal push all ended well. An upgrade, real NAT and 12,000 processes were not tried.

## What users could not do, worst first

The rivals are from stored excerpts of the makers' manuals, and none was run.

| job | in 0.7.0 | the best rival | what came of it |
| --- | --- | --- | --- |
| Restore through ties that can carry the load | On IEEE 9500, five of seven ties imported at 0 kW, and a tie closed for 6 of 81 faults. `study` called that "100.00%" of the best possible | Oracle's Network Management System can run a full load flow | [Amperes, and a search of each phase](real-networks.md) |
| Use the relays that they own | Both example maps were made up. A breaker that senses only its bus was refused | Oracle locates from trip and fault flags | [One-sided sensing, and a map for the SEL-751](asking-less-of-a-relay.md). Single-pole tripping waits |
| Fire days, shutoffs and load shedding | After `automation off` a recloser still reclosed. No order darkened an area. `on --all` undid a feeder's own `off`. A tie picked up a shed substation's load in 1.2 s | Oracle makes sheets for load shedding | [Stops with holders](../docs/dispatch.md#stops), and [`isolate`](planned-work.md) |
| Move load before planned work | An `open` darkened 758 customers, and only then was the tie's `close` refused for capacity | Oracle plans isolation and unloading beforehand | [`transfer`, `isolate`, `return` and `unload`](planned-work.md) |
| Use today's load | A breaker of 4,000 kW carried 1,200, and 800 kW stayed dark as "1000 kW short". Importing IEEE 9500 at half load *lowered* its best tie from 825 to 455 kW | Oracle picks load profiles by hour and temperature | [Only estimated](real-networks.md#the-load-of-the-day) |
| Upgrade 12,000 poles, and go back | Three releases running had changed the wire format, so tied feeders stop together. One such group was 10,349 of the 12,000. Nothing delivered a program | Eaton's IED Manager Suite manages a fleet's firmware | [A package for a pole](a-package-for-a-pole.md). The proposal that each release speak the last one's format was not built |
| Run on cellular, and see links decay | With 40% loss a feeder read ready. `provision` refused a host name, and a controller that came back on another port stayed silent. An idle one sent about 160 MB a month | S&C grades each link by its success rate | [Poor links are shown](poor-links.md) |
| File the year's report | History lived only on the poles, so a dead computer took its share away. Nothing gave the minutes that automation had saved | Oracle keeps outages centrally | A central archive waits |

**The ties' ratings were the import's doing.** In `study`, 31 faults left load dark for capacity or voltage. OpenDSS solved those at peak with generation off, and in 19 one tie restored more within every limit: 5,612 of the 12,244 customers left dark.
Neither `--reverse` nor ties rated at 5,000 kW raised the 6 restorations. Removing the generation raised them to 26.

It would never have used the Modbus driver, IEC 104, or `report`'s SAIDI, which misses every fuse. It found `bypass` too heavy: that needed the administrator's secrets, renamed sections, and asked for new keys and restarts.

## Bugs

| what was done | what went wrong | what came of it |
| --- | --- | --- |
| A feeder whose tie takes only part was faulted, and repaired 15 s later | 400 customers were still dark after four simulated hours, with no word that `normalize` would restore them. On IEEE 9500 that followed 5 of the 6 restorations through a tie | The reason names `normalize`. Live load is still not blinked unasked |
| A switch and its breaker were opened, and the switch was closed in the dark | The controllers opened it again and closed a tie, with the breaker still held | [Rule 6 of held line](held-line.md#the-rules) |
| A new fleet was asked for last year's `report` | It gave a SAIDI of 0, and exit 0 | It says that the year is not known |
| `import --rating A,B=5000` | It was refused, though the manual said that names are comma-separated | The manual gives one name to each `--rating` |

## The console

This was a separate trial in a browser, on 120 controllers and a very busy machine. [Later trials](planned-work.md#a-dispatchers-trial) followed the changes.

| job | result |
| --- | --- |
| Strike a fault; two crews' tags; a stopped cluster | Right |
| Clear five faults | Right, in 54 clicks and 11 typed names |
| Planned work | An open darkened 796 customers, and the preview of the tie's close gave no warning that it would be refused |
| A fault beside a dead controller | It said "0 faults", and gave no next step. The only route was a close that was refused if its preview was read for 2.2 s |
| The keyboard alone, at 900 px | It worked through Find. The first outage was 1,010 Tabs away |
