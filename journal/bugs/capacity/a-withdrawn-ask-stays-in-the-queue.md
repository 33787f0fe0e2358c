# A withdrawn ask stayed in the queues above it

**Found.** In the `mixed` storm of seed 7310023. Two operators' closes that fitted had no answer in 5 s, and one was then refused as `unreachable`.

**Cause.** A holder drops a claim when its member stops listing the ask. That did not count as a change, so the interlock came to rest with the relayed ask still in its status.
With nothing queued it was no longer alert, and its next step came 0.3 to 9 s later, at each hop. Here the ask was one that keeps its place at a limit, and every ask behind it waited.

**Fix.** The asks that it relays are counted before the queue is brought up to date.

**Elsewhere.** A trial build stepped each controller a second time through a storm on case136ma, and compared its statuses and notices. Only a fault record's `is_reset` ever differed, 10 times. That was not followed up.

**Test.** In `interlock/tests/rules/queue.rs`: `a_holder_stops_relaying_an_ask_in_the_step_in_which_it_hears_it_withdrawn`.

**Cost.** None was seen. In 30 `mixed` storms the broken cases of Operator fell from 8 to 3, all in that one storm.
