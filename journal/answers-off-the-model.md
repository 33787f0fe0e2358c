# Answers when the line is not as the grid file has it

The controllers assume a radial layout, and that a section is one piece. Three trials on bench relays broke those assumptions or outran the driver, and each got a confident and false answer.
In all three the switching is left as it was, and only the answer changes.

## A parallel

Another master closed a tie between two live feeders. `topology` walked from the first breaker, gave it all 3,300 kW on a rating of 3,000, and gave the second 0 kW.

The walk now counts what it passes. Two closed breakers on one group of sections are a parallel, and as many closed inner switches as sections are a loop. That covers a standby breaker beside its twin, and a ring in
the dark. The shares of the load depend on impedances and angles that a view doesn't have, so they are given as unknown. A closed tie at the edge of the domain may be a parallel or a transfer, and the answer says both.

## An open point

A crew opened a manual switch inside a section. The next controller read dead on both sides while its neighbour said that the section was live, so it took both its sensors for failed, and so did the tie beyond. The
answer was three failed sensors and no outage.

| option | why not |
| --- | --- |
| Let the interlock believe its own sensors | Two dead sensors under no load look the same, and a close would then be made onto a live line |
| Call it dark whenever a closed switch reads dead with no current | Sensors that died earlier, in a real outage, would be cleared and a line crew sent |
| **The client follows closed, dead and unloaded switches until it finds a section where another switch sees voltage** | Chosen |

The last needs the contradiction to stand now, and the controller beside it to have seen it last, since statuses are not taken at one instant. A sensor that reports its own failure, a current, or a current that
isn't measured each keep the old answer.

Two worlds are left. If only an open switch lies beyond the break, its one sensor reads just as a failed one does, so the sentence names both causes. And a line with no load at all, whose sensors have all died unreported,
is called dark. So the answer says that nothing keeps that line dark.

`ask switch` asks one controller, so it still marks those sensors as failed, with the sentence that names both causes.

## Shots that no reading showed

A driver tells an event once its points have rested. A reclose that meets its fault is over in 80 ms, so the controller read "open" before and after. Five moves left one line in the log.

| option | why not |
| --- | --- |
| Infer shots from the fed side's count of voltage changes | A dead sensor hides them, and so does a reclose with no supply |
| Have the driver tell each poll | A half-told event is what it waits to avoid |
| **Carry the relay's count of trips through the port** | Chosen. Each rise that no reading explains is a close and an opening |

The protocol already reported one such pair, a commanded close that a trip undid. The count must not log that twice, whichever shows it first. These lines have the time of the count, and are marked as not timed.
The bench's five moves now give five lines. Shots made while the controller is down are still not logged.
