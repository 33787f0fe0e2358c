# A reason says only what has a witness

## The problem

Release 0.7.0 had 28 known false reasons, more than any other family. They were nearly all the obstacle that the controllers had really met. For 37 such reasons that named a remedy, the remedy was played, and it ended 27.
In eight more another obstacle stood as well, one passed by itself, and one stayed. So what was false was the certainty, or a cause that had been guessed:

- "X is held open" was said of a hold that the interlock only could not rule out.
- "3 kW short" was a bound on losses, cold load that was assumed, or load that had been given up, told as a measurement.
- A doubt blamed "a failed fault sensor or a gap", whatever had caused it, and a jam listed four causes with "or".
- Any member whose report was lacking "does not answer", and a stalled census blamed member 0.
- "Is about to reclose" foretold, and "still working on it" was said when nothing was.

## The rule

A sentence has two parts. The first is what was seen. The second, for a presumed reason, is what the controllers can't rule out and what would end that (`crates/core/src/messages/presumption.rs`).

| reason | its witness |
| --- | --- |
| A silence | A link with no answer, at this switch or in a record. Otherwise the report is only "lacking". |
| A hold | Word that the outage came from it. Otherwise it is presumed, and that word travels with it in the records. |
| A shortfall | What the count took in. It is seen only if that was planned load alone. |
| A doubt, or a jam | The switch's own word of which sensor, restart, mode or move. |
| A dead time | The trip. |
| `busy` | None, so it says that no cause is known. |
| A tag that is handed on | The word of the switch that has it, which the client now fetches for `why` too. |

The section's bar and its route's obstacle are both told. That replaced the ranking in `choose_answer`, and the caveats.

**The checker stays strict.** It files a presumed reason that the trace doesn't bear out as broken, and marks it. Only the searches, which can play a run again, pardon one, and only if its remedy ends it (`crates/verify/src/remedy.rs`).
An order's presumed reason is replayed too, and then counts as late, since the order was owed all the same.
Such reasons are rare enough that every one is played, and not a sample.

## What was tried, and what failed

**Seen before presumed** was the first order for the two causes, since it needs no ranking. Two tests failed, rightly: a line that a hold binds must be refused as held, so that the dispatcher thinks of the crew first.
**The bar always first** failed one regression on 40 of 40 seeds. A silent controller is not what keeps a section dark if there is no path anyway. It also added three false reasons in 500 runs of `stores`: a presumed hold came first while the source was off or a fault stood, so its remedy could not be carried out.
So a little of the ranking stays. A lack of word gives way to `no_path`, and a presumed bar comes second to an obstacle that no order can lift.

**Any obstacle as the second cause** was false in one run of 1,000 behind drivers. The search gives the best route's obstacle, and the bar hides whatever is lighter on the routes that it bars.
So a tie of 50 kW was "also in the way" of a line whose own feeder was clear. Only what is graver than a hold, or the feeder's mode, is now told second.

**Telling the second cause as soon as it was steady** raised a second alarm for the same section. Now clients always see it, the record has it if it was there at the first alarm, and it is told again only to take it back.

**For a shortfall, "another reason follows" is too kind a test.** With no limits nothing is ever short, so any shortfall would pass. The replay instead requires the section to be live by the time of the refusal, which a jam or a hold would prevent.

**A denial doesn't say what tipped it.** To carry that from each ledger would lengthen every denial. The sentence lists all that the domain shows to be counted, which can include something that made no difference. It is then weaker than it might be, and still true.
On a grid with impedances every shortfall is therefore presumed.

**`busy` was to need a job or an ask in flight.** A switch can't see the jobs of a whole island, and one sentence that claims nothing is true in both cases.

**Silence is still corrected where it is worded**, in `reasons/silence.rs`, and not where it arises. Some twenty places make `Silent` from a member that was given up, and plans depend on them.
The first version called a controller silent only if a record showed that. A page test then caught a breaker overruling another controller's own link, since the record was still on its way. So the correction needs a witness too: word that the controller answers, or no record of it at all.

**`busy` for an order was a guess as well.** An order that had waited a second, and whose own cause named nobody, was put down to earlier orders. That now needs them to have left too little time.

## What it costs

It restores no load, and changes no decision to switch. Each notice has one byte more, and a record a few more while its switch is jammed or keeps room back. That shifts the timing of a run, and so its luck.

These are from `larkspur bench quick --rows faults,whole,reclosing,dead --seed 7100 --runs 2`, just before the rule and just after. Two storms are too few to tell a cost from chance: `whole` has about 74 faults, so one of them can be a point.

| storm | on time | p50 | datagrams |
| --- | --- | --- | --- |
| `faults` | 98.80% to 98.82% | 1.01 s to 0.99 s | 225,276 to 224,853 |
| `whole` | 99.05% to 97.77% | 2.49 s to 2.46 s | 819,612 to 830,734 |
| `reclosing` | 95.79% to 95.71% | 2.55 s to 2.47 s | 824,922 to 840,560 |
| `dead` | 87.31% to 87.60% | 1.00 s to 1.00 s | 308,254 to 305,518 |

Of 6,300 fresh runs (`all`, `switchgear`, `sensors`, `holds`, and `all` behind a relay, from seed 7,300,000), one gave a false answer, which 0.7.0 gives too. Twenty presumed reasons were pardoned by a replay.
That run and three from the usual seeds are in the known issues, under `swarm`.

## The false answers that were left

CI's 66,900 runs outside `islands` still had 51 with a false answer, by the judge of that time. Each was shrunk and read. Most came from five causes, and each of those got a rule.

| what was said | runs | the cause | the rule |
| --- | --- | --- | --- |
| "There is a fault at or beyond X, or there may be" | 14 | Any verdict that let no close in was told as a fault, and so was another member's suspect. | A fault is seen only once it is located. Anything less is presumed, and names `repaired`. |
| "The best supply is N kW short" | 5 | The best route was barred only by a doubt about a crew. A hold ranks as graver than a shortfall, so the search told of a worse route. | On one route the gravest thing stops it. Between routes, one that only a doubt bars is nearest to clear. |
| A hold, a tag or a spare supply, told as seen | 4 | The section's own word was only presumed, and an order or a tag took its sentence from elsewhere. | A reason is no surer than the section's own word. |
| A hold, a relay's tag or a silence that had passed or never mattered | 4 | A record said less than its switch knew, or the search took stale word for fresh. | A switch whose close is overdue still tells which sides are dark. A tie is in touch with both its sides. A relay's tag behind a silence is told as that silence. |
| A remedy that was refused | 3 | A lost store leaves a hold, a tag and a doubt at one switch, and the reason named only the hold. | The reason lists what must be done first (`reasons/prior.rs`), which also covers a pulled handle. |

Three more were the checker's error. It held that "dark until an operator closes X" was still true after an operator had closed X, and so objected to the `busy` that followed.

**A hold's age had one byte.** The driver tells how old a hold was when it first showed it. A trip that took 520 ms to tell was therefore dated 265 ms late, and a close that came 30 ms after it was refused as possibly older.
That was the `held_open` on 2 of 200 seeds which the second reading found. Six spare bits of the same word now hold the rest, so a driver that writes only the byte works as before.

**A close that gave way to a later `open`** was always put down to earlier orders. Now its time is simply up, and it answers as any late close does.

### The judge

The second reading found the replay laxer than the promise in three ways, and each is mended.

- **A control.** The run is also played with no remedy, and the remedy must end the reason sooner. The first version of this called two true reasons false. In one a silence hid the doubt in the control, and in the other an operator had just given the very order. Neither counts as ending unaided now.
- **A shortfall with no figure** gives more only to the supply that it names, and only of what it says is lacking.
- **A second cause** goes through the same judge as the first, which deleted the code that told the two apart.

CI's comparison had judged by `check`, which can't replay, so it counted every presumed reason as false. It now uses `check --remedies`.

**Following a refused remedy** was weighed for the lost stores: the replay would do whatever the refusal named, and try again. That is a kinder judge, and a dispatcher would learn of each step only by being refused. So the sentence lists the steps.
The first attempt named the tag in place of the hold, where the interlock marks it as standing for lost holds. It cured nothing, since the keeper's precaution is an ordinary tag to the interlock.

### Two more presumptions

**A hold that may be newer than a `close`** was told as seen, with a caveat. Where the controllers could not date a hold that was in fact older, that was false. It is now presumed, and its remedy is a new `close`. If that hold has ended, the answer names the switch that waits for an operator instead.
The replay keeps an old order's date for its next try, or the control would have ended the reason just by being new. Such a refusal still counts as late, so the hold's age has a test of its own, on 200 seeds.

**An open manual switch** looks like a failed sensor, to its own section and then to all the line beyond. The first attempt looked only at the tie's own section, and missed a tie three sections down. Now the records carry the doubt.
No scenario can close a manual switch, so the replay leaves it closed, and the reason must then never be given.

**Tried and taken out:** a `close` that a handle cuts short was answered `held_open` in place of `unreachable`. That is right if the contacts never met, and broke True answers where they had.

Nine kinds are left, each in one run, and each is a known issue. So CI can't yet refuse every false answer.

## A witness must be fresh, and a remedy must be able to work

Fresh runs of `islands`, `held-line` and `missed-spells` still gave a false reason for a dark section in 17 of 4,050, a third of them behind the ordinary relay. Each was shrunk and read, and so was each that a later build gave. They were of three kinds.

**The witness was not in hand.** Half of those in `islands` called a running controller out of step or silent. It was carrying load with both voltage sensors dead, so it could not report on an outage that was not there.

| what was said | the rule |
| --- | --- |
| A member is silent, though it answers | A record calls a member silent only for a link with no answer. Load with no voltage is the member's own word of a failed sensor. "Lacks a report" has no witness, so it only replaces `busy`. |
| A hold that had ended | Word that comes over a link 1.9 s late is told as that link. A hold that a member passes on is dropped if the held switch's own record denies it. |
| A source that was back | A switch whose relay has stalled says so in its record. |
| A silence that had ended | It stands only while some record shows it. |
| An ended cause, in new words | New steps are told only once they have lasted 0.9 s, since they often change just before the cause ends. |
| A hold, traced past a trip | With generation, the voltage that fell after a trip may have been an island's, so that hold is presumed. |

**The remedy could not work.** In seven of eight presumed holds that no order ended, the held switch had a failed voltage sensor, and could not close.
`reasons/prior.rs` now lists all that a remedy waits for: that sensor, every suspect that the close would join, and a silent controller that holds up a repair. If another switch could feed the line, it names that close too.
Where no order can go ahead nothing is promised: the sensors are the reason, and the sentence still warns of a crew. A silence that only withholds leave is presumed in the same way, and names the close.

**The wrong route was told.** A route that only a doubtful sensor bars may be clear, so it comes before another route's hold or shortfall. A suspect behind a hold is never isolated, so no record marked it, and now its account does.

With these rules, 4,050 fresh runs from seed 7,100,000 gave one false reason, which is a fall back to `busy`. That and a remedy which a later doubt stops are known issues, under `swarm`. The cost in datagrams has not been measured.

### What failed

- *A member's record says that it has lost touch*, as the sign of a slow link, cured one run of three. That record is as late as the rest. The link's own clock is the only witness.
- *One late signal* as that sign called a neighbour silent whenever a controller woke from a freeze. It now takes a silence before it, or a second late datagram.
- *Ranking every suspect before other routes*, as doubts are, was not built. Behind polled relays every fault is a suspect, so no dispatcher there would hear of a short backup. The checker was mended instead: while a suspect stands on the one clear path, what stops the others is a reason. The suspect is still judged by its remedy, and Restore still breaks.
- *Letting the checker accept a dead breaker's silence wherever generation held the line up* was built and taken out. The next search found the same false silence with no generation, after a close in the dark. Naming the close cures both.

## A doubt is told only where it is what stands in the way

CI refused a real-process storm for a2 in `two-faults-on-one-feeder`: no path, "also in the way" a doubt about a2 itself. The first guess was real timing, and it was wrong. The simulator said the same in 200 of 200 runs, and there a replay pardoned it.
So the sentence kept the promise, but no trace alone could show that. The same second cause was false in seed 4426 of `all`, where a silence kept the repair from counting.

| what was said | the rule | shown by |
| --- | --- | --- |
| A presumed bar, second to no path or to a silence | It is not told until that obstacle has gone. The cost is that a crew may learn of a patrol one step later. | The hard case, and 4426 |
| A suspect behind a hold, in place of a nearer doubt or a silence, or hidden by another route's hold | It ranks as any other doubt. | `all` 15173, `holds` 4359 |
| A suspect, second to a presumed hold | The hold's own steps list it, so it is not told twice. | `all` 5019 |
| `busy`, between two bursts of a poor link | A silence that has come back in this outage is kept for 10 s, and not 3.5 s. | `all` 19472 and 7952, `holds` 3956, `solar` 183 |
| Failed sensors, where a hold stood on a sound way home | That hold is in the way whoever darkened the line, so it is named. | A known issue |
| A traced hold, set after a close in the dark had rejoined its line | It is presumed. The load beyond still stays dark, which is a known issue. | A known issue |
| An overdue move that had landed, and `busy` for ever beside it | A bar at a closed switch names a close that could feed the island. | A known issue |

In four of the five falls back to `busy`, the named link had lost five datagrams running within the last 2 s, so the checker was right. In the fifth (`all` 5341) it had lost none for 4 s. The checker had taken a harsh network as proof that any silence was still true, and now it asks about the named controller.
The 10 s is a guess that cured those four. A link that has really mended is called silent for 6.5 s longer, if its section stays dark that long with no other cause.

**The replay and the news.** A handle that was pulled 113 ms before a presumed reason spoiled its remedy, or ended it as soon without one. Adding such a handle to runs that passed made 8 of 102 fail.
Any reason may be 2 s behind the news. So a section's reason that fails its replay is tried once more without the events of those 2 s, and with a lost source staying off. The very same sentence must be said in that run. That ended seven of the eight, and the other was another route's hold that hid a suspect.

With no replay, `check` found no other false reason in 1,475 runs of the hard cases with their events shifted by up to 12 ms, nor in 8 runs of each of CI's three smaller storms.
