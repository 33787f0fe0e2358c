# Why a section is dark

## The problem

Every refusal is judged when it is given, and again whenever things change. The first explainer of the new
controller reused the planner's picture of the grid and spoke 700 ms into an outage. It failed Refuse in 153 of 3,000 swarm runs:

| cause | runs |
| --- | --- |
| A shortfall that counted closes which were only planned, or a figure without the losses | about 50 |
| `unreachable` for a silence that was on no route, or for what was really a setting or a jam | about 55 |
| `no_path`, a tag or a jam, from a view that was still moving or for a route that led nowhere | about 25 |
| Word from another island that had lost its meaning or its id, and `busy` that stood | about 20 |

## The rules that removed them

**Search routes, not plans.** `plan/routes.rs` goes from the section back to every supply over real positions, with the phases
carried, and through faults too. Each route is stopped by its gravest obstacle, and the least stopped route gives the reason. So
nothing is blamed unless lifting it would matter, and the fault that `no_path` names is one whose repair would make a path.

**A view is fresh up to the first silence.** Records travel along the route itself. If no controller on it is silent, what it shows
is true. If one is, that is a true reason. A fault beyond a silence may have been repaired, so it is told as `unreachable`.

**Answer at once, and put on record late.** `why_dark` gives the present answer from 400 ms. A refusal enters the trace once the
same answer, figure included, has stood for 2.8 s, which is what it takes to give up a member that was already dead, and it is searched afresh just before. With no steady answer by 5.2 s the section is
`busy`, and then 600 ms will do. Every member keeps its own answer, so nothing waits for a holder that has died.

**Ties speak for what lies beyond them**, by the same search, leaving out the sections of those who ask. The word counts ties and is
dropped after four, so a ring of feeders can't keep it alive. It carries the id of its place, cut short past 40 bytes, because a record
has a fixed size. It is written only 1.2 s into an outage, when most are over.

**A figure is given only where it is known.** Where voltage is short too, more room would not bring the section back, so the reason
is `low_voltage`. Where the view still feeds a section that reads dark, it can't tell what load stayed on, and gives no figure.
Room that another open switch has only booked is no shortfall, even where a margin for losses could explain it.

| version | runs that fail Refuse |
| --- | --- |
| The planner's picture, told at 700 ms | 153 of 3,000 |
| The route search, told after 1.2 s | 23 of 3,000 |
| With phases, voltage and stale marks, told after 2 s | 17 of 8,000 |
| With the rule for faults beyond a silence | 5 of 12,000 |
| With switches' own readings, and told after 2.8 s | 2 of 16,000 |

The controller and the checker were being mended in the same hour, so not all of each step is the explainer's.

## What was tried and dropped

| option | why not |
| --- | --- |
| A tie reports the losses on its far side, so that a figure can cross domains | Where the supply sags the figure was still low: 714 kW for 716, and 134 for 174 behind a closed tie. With impedances, such a refusal now has no figure. |
| Believe a silent member's fault mark unless another member saw that fault end | With a dead tie between, nobody on this side can see it end. |
| Blame a silent controller for room that is offered to nobody | It may have closed, and then the load is real. The reason is `no_capacity`, and the sentence names the controller. |
| Call a member that is stuck jammed | It may only be unsure which way it feeds. |

## Wrong guesses

- **That a need is always an upper bound on losses.** It is one only above the voltage floor, and load in its normal place trades
  losses for voltage, which hid the sag. Figures came out 2 to 80 kW low.
- **That a jam is a steady state.** It lapses at each retry, so it was never steady enough to tell. A cause now outlasts a gap of 700 ms.
- **That a better protocol could always choose between `no_path` and `unreachable`.** Behind a dead tie the controllers see the
  same whether or not the far section is faulted. The checker now takes `unreachable` there.

## When to say `busy`

The word is good for only 5 s, so it now comes at 5.2 s and not 4.4 s. The audit found `held_open` standing 4.3 s after a release, so
a hold that has passed is taken back after 1.4 s (any other reason after 4.4 s, which leaves slow feeders more time). That made `busy` commoner, and a cause that had stood for only 600 ms then
replaced it falsely (seed 9034). It must now outlast one late datagram.

Three tries at the islands that stay `busy` for over 5 s, on deep feeders under constant switching, all failed:

| try | result |
| --- | --- |
| Repeat the last cause seen | False reasons |
| Any closed switch breaks away once its supply has been dark for 3, 4 or 5 s | 27, 3 and 5 broken cases in three storms of 600 controllers, against 2. Not committed: it was one line |
| A plan's ask is answered before it asks for more (bbb09f9) | Mends a real cause: a new ask met the old one's booking, and got 58 kW of 313. On three seeds of the hard cases' storm, 12 broken cases against 8, and 3 against 0 in the audit's. Reverted |

The seeded storms in the long checks sit close to these deadlines. One that passes shows little about its neighbours: most other
seeds of the hard cases' storm break Restore, Refuse or Operator on that feeder. The common cause is that each operator's close in a
dark island takes its one free key and ends the plan, which then starts again from the far end.

## After `busy`

On a meshed grid some route through dark feeders nearly always looks clear, and it hid every true cause. In the storm on
`case136ma`, hidden faults trip each backup in turn for six seconds after the last event.

Once a section has been called busy, a route counts as clear only if its supply has offered the room, or lies wholly in the view.
Otherwise the next best route gives the reason, if that is a shortfall, a hold or a jam. It is told 900 ms after `busy`, or after an
offer that stood for 700 ms, and with no figure unless that has stood. Another member's `busy` takes back what this one had said.

| version | seeds of that storm: late | false | elsewhere |
| --- | --- | --- | --- |
| Before | 9 of 30 | 1 | |
| A tie's word carries its spare watts | 13 of 24 fail | | A quarter more radio bytes. Dropped |
| Next best cause of any kind, over any clear route | 1 of 30 | 4 | `unreachable` and `no_path` need the whole view. Dropped |
| Next best cause at once, wherever no room is offered | 4 of 140 | 5 | False reasons in `all` rose from 24 in 145,000 to 83 in 160,000 |
| Only after 900 ms of unbroken cause | 8 of 60 | 0 | |
| Held back only while an offer stands, with asks cut down (below) | 3 of 96 | 0 | False where a clear route in the view awaited its offer |
| A supply that is wholly in view is never doubted | 2 of 72 | 0 | Of 87 Refuse failures from the 160,000, 15 remain |

A low offer that the view contradicts was also told as a shortfall, and was mostly a rival's booking: dropped. For the same reason,
beside a source with a `capacity_kw` a shortfall must stand for the 900 ms. Told at once, it was false in 5 of 8 suspect storms.

Two stalls lay behind it:

- **An ask took one round trip for every hop.** When what it must carry grew after it had set out, each holder learned that from its
  own grant, and asked the source again. On `case533mt_hi` 11 kW waited for 6 s. A holder now renews an outgrown ask at once. That
  storm went from failing on 5 seeds of 5 to none of 10.
- **Oversized asks spoiled those behind them.** Plans that count on a coming supply ask for whole islands, 10 MW in all on a 2.5 MW
  feeder. Each ask is relayed with the voltage for all before it, so each was denied in turn. With impedances, every holder now cuts
  a plan's ask down to the room that it has heard of: 2 seeds of 140 failed against 8.

On `mv_oberrhein` an ask takes 2.9 s over 48 hops and back, just as long as a tie waited for any backup. It gave up 14 ms before its
grant came, on 2 network seeds of 13. The wait is now at least one and a half round trips to the breaker.

## Smaller causes

| cause | rule |
| --- | --- |
| A fault located late, and repaired long before, restarted the 6 s | Only a verdict that has stood stops the clock |
| A figure from a supply outside the view was only a lower bound | No figure there without an offer, nor from an offer where there are losses |
| A silence was blamed on a route to a source that is off | A breaker in touch that reads it dark outranks the silence |
| `automation on` was stuck behind a silent controller | If a switch above has it on, the silence is the reason |
| Room is kept back for 2 s after load has fallen, and a close meanwhile made that 15 s | It is no shortfall once the flow has fallen, and the fall is remembered |
| `why` gave a shortfall at once, where a refusal waits for it to stand. Room kept for spurs that were open for a moment made it false in 3 of 29 runs of the audit, even after a wait of 0.9 s | `why` waits the same 2.8 s |
| A section with no load was offered no room, and stayed `busy` | No room is too little |

## Reasons in storms

The audit's simulated storm broke Refuse in 18 of 48 runs (seeds 1 to 24, with and without reclosing), and mostly not through `busy`.

| cause | rule |
| --- | --- |
| A reason that had passed stood for 4.4 s, or 1.4 s if it was a hold | Any reason is replaced 1.1 s after it passes |
| A figure was told after 900 ms, before load above the plan had shown | A figure goes on record only after 2.8 s |
| What an open tie had asked for counted as load | Only closed ties count, for sections and for orders |
| `busy` was said though a hold or a silence had stopped the section until a moment before | A cause that one record shows is believed after 300 ms, and for 500 ms after it passes |
| `busy` came at 5.2 s, and ignored the ride-through | It comes at 5.6 s, counted from the end of the ride-through. The outage's origin says that a source was lost |
| Any offer, even of nothing, kept a route clear after `busy` | The offer must cover the route's load |
| One member said `busy` over another's fresh cause | A member's new word restarts the others' wait |

Taking reasons back promptly makes `busy` commoner, and it could then run out before a frozen neighbour was noticed. So a section
that has been busy for 2.8 s watches its neighbours closely.

Refuse then broke in 6 of those 48 runs, on which the rules were tuned. The checker found a false reason in 2 of them, against none
before. These were tried on the way. Any change to what is told shifts every later
datagram, so counts that differ by two or three say little.

| try | of 96 runs: `busy` too long | false by the checker |
| --- | --- | --- |
| After `busy`, a shortfall must stand for 900 ms with one figure | 16 | 3 |
| The next best cause at once, 3 s after `busy` | 5 | 8 |
| The same after 3.7 s, once it has stood for 300 ms | 8 | 4 |
| The next best cause 900 ms after the last offer, even beside a limited source | 6 | 7 |

Believing any cause at once from 900 ms after `busy` gave 2 false reasons in 20,000 swarm runs, in ordinary restorations. It now
waits until there has been no cause for 4 s, and so does the next best cause (seed 7770). A silence is never believed at once: a few lost datagrams made one (seed 7195).

Of 14 false reasons in 100,000 runs of `holds`, at least 6 were restorations stuck behind a worst case booked for a dead controller.

## What is left

Where restoration is stuck or slow although a route is clear, there is no true reason to give, and `busy` stands. A voltage sensor
that fails unreported can still lead to a false reason. So can a view that lags under bursts of loss, a tie's word from behind a
silence, and a denial for voltage that outlasts the larger ask which earned it. An offer from another domain doesn't say how much of
what it lacks is only booked, so a refusal that is due can give a shortfall which the flow doesn't show.
