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

At first a controller whose folder had no public key asked nobody, so an image from before the upgrade honoured every key for good. It now asks, and takes no key's order if a neighbour has a list that it can't check.
To adopt the neighbour's public key instead would let a stolen neighbour revoke anybody there, for good.

The signing key is not rotated. By itself it can do nothing, since an entry is taken only over a link or a call that is sealed with a secret, and a rotation replaces those.

## A fresh key for each push

New secrets used to travel under the old operator secret, so a rotation didn't shake off somebody with a copy of `fleet` and a recording. The controller now names a one-time X25519 key when it is offered a later folder, and
the parcel is sealed under that exchange and the operator secret together. It costs no round trip, since the controller already named the folder that it holds. A call has no room for the key beside a piece, so it carries a digest.
A thief who can also send is the administrator as far as any controller can tell. No exchange helps with that.

## Secrets from 0.6.0

That release kept no record of a computer that it revoked, and an older copy of `fleet` can't tell it from an honest one. Only a rotation ends such copies. So a fleet with such secrets takes no new grid until it has rotated.
Refusing every command was rejected: a bypass and a revocation can't wait, and a waiting grid would then block the rotation that it waits for. Fleets that 0.7.0 began are not asked.

## What is left

A controller that runs on while it is cut off from everyone honours a revoked key until it is back in touch. So does a whole group of tied feeders that was down during the revocation, until `keys push`. The command names them all.
