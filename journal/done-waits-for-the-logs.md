# "Done" waits for every log

**The problem.** The brief says that a switch operation is logged before it is acknowledged. 0.8.0 held an answer back only for the log of the controller that took the order, and only for four kinds of order. A `release` and a `normalize` were done with their closes on no disk. The swarms had slow and full disks and passed, because the checker compared `ack` with `synced` and never looked at `served`.

**The rule.** Waiting is the default, and only the log can end it.

| whose move | what stands for the sync |
| --- | --- |
| The controller's own | `Own::owes_move` is set by the contacts, and cleared only when the sync's token comes back. Every answer waits for it, except those of `Order::only_latches`. So a new kind of order waits unless somebody writes that it needn't. |
| A switch that a wave reaches | It replies only once its own log has its moves. Only the waves of automation and approval are let off. |
| A switch that a tie's handover moves on another feeder | The tie keeps the plan's cuts and closes, and waits for a record of each with a newer version. Only a log gives a version. |
| A tie that goes home to make room | It keeps `AWAITS_RETURN` in its record until it has its own receipts, and the ordered tie waits for that to go. |
| The cut that avoids a dark ring | `Effect::Asks` tells the desk, which waits for the view to show that switch open. |
| A transfer's other switch | It was already judged by its record. Its unknown outcome now names the disk. |

An `approve` acknowledges no move: it is answered first, as the manual says. A `bypass` and a repair report move nothing.

**Options that lost.** These were reasoned through, and not built.

| option | why not |
| --- | --- |
| Add `Release` to the list | That is how the bug came about. |
| Wait only if the move's motive names the order | A close is also met by a move that was already under way, and a tie's opening has no order's id. |
| Make every answer wait for a complete log | A tag or a stop would wait for the trip beside it. A switch that restarts on a full disk would fail each `normalize`, though it has never moved. So the wait is for a move, and not for the log's first entry. |
| Let the breaker look for `unlogged` in its view | A record says that only 400 ms into a stall, and never if the power goes. Silence proves nothing. |
| Keep a finished `close` in the core until its cut is logged | In the queue it holds up an `open`. Beside the queue, the keeper would hear of its lift after a newer hold. The desk comes after the keeper. |

A plan can be ended half way by a fault. So 6 s after the tie has let go, a planned move is no longer awaited if its switch answers and tells of nothing unlogged.

**What else changed.** Answers used to go out strictly in turn, so a tag's waited behind the sync of an earlier move. Those about a latch now pass.

**The checker.** Durable now fails an order that is served while a switch that it brought to its goal has no sync for that move. It doesn't attribute moves outside the order's goal, which `orders/disks.rs` covers. An unknown outcome was already allowed for a bad disk at the order's own controller. That now goes for another switch too, if it has moved since the order, its disk really was bad, and the answer blames it by name.

**The search.** The `disks` swarm gives each order that moves a switch among slow and full disks. Of its first 500 seeds, 129 failed before this change: 99 for a `release`, 19 for a `normalize`, and 11 for a `transfer` whose unknown outcome named no cause. None fails now, with or without drivers. Of 1,000 fresh seeds two fail, both before and after, for a transfer that the bound on losses refuses.

**What is left.** A `close` that a restart cuts short is judged by its own log alone, since the new life doesn't know that it asked for a cut.
