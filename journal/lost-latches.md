# When every copy of a tag is lost

## The problem

The promises say that a driver which has lost its latches leaves its two sections unenergized until an operator has set them again. The driver did refuse to
start without its store. But once a person had commissioned a new one, only the controller's note and its neighbours' deposits stood for what was lost. With those gone
too, the sections were restored at once. The guide told the operator to set missing tags again, as the step after starting the controller.

## The options

| option | verdict |
| --- | --- |
| Every new store starts with two tags | Not built. A new fleet would start with 24,000, and operators would learn to lift them unread. |
| `commission` asks whether this is a replacement | Not built. The unsafe answer is the one that existing scripts give. |
| Tag both sections at every replacement | Not built. An operator who lifts that precaution may lift a crew's tag that was handed back. |
| A neighbour whose disk was kept vouches | Not built. It can't tell a kept disk from an old one, or from one that missed its last write. |
| **Tag a section unless one of its members has run since it heard the old latches** | Chosen. |

No tag is in force until every member of its section has heard of it, and the deposit travels in the same message. So one member that has not restarted is a sound witness, and
nothing else is. A usual replacement tags only a section that has no other member.

A first start is told from a replacement by the neighbours. A feeder gets its automation setting only once all its controllers run, so a neighbour that had a setting before
it met the new latches was in service before them. Until that is settled the two don't hear each other's protocol, since hearing would latch the setting, and a restart would then
forget that the latches were new. A switch that is added to a running feeder looks like a replacement with no witness, and starts tagged.

A scripted test shows the gain. The `stores` swarm does not: both its lost tags in 1,000 seeds are old images.

## Stubs in the stores

We had called one lost tag impossible to save: an old image whose neighbours all lose their disks. But their drivers' stores survive that. Each store now has a stub of the deposits,
which says only that a member had a tag on the section, a hold or a mode. A controller that finds a stub with no deposit behind it reminds that member, and doesn't hear it until it has answered.
A member that has run since before the loss lacks nothing. Any other sets it all again, and its tag gains unknown holders, since an image may lack one.

| option | verdict |
| --- | --- |
| A watermark in the store for each neighbour | Not built. It would be exact, but needs a word on the port for each neighbour. |
| One bit for a section, and the controller that lost its disk hangs the tag | Not built. It saves no hold or mode, and misses one lost tag beside another. |
| A short digest of the holders | Not built. Two rolls would sometimes match, and a holder would be lost. |
| **Two bits for each of four places, and two for a mode** | Chosen. They fit in the [latched lines](latches-name-their-line.md), whose digest goes from 28 bits to 18. A changed boundary now passes unseen once in 262,144, if the note is lost too. |

The scripted tests keep a tag, a hold and a mode. The price is a needless tag or hold in 3 of 1,000 runs of `stores`. In one a lifted hold came back, in one a tag gained unknown holders,
and in one a tie took the hold of a member that shares its place. None of 4,900 runs of four other profiles failed for it. The checker was given no excuse for them.
The one lost tag that is left in those 1,000 is an old image of a lone breaker.

The reminder was first a field of its own, which added a byte to every signal. The runs above are of that form. The byte moved the timing of every run, and two tests then met false reasons that have nothing to do with stubs:
`a-hold-binds-a-side-that-it-never-fed`, and a passing shortfall in 1 of 40 network seeds of `a-handover-meets-an-old-excess`. The reminder now shares the byte of the deposit that is handed back. Neither of those was mended.

### Two gaps in the stubs

The simulator's old copies are all from time 0, so `keeper/tests/stubs.rs` runs two keepers in step. Both its cases failed before these rules.

| gap | rule | instead of |
| --- | --- | --- |
| A tag was done before a member's stub was saved. | A first tag is counted as a joining one is, and a member confirms the count only once its stub is latched. No message grows. | Keeping the signal from the protocol until then, which would delay word of the tag itself. |
| An earlier tag on a member's old disk accounted for the stub. | The member's watermark leaps with each tag that it keeps. A note that is behind by that much accounts for no tag. | A digest in the latched line, which would sometimes match. |

A member that is killed between its stub and its note looks like one that has lost its disk. If the depositor restarts too, its tag gains unknown holders.
A test on real processes met that by accident, in 6 of 16 runs before these rules and 2 of 12 after. It now waits for the note.

The first version touched the keeper at every poll, which makes the controller step again. No test noticed, but a storm took twice the CPU.

### What the `stores` swarm still breaks

We read the events of all 83 runs that broke an "always" promise, in 3,000 seeds from 4,500,000 on 4d988104.

| runs | cause |
| --- | --- |
| 80 | Versions. The store and the disk were both lost or old, and each neighbour was down, cut off or had just restarted. |
| 2 | A lone breaker's store was put back, while its slow disk had yet to write the note. No copy was left. Its tag could wait for the note, but a full disk would then leave every tag there unconfirmed. |
| 1 | An old image isolated a fault 31 ms before it heard again that its feeder only advises. This is a third kind, `an-old-image-moves-before-it-hears-its-mode`. |

### Needless holds

A stub can set a hold that nobody wants, and that is the commonest false "held open". We shrank six such runs, of which one was a tag.

| runs | cause | what would mend it |
| --- | --- | --- |
| 2 | The stub was another member's, which shares its place. | More places, and so a larger latched word. |
| 2 | The hold was released after the restart, and before the reminder came. | A release that this life has served could outrank the stub. It is not built. |
| 1 | The hold was released just before the restart. | A watermark in the store for each neighbour. |

## What can't be done

**An old image.** In one world a tag is hung, the computer is restored from an older image, and so are the section's other members. In the other nothing was hung,
and all of them restart with those same images. Every byte is the same, and Restore demands the close in the second. The promises assume that the driver keeps its latches,
and the guide forbids restoring them.

| option | verdict |
| --- | --- |
| The safer action: a switch with no neighbours tags its section at every start of its driver | Built, and not kept. Every ordinary reboot then blocks reclosing and closes until an operator lifts a tag that nobody hung, and `stores` failed in 20 of 500 runs in place of 12. Where a section has other members, it would have to be every restart of them all. |
| The store notes its own inode, and so knows a copy | Not built. It would catch files that are copied back, and no image of a disk. On a file system whose numbers change at each mount it would tag at every boot. |
| Keep a mark in the relay, which no image covers | Not built. The maps have no point that a driver may write for that, and a block on reclosing shows only that something was set. |

So here the product does not take the safer action. It rests on the rule that a store is never restored.

**A lone breaker.** One with a new store can't be told from a first start either, and a test shows the two acting alike. We thought that advise only was the safe side, but an operator's `close` then went
into the lost tag. A switch that shares no section with another now tags its section whenever its store is new.

**Versions.** In 27 of 1,000 `stores` seeds a new computer or an old image showed a lower version than its forerunner. In those that we read, it had no neighbours, or none that remembered it was heard before
it spoke. That start is the same as a first one.

| option | verdict |
| --- | --- |
| Start from the wall clock | [Built for a computer that shares records with nobody](bugs/swarm/a-lone-computers-versions-outrun-the-date.md). One whose clock is behind looks like a first one at that date. For any other it would lengthen every stamp on the radios. |
| Show "unknown" until a neighbour remembers | A new computer [waits until it has met one](bugs/swarm/a-new-computer-shows-an-old-version.md). It doesn't wait for one that remembers, since the first controllers of a fleet could then never acknowledge an `open`, which is what guards a crew. |
| Wait up to 3 s for the neighbours, and jump above any later word | Kept for a start that finds a watermark or a log. An old image whose neighbours are down looks like a plain restart among dead neighbours, which owes its position. That is all 4 falls in 1,500 seeds now. No close rests on a view. |
