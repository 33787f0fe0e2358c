# An answer says what the order was seen to change

## The problem

Release 0.7.0 had ten known wrong moves or false answers about orders, and a year of a utility's work showed three more. They had two causes.

**Each kind of order had its own ending.** `Pending::answer` chose a last sentence by the kind of order, and two other places added more. So a `close` that had opened another switch was "refused", which the manual defines as
"nothing has changed". A `normalize` that blinked a feeder and put it back was refused too. One ending foretold: "the others follow once they hear", just before the feeder went off again.

**An order could end more than it was meant to.** `automation on --all` ended an `off` that somebody else had given. A second `tag` in one name replaced the first permit's reference, and one lift ended both.
The repeat of a `tag` that had been lifted hung it again.

## The rule

One function, in `crates/core/src/orders/answer.rs`, lists what the order was seen to change: a latch, a command that has not come to rest, a cut that it asked for, or a version in the view that has moved.
An order that is not done is refused if that list is empty. Otherwise its outcome is unknown, and the answer gives the list. The cause keeps its own `reason`, unless a latch awaits others' word.

"Done" needs the effect read back, which changed three things:

| order | what it took for done | now |
| --- | --- | --- |
| `close`, just after an earlier close had tripped | The switch stood open beside a fault with no trip on record, so the controller must have opened it. A dead voltage sensor hides a trip in just that way. | The controller must be seen to open it. |
| `approve` | Every switch had heard it. | A switch whose close is advised, and that could not tell this outage from the next, refuses. |
| The repeat of an `untag` that nobody remembers | It was refused if the holder had no tag. | Its outcome is unknown. |

## Options that were weighed

**Whose `off` is it?** The breaker's latch has one new value, "off with the fleet", and only that is ended by `on --all`. The other way round, with a new value for a feeder's own `off`, would have left 0.7.0's stores resumable after an upgrade.
But every copy of the setting that a neighbour keeps is plain "off", so a lost store would then have turned a feeder's own `off` into one that the next `on --all` ends. A doubt must fall on the side that lasts longer.
The value is in effect a holder named "the fleet", so named holders can take its place.

**Two permits in one name** could have been two tags, with `untag --ref`. That changes the stored roll and every client. Refusing the second needs neither, and an unnamed holder's second permit was refused already.

At first a tag with no reference matched any other, so that a second order could add one. A tester hung two permits that way, and lifted both at once. Two tags are now the same only if their references are equal.

**The repeat of a protection that has been lifted** fetched its first answer, "done". The client could have read the tags back, but each client would need that, and a member that was only told of the order has no tag to show.
The controller already remembers its orders in turn. So if a later one that was not refused would end this one, the repeat's outcome is unknown.

**A repeat that is older than the controller's memory** used to set its protection, since a crew might be waiting. But no crew was told "done" by it, and its giver is at the keyboard reading the answer. It now moves nothing.
The first attempt changed only the controller, and the test still failed: `ask` gave each repeated `open` and `tag` a fresh date. Now it keeps the date, and the controller dates the protection itself from the arrival, so that no order asked in between ends it.

**For a `normalize`, positions or versions?** Comparing positions misses a tie that opened and closed again, whose customers did blink. Versions show that. They also move at a restart, which errs towards "unknown".

**An order that moves only its own switch** would delete the cut of a dark ring. It was tried before, and refused closes that Operator promises in nine regressions and 6 of 1,500 runs, so it stays out. The cut is now told, and can still leave load dark.
At first the answer named the switch that held the key when the cut was first asked for. A shift in timing showed that this can be one that is open already, so it now follows the key.

## An order that outlived its answer

A search then found a `normalize` whose ties moved 4 s after its answer, over congested radios. Each tie had heard that the order was over, but took its neighbours' older records for a call to go home.
An aimed story made it worse: one tie was frozen while it waited, and its record sent another home at an `untag`, 17 s after the refusal.
A record now recalls a tie only if its controller answers, and only if the order can have come from a feeder that the tie is not on. A tie of another feeder can still act on a call for up to 4 s after it ends, since a swap needs that.

## A refusal names what stopped the order

Ten rows of the gate were left, and 9,000 runs of `held-line`, `holds` and `operators` gave nine false answers. All but two, which are an unproved store's, came to three rules.

**Nothing is concluded from a reading that may be half of an event.** A relay shows voltage, load, position and handle each with its own lag.

| what was concluded | what had happened | now |
| --- | --- | --- |
| The hold darkened nothing, so a `release` only lifts it | The last voltage sensor died as the switch travelled, and the load went before the position showed. Or both sensors were dead, and the polls missed a spell of 9 or 197 ms. | Behind a driver the watch must be 250 ms old or have its answer when the opening is read, with a sensor that is not known to be dead. |
| The switch is jammed | The relay turned the close down for a handle that it had yet to show. | That answer waits 250 ms. |
| The close may have landed, so the reason is `unreachable` | A driver counts every opening, and it had counted none. | Only a controller with no such count is in that doubt. |

The first could have been mended in `release` alone. But the same mark lets the controllers feed the line beyond the hold, so it was mended in the watch. The cost is that a hold which comes within 250 ms of an outage may count as having caused it.
Counting those 250 ms up to the command left a `release` in doubt on 22 of 40 seeds of one regression. Counting them up to the reading left 7 of 31, and so an answer counts too.
A member's word that its voltage fell too was the earlier proof. It fails where several sensors die at once.

That was not enough. In one of about 6,000 runs of `islands` behind the ordinary relay, both sensors died unreported in an island, and the source came back 67 ms before the contacts parted. A tie then fed the line behind that hold.
Nothing at the switch shows such a spell. So the hold now bars its whole line until a question that was asked after the opening finds the supply still off, or the sensor on that side shows voltage.
On 1,000 runs of `held-line` behind that relay, 40 runs missed some promise before it and 36 after. Of 400 stories that were aimed at it, 160 broke Holds before and 68 after. In all of those the sensor came back to life, so one that has missed voltage for 250 ms now proves nothing. That left none, and 76 with an order left in doubt or late, against 48.
A spell that no switch's sensor sees, and whose supply goes again before that question, would still pass.
That was played later. The breaker's sensor on its bus always sees the spell, and none of 450 stories broke Holds while nobody had leave in hand. [A switch below that has leave in hand keeps it](../known-issues/interlock/a-hold-in-a-spell-that-the-line-below-missed-is-lost/about.txt), though.

**A refusal names the bar that the check of dates stopped at.** It had named the one with the latest date, and delay can give that to any bar. One that followed the outage now comes before one that caused it, and a switch's own hold before its doubt.
A bar with no name, or with the closer's own, had left the close waiting 8.5 s for "no known cause". It is now told as line that may have been darkened since the order. A `transfer` looks for a held switch between its two.

**Word from further off is presumed, or is given time.** A handle locks each side that its switch *may* have fed, so another switch's handle is told as presumed. Where the doubt is the order's age, the remedy is the same order given anew.
A tag or a handle that is only heard of is refused after 2 s, and not 1 s. If a controller on the way to it is silent, that is named, since a frozen one had kept a lifted tag standing in the view.
A close whose time runs out forgets a cause that has been lifted, and names a blind switch on its way before it says that no cause is known. A `normalize` names its own switch's shortfall, and not the best backup's.

The checker was wrong in five places, each mended with a test in both directions. A handle does stop a close from an island. A hold between a transfer's two switches does stop it. Line that a crew has cut off since the order must stay dark.
And a switch whose own sensor is dead may be in doubt of live line. A `release` that closes needs time for its travel.

## The last rows

| the false answer | what it was | now |
| --- | --- | --- |
| An `automation on` that crossed one switch's stop was `unreachable` | Any answer about an unconfirmed latch took that reason | It names the stop. The order is still not done, and the checker counts that as a missed deadline |
| A `release` in the dark ran out with "no cause is known" | The interlock would not join a section that no report had cleared, and nobody asked it why | A close that has its key and runs out of time gives the interlock's own hindrance |
| A `close` lacked "a report" from a member that answered | It had its key, and was only waiting 2 s for generation to fall | It goes on waiting. Excusing only that wait moved the same refusal to the instant after it |
| A move that had ended was "overdue" | A neighbour handed it back to a store that could not be proved | A move that is found overdue at a start is presumed. Presuming every overdue move was not built, since its remedy would pardon false ones too |
| A refused `close` "was carried out" | The checker gave a `release` no move, and counted its close for a later order | An `open` behind a `release` waits for that close |
| A `normalize` named a hold that "was not in its way" | The load could not go home, and the hold was on its other backup | The checker knows that ground |

The last had shown once, on real processes. Stories of transfers, holds and returns on three feeders showed it in 8 of 500 runs, and in all eight a `release` of the named switch let the `normalize` finish.
Four more runs were faulted because the checker overlooked a way home that lay dark behind a hold.

## What did not show

An opening for a fault was thought to race with the refusal of a `normalize`. Twenty faults, 60 ms apart across the refusal, made no answer false. The attempt is kept as a test.
