# A second reading of ten changes to the checker

[reasons.md](reasons.md#what-the-checker-had-wrong) made the checker laxer in ten ways. An excuse needs an argument that no safe protocol could do better, so a model that wrote none of them
held each change's code against its argument. Seven stand. Three reached beyond their argument, and were narrowed. The verdicts come from reading, except where a run is named.

| change | verdict | why |
| --- | --- | --- |
| A fault or a source's loss that comes again counts after 2 s | Right | Until word arrives, the reason must be taken back. It only spares a `busy`, whose 5 s still run. |
| A released hold, or automation that is coming on, has ended | Right | The same. It is generous while an `automation on` stays unserved, since it doesn't ask who can have heard. |
| A silence that keeps `automation on` away is a reason | Right | The promises count what keeps evidence away. |
| A fault that a wrong flag hid doesn't cancel a route's hold | Right | Nobody can know of that fault, and the hold is real. |
| `like_a_wrong_flag` | **Too wide, twice** | See below. |
| "Can't tell whether it is live" stands for the next outage | **Too wide** | The argument needs every other member dead or without a sensor, and the code asked only about the speaker. The old word now lapses if a member with a working sensor is up throughout the outage. |
| Behind a driver, the tripped device's silence is a reason | Right | The silence is real, and Restore still breaks. |
| A hold counts where its switch closed just after its supply fell | **Too wide** | The argument needs a dead sensor, and the code and its test had none. It now needs one, or a driver, whose polls can miss so short a spell. |
| Local mode refuses an `open` in a dead time | Right | The order has to stop the reclose, and can't. |
| An order from a start is looked at when it is refused | Right | That was a bug in the checker. |

## The excuse for Restore

The two worlds are sound for a `switch` whose own close comes within a few polls of the second fault. Of the three known issues that the excuse closed, only one is like that.

| saved run | verdict |
| --- | --- |
| The fault comes 1 ms before a `switch` closes. | That seed stays excused. With seed 449 the current begins over 55 ms before the close, which then lands behind a nearer fault, and the checker allows another. That is open, as `a-current-from-before-a-close-leaves-a-doubt`. |
| The fault comes 12 ms after a **recloser** closes. | The second world doesn't exist. We ran it, with W3 blind and the fault in c3: W3 located c3 at once, because a blind recloser still trips. The case is open again, as `a-recloser-that-did-not-trip-is-doubted`. |
| The fault comes 676 ms before a slow breaker closes, and the switch below has closed in the dark. | The readings are alike, but only because the controllers chose to close in the dark. One that waits for voltage has no doubt. The window had no lower edge, and is now 55 ms each way. The case is open again, as `a-second-fault-as-a-switch-closes-strands-its-load`. |

The excuse may still be a little wide. Its 55 ms are what a polled relay needs, and it gives them to every kind. It also ignores a repair of the lower section that is reported between the two faults,
after which a fault there would be a new one.

## The three changes to safety code

These were read for a wrong close, and not run.

- **`keep_trip_in_hand`.** None was found. It gives the switch the leave that it already gave those below, on the same evidence. Any voltage or spell of load ends the watch, and the leave with it.
- **The hint.** None was found. It needs the switch's own leave and a live supply, and a hint only starts planning. The bars still rule each close.
- **A tie's last word.** One doubt is left. A feeder says "on", is turned off, and restarts before the tie has heard that. If the tie's other feeder then comes on, the tie comes on by the stale word.
  It needs the first feeder's "off" to go unheard while the order is served, which we did not show. A feeder that stays down has the same gap.
