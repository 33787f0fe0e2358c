# A new store that started in travel set no hold

**Found by** tracing [a bench case](../lab-and-checks/a-bench-case-stops-its-feeder-too-soon.md), with a store replaced at each stage of an open in the simulator.

| the store is replaced | what happened |
| --- | --- |
| Before the open is sent | The new life isolates the fault itself, so there is no hold, and rightly. Both sections are tagged, the breaker stays open, and that open is the only move. This matches all that the bench showed. |
| In travel, and the relay still shows closed | The driver holds for an opening that it can't explain. |
| In travel, which the relay shows | **With no log, there was no hold**, though an operator had given the open. With a log, the driver set that aside as false until `trust-log`, and only its restart brought a hold. |
| After it has landed | The controller's start holds it. |

**Cause.** The controller's start holds only a switch that stands open, and the driver only one that it has seen closed.
And a playback that began in travel didn't count the opening, so the relay's counter contradicted it. That could follow any gap.

**Fix.** New latches that first see the contacts in travel set a new store's hold if those come to rest open. A playback that begins in travel counts that as an opening.

**Test.** `a_new_store_holds_a_switch_whose_open_was_on_its_way` failed before.

**Cost.** A switch that is commissioned while its auxiliary contacts show no position needs a `release` once they show open.
