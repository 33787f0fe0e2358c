# What a hold covers

## The problem

A million seeds broke Holds 27 times and Operator 73 times. At that rate a run of ten minutes shows five failures, so we
made a denser swarm for the purpose: the `operators` profile with opens and handles at two to four times their weight, at least one aimed
event in every seed, and some holds left standing while the rest is put right. Its first 180,000 seeds broke Holds 26 times and
Operator 36 times. Shrunk, the Holds failures were of four kinds.

| kind | example | share |
| --- | --- | --- |
| A part was cut loose before the word reached it | A handle is pulled while fault current flows. The isolator opens at once and a tie closes. Or a switch below was travelling already. | half |
| A restart forgot that the word had come | The isolator is killed, and its island is fed 10 s later, after the repair. | a quarter |
| A handle was pulled on an open switch while an operator's close of another was travelling | No protocol can call that close back. | a fifth |
| The word stopped at a section that had been fed again | | one |

The one failure in a 12,000-controller storm (seed 114873003) was of the first kind: the held switch landed 45 ms before a
tie below it, which was already opening.

The old rule was "a closed switch passes the word on", with three patches: `last_fed`, `unproven` and `hold_came_from`. Letting every
open switch pass it had been tried, and kept islands dark that were owed.

## The mechanism

The promise is about the past: which sections lost their voltage *through* the held switch. Positions say only what is
joined now. So each switch records the last outage that came through it, as its voltage counts on both sides, and tells that
cell's members the cause. If its two cells went dark together, it repeats the cause that it hears above for that same count.

| old question | answer from the record |
| --- | --- |
| Which side does a hold name? | The one whose present outage is this switch's. |
| Does an open switch pass the word? | If it carried the outage, and the hold caused that outage or was heard of before the switch opened. |
| Has a close in the dark joined a held island? | If its two cells' outages are not one. |

Three things make it tight.

- **No news is not good news.** The cause starts as unknown, and an open switch bars its cell until it is known. Without this a part can
  always outrun the word, since a recloser opens in 60 ms and a datagram can be 800 ms late.
- **The neighbours remember.** The counts outlast the controller, so a record validates itself and can be kept anywhere. The members of
  both cells hand it back after a restart. The switchgear port is unchanged.
- **The view ends a hold whose teller is dead.** The record of the held switch comes by any road. It can only end a hold
  that no running controller vouches for.

## The trade-off: who may say "no hold"

Strictly, only the device at the top of an outage knows its cause, and it may be 30 hops above the fault. But a switch that saw fault current
last 80 ms knows that protection ended it. Twelve storms of faults only on 12,000 controllers, seeds 700 to 711, 451 faults:

| design | on time | restore p50 | p99 | radio bytes |
| --- | --- | --- | --- | --- |
| The old rule (f81ac10's parent) | 98.76% | 996 ms | 3,907 ms | 3,011 |
| 80 ms of current is proof of a trip (f81ac10) | 98.76% | 1,002 ms | 4,017 ms | 3,025 |
| Always wait for word from the top (f81ac10 with `TRIPS_AFTER` out of reach) | 98.76% | 1,028 ms | 4,253 ms | 3,089 |

We expected waiting to cost far more; most of it hides behind the isolator's 400 ms. We kept the shortcut for the p99, which is the second
goal. The p99 rests on five faults, so the first two rows may not differ. A controller that measures less than 80 ms only waits
longer. The shortcut is wrong if a hold ends a current that two overlapping faults kept up for 80 ms, and then the word must win a race as before.

## Wrong guesses

| guess | what showed it | now |
| --- | --- | --- |
| A restarted switch with its own tag set was the top of its outage. | Four Holds failures in 60,000 dense seeds: a hold above had come first. | With no record, it takes both to be true. |
| So guessing "together" is harmless. | Sections beside an old fault were refused as held. | A flag that has cleared on one side only shows that they were not together. The other cell's members keep a copy too. |
| Those flags always show that. | A switch beyond a second fault keeps an old flag while live. One Holds failure. | Only an open switch goes by them. |
| "It was held before it opened" needs no name. | The switch's own hold let a later one above it through. That was over a third of all Restore failures in the dense swarm. | It must be the same hold. |
| The model's looser rule was harmless. | Made strict, it found an `open` that was lost when its switch opened by itself and then restarted. | The tag is set first, with no side. |
| A restarted switch need only listen for reminders until every member has spoken or been given up. | A tie restarted twice while its neighbour was paused, and forgot the hold that had darkened its far side. | It takes up a reminder whenever a dark cell has no outage of its own (8d440f3). |

## Orders

| failure | cause | now |
| --- | --- | --- |
| A safe close was refused | The repair, or the freed capacity, was one datagram away. | A blocked close is tried once more after 1 s. Keeping its ask alive meanwhile kept the island's key from the planner, and a stale denial was never retried. A shortfall that keeps changing [gets more tries](allowances.md#denials). |
| An order was late or refused | The one ahead of it used up its time. | The first in the queue gives way when any behind it is due. |
| `normalize` was late | Wave, key and ask crossed the feeder one after another: 4.7 s on 29 switches. | The ask and the call for the key set out as the wave passes. Where a tie within the feeder still holds the capacity, the ask is denied, and is made again at once. |
| `normalize` stalled behind a switch that was still open | The switch below gave its dark supply only 2 s, and a denial that was already on its way cost a round trip. | A supply that is dark for no known cause gets 3 s, and the switch asks afresh when it gets the key (c62b97b). |
| `normalize` was never answered | A hold on another feeder kept the section dark, and the breaker's view showed nothing wrong. | The normal switch says so. |

The checker was wrong by the letter in a few cases, each argued in its commit. One was the four closes "onto a fault": a section
that was repaired while live stayed located, though one that came live a millisecond after its repair did not. That diagnosis is from
the earlier trace and one written for it; the dense swarm never drew the case.

## Guesses after restarts

Most of the Restore failures behind holds came from a restarted switch's guess at which side it had fed. We drew a second dense
swarm: opens, handles and mass kills in every seed, at three to six times their weight, with releases often left out.

| 40,000 dense seeds from 11400000 | failed | first broken: Holds | Restore | other |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 37 | 3 | 31 | 3 |
| With the rules below | 22 | 3 | 17 | 2 |

Many of those left have nothing to do with holds. The dense swarm showed that the release breaks Holds about once in 15,000 such seeds.

| cause | now |
| --- | --- |
| A guess was never taken back. | It gives way to a member that is certain, and to the switch's own fault flags. Flags and a handle's side make it certain. |
| A guess about one side was read as an earlier life's, and led to a guess about the other. | Both sides are judged before either is stored. |
| A hold placed in the dark named its side, and after restarts that read as a hold that had darkened it. It bound too much, and it cut the link to a hold above, whose sections were fed once the lower one was released. | The normal side goes unnamed if it was dark already. A turned switch still names its side. |
| A tag set ahead of the move was put right by the order, which a restart loses. | The open switch puts it right, order or no order. |
| A teller that had restarted said "no hold", and was believed. | Only a certain member, or the held switch's record, ends a hold that darkened the cell. |
| Guesses formed a ring, and word of a released hold ran round it for 255 hops. | It stops once it has made more hops than the domain has cells and the view shows the release. |
| A hold placed in the dark passed a switch that was already opening. | It passes closed switches only. |
| A tag waited behind a stalled tag until its own time was gone. | It is hung while the first one waits. |

| option | why not |
| --- | --- |
| A hold placed in the dark covers no section. | The checker would allow it, but a crew expects that section to stay dark. |
| Never name a side in the dark. | A turned switch would hold the wrong side after it and its neighbours restart. |
| A closed switch whose one side is ruled out is certain of the other. | A tie that closed in the dark fed neither, and would overrule the true feeder's word of a hold. |
| Let a hold lapse when its teller is dead. | That is a close on a timeout. With no other road, a release can't be told from no release. |

| wrong guess | what showed it |
| --- | --- |
| A guess that is ruled out can forget its other cell. | `tie-restarts-twice-behind-a-hold` broke Holds: that link is how the next life knows to guess both sides. |
| Any switch with its handle down may own an outage that nobody else does. | Ties then passed a hold to the next feeder: 24 Restore failures in place of 17. Only a turned switch does. |
| A tag with no side is free of doubt. | It also stands for a side that has been live since. After restarts all round, an `open` can now hold that side, as a handle already could (seed 11253318). |

That dense swarm became `--profile holds`, and it found three more causes.

| failure | cause | now |
| --- | --- | --- |
| Holds, in all four shrunk cases that the rules above left | A switch that had guessed both sides wrote a copy over its record of the side that was live again. That record was the only link to the sections beyond. | It keeps the record (a0b6601). |
| Holds | A guess had learned of the hold, and dropped it when the cell above had another outage and told of that one. | It stands until the view shows the release (abfc893). |
| Restore, five of 33 in 200,000 seeds | Our own rule above distrusted the flags of any switch that had started closed, which is nearly all of them. A recloser that read its trip and a hold above together took the hold for the cause. | Only a switch that is still recalling distrusts them (6775656). |

A review found what the unnamed side costs. An operator opens a switch and feeds its far side through a tie; that side goes dark
again while the switch and its neighbours restart; and the tag, whose side the switchgear has forgotten, now holds it. 0.2.0 restored
it. We kept the rule, because naming the side is what broke Holds, and this errs towards dark until a `release`.

## After permits

1.3 million seeds of 0.4.0 broke Holds four times, each for another reason.

| seed | cause | now |
| --- | --- | --- |
| `holds` 50268320 | An `open` waited behind a stalled tag. The switch opened to isolate, and was killed before the order's turn. | The hold is latched as soon as the order is read, unless a `close` or `release` is ahead of it. |
| `all` 50875912 | A hold was placed in the dark after the key had gone to a tie. The link to the tie was cut, and it closed 4 s later on its old ledger. | The switch that has turned to feed the section opens. |
| `holds` 50003595 | Bursts of loss made a held switch look dead, and a witness gave a permit round it. | [A witness waits](detours.md#permits). |
| `all` 50376876 | The checker took the controller's own opening for an `open` that came in the same microsecond, 5 µs before a kill. | It no longer does. |

For the second, the tie could instead have refused to close while anyone on the key's path was silent. That needs two more words in every
notice, and loses the island whenever a switch that has turned dies. Opening costs one operation, at the place where a new plan would cut anyway.
It is not made if the hold was known before the turn, since then the block went with the key, and an operator may mean to feed the section.

One is left, from 12,000 seeds dense in dips and trips. A frozen controller reads a `close` and a panel trip together, and can't tell which came first.
If it refused, it would also refuse a close that rightly follows a trip at once.

## What was left in 0.3.0

[The manual](../docs/developers/testing.md#results) has the rates.

- A switch keeps one outage for each side. If two or more sections in a row behind a hold are fed again and go dark again, as under a close
  onto a hidden fault, word of the hold no longer crosses them. A second outage for each side would need a new field on the wire, and only moves the limit.
- If a switch and every member of both its cells restart together, it guesses, and errs towards dark. This is the commonest failure
  of the `holds` profile. An outage is named by the switchgear's counts, so one read from any old disk would be safe to believe. We have not
  built that: it needs a new record in the log, and does nothing where the disks are lost.
