# Holders of tags

## The problem

In a trial of the product as a utility would run it, two crews tagged one section, and one `untag` lifted both. No answer named either crew.
A clearance is given to a named person, so a tag has to be as well.

## The options

Only the last was built. The others were rejected on paper, so they have no figures and no commits.

| where the holders are kept | why not |
| --- | --- |
| In the driver's store, beside the latch | It needs a new port and store format in both drivers and the lab, and an old store would still need the keeper |
| In the interlock, as one set that the members share | A lift would have to win over a stale copy at a member that was down, inside the part that is model-checked |
| In each neighbour's copy of the deposit | It would save the names through a lost disk. But 16 cards of about 100 bytes don't fit in a signal of 1,080. Keys alone would, and that is the next step if unknown holders prove a burden |
| **In the keeper's note, at the member where the tag hangs** | A lost disk loses the names, though never the tag |

## The design

The interlock still knows one latch for each side. The keeper has a roll of that latch's holders. It hands the protocol a real lift only for the last holder.
Any other lift goes through the protocol's queue as an order that changes nothing, so that it keeps its turn and its date is checked.
Tags at different members were always apart, and an `untag` goes to all of them. An order carries only the 6-byte key of the name, so the logs of orders keep their format.

The danger is a roll that is too short and passes for whole. A note that lists only Ana would let Ana lift Bo's tag.
So a tag that joins others makes the watermark leap, and is done only once the section's members say that they keep a deposit from after that.
A note that is a leap behind the store, or behind a neighbour's deposit, gains the holder "unknown". So does a latch that has no roll, and a tag that is inherited.
Only `untag --unknown-holders` lifts that. No tag waits for the disk.

## Wrong turns

- Judging "the last holder" by the roll less the lifts that are under way is unsafe. If the first lift is then refused, the second takes both tags.
  The keeper goes by the roll as it stands, and gives a lift again if its holder turns out to be the last.
- A plain `untag` could have lifted unknown holders, and no old script would have noticed a change. But it is the unnamed crew's ordinary order.

## What it costs

- The store can't say that its tag never had a name. So an unnamed tag also becomes one of unknown holders with a lost disk, and so does a tag of 0.4.0, which kept no note.
- A lift is refused if any holder's tag on that side may be newer than its first asking, and not only its own.
- The checker lets a tag outlast its holders' lifts after a lost disk or store, or a kill that came just after a change of holders. That excuses darkness until the latch is seen to go. [A second reading](second-reading-of-holds-and-tags.md) found that it also stopped guarding a holder who had tagged again, which has been mended.

## What the searches found

With three crews in the swarm, none of 1,000 `operators` seeds failed. Of 1,500 `stores` seeds one broke Holds. That was an old image of a switch with no neighbours, which loses its tag without holders too.
Nine older tests lifted a tag with a plain `untag` after its disk or its boundary was lost. They now give the explicit lift.

## The audit

The audit still expected a plain `untag` to lift a tag whose disk had been lost, and so failed on real processes. It now demands that such a tag stays, and allows it after a kill within 2 s of an order, a move or a start.
A second reading found one loss: the audit's own kills come 0.8 s after a tag, so it no longer shows that such a tag with a kept disk can be lifted.

## Stops

A feeder had one off, so whoever turned it on ended a fire-season stop and an order to shed load alike. Stops now use the same roll of holders, as a third latch beside the two tags.

| where the stop is latched | why not |
| --- | --- |
| Only in the dossier, with the setting left at off | The fleet's stop of one switch leaves no trace at a breaker that is off already, so the last holder's lift would have ended it |
| A latch of its own | The note, the deposit, the store's count and the port would each need a field, and the two latches would not change together |
| The block in a memo bit | The memo has none free |
| **Over the automation setting, in the same latch** | It needs a second list of the settings. But all that keeps a setting keeps the stop, and signals are unchanged until one is set |

Only the last was built. A block runs down with the setting, and the switchgear blocks reclosing for it, so the interlock needed no new rule.

The first version set a lost stop again in two orders: off, and then the stop. The first waited 4.7 s for members who hear nothing until all is back.
The `stops` swarm found a plain `automation on` slipping in between, which left the breaker on for 2 s. It is now one order, with no wave.
A directed test found the last holder's lift turning the feeder on for a moment while another's stop was waiting. That lift now leaves the latch alone.

### A stop with no witness

Only deposits brought a stop back, so a breaker that lost its store together with its neighbours, or had none, reclosed once its precautionary tag was lifted. One of 1,500 `stops` runs showed it.
Now whatever makes a breaker tag its first section for want of a witness also sets a stop of unknown holders, which blocks reclosing. If the setting was lost too, the feeder only advises, since the stop alone would have left it free to isolate.

| when to set that stop | verdict |
| --- | --- |
| With every precautionary tag | Not built. A lone breaker tags its section at its first start, so a new feeder would begin with reclosing blocked. So would an upgrade from 0.7.0 on relays with no counter |
| Only if the relay's counter shows that a store was replaced | Not built. With no counter an old image would still lose its stop, where it loses no tag |
| **Unless the store may be the first, or is from before stops** | Chosen. On relays with no counter it costs a stop at each loss of power to a feeder, beside the tags that this already hung |

Of 1,000 `stores` runs, 11 more end with a `release` refused in doubt, beside a feeder that this stop has kept off.

One case is left. On a relay with no counter, a lone breaker's new computer looks just like its first. It gets the tag, which blocks reclosing, and that tag's warning says to set the stops again before it is lifted.
