# One signed list of revocations

## The problem

In release 0.7.0 a revocation was a field of each controller's folder. So only the administrator's push could bring one, and four holes followed.
A controller that was down kept the key until somebody pushed again. An old folder on a new disk let it back in. Old folders gave a stolen computer its links back.
And `keys revoke` pushed whole folders, with any grid that was waiting. A restored `fleet` learned of revocations by being refused, and then pushed a second time, with two more flags in its ledger to say whether it had caught up.

## The rule

**Revocations are one list that only grows, and is no part of a folder.** An entry is a serial with an Ed25519 signature. A serial stands for an operator's key, or for one secret of a stolen computer.
Merging two lists is their union, so the order in which anyone hears anything doesn't matter. The folder has only the public key.

## Choices

| question | taken | not taken |
| --- | --- | --- |
| Sign the list, or each entry? | Each entry. Two copies of `fleet` can then both revoke, and neighbours can merge the results. | A numbered list has one author, and a restored copy would be a second. |
| Carry it in the links' handshake? | A datagram of its own, sealed with the pair's secret, with the asker's incarnation in it. It is sent at each start and when a list grows. | A list outgrows a hello, and the simulator has no keys. The healing protocol and its wire are untouched. |
| What does a controller that has heard nobody refuse? | Orders from keys, with a sentence, after 3 s of saying nothing so that a repeat can get through. | The design had it answer only the administrator. The console would then call a running controller silent. Questions tell nothing that the radios don't, and a tag protects a crew. |
| What does the administrator believe? | An entry with its own signature, or one that most controllers have. | Release 0.7.0 believed any one controller. With signing, a stolen one could have had anything signed. Entries from 0.7.0 have no signature, hence the majority. |
| A later key that another copy gave the same name? | `revoke` always ends the name's next serial too, after it has learned the list. | Asking first would delay a revocation by the wait for silent controllers. Telling "already revoked" from "just heard from a neighbour" is impossible. |

A link is shut by dropping its datagrams before the controller sees them, so the stolen computer simply falls silent.

To adopt a neighbour's public key would let a stolen neighbour revoke anybody there, for good. So an entry that a controller can't check is never taken, and only [stops its keys](#when-is-a-controller-sure).

The signing key is not rotated. By itself it can do nothing, since an entry is taken only over a link or a call that is sealed with a secret, and a rotation replaces those.

## When is a controller sure?

At first any neighbour's answer was enough after a start. Trials on real processes let a revoked key in twice. Two neighbours that had both been down bore each other out.
And a copy of `fleet` from 0.7.0 signs with a new key, so its entries were neither passed on nor compared.

| option | verdict |
| --- | --- |
| Believe only a neighbour that has kept running | Not built. A new fleet, or one that has lost all power, would take no key until `keys push`. |
| Wait for every neighbour | Not built. The breaker in the failing story had only one, and had heard it. |
| Wait until all within so many hops have answered | Not built. It takes that many rounds on every link, and the middle of a long feeder could be sure before the ties' list reached it. |
| **Gather up the feeder, and spread from whoever is sure** | Chosen. A switch tells its feeder once it has every neighbour's list and all below it have said the same. The breaker is then sure. It needs no number, and a plain restart still costs one exchange with a neighbour that is sure. |

Each message also sums up the whole list, with the entries that can't be proved. Only an equal list vouches. A neighbour's list that differs and is no shorter must have an entry that this one lacks, so keys are refused until
the administrator bears this one out. That replaced the special case for folders with no public key. A stolen controller can stop keys at its neighbours in this way, until it is revoked.

It costs keys after a loss of power to a whole group of feeders, if each of them then has a dead controller on it, at a tie or next to a tie. On two feeders with one tie, one dead controller of the three round the tie is enough. `keys push` ends that.

At first even an `open` was refused then, on a whole feeder, with no key ever revoked. Such a controller can't tell a dispatcher's key from one that was revoked while it was down, and the safer action for crews is to obey.
So once its neighbours have had 3 s to answer, it takes the orders that can only protect, and still refuses all that can energize or lift. A revoked key can cause an outage there until the list arrives.
A neighbour that shows a revocation which can't be checked is evidence and no mere doubt, so that still stops all but `tag`.

## A fresh key for each push

New secrets used to travel under the old operator secret, so a rotation didn't shake off somebody with a copy of `fleet` and a recording. The controller now names a one-time X25519 key when it is offered a later folder, and
the parcel is sealed under that exchange and the operator secret together. It costs no round trip, since the controller already named the folder that it holds. A call has no room for the key beside a piece, so it carries a digest.
A thief who can also send is the administrator as far as any controller can tell. No exchange helps with that.

## Secrets from 0.6.0

That release kept no record of a computer that it revoked, and an older copy of `fleet` can't tell it from an honest one. Only a rotation ends such copies. So a fleet with such secrets takes no new grid until it has rotated.
Refusing every command was rejected: a bypass and a revocation can't wait, and a waiting grid would then block the rotation that it waits for. Fleets that 0.7.0 began are not asked.

## What is left

A controller that runs on while it is cut off from everyone honours a revoked key until it is back in touch. So does a whole feeder that was down during the revocation, with its ties and all their neighbours, until it hears another or gets `keys push`. The command names them all.
