# Sensors that die at the worst time, and the reach of a relay's own tag

[The last pass](what-polls-cannot-tell.md) left four ways to break an "always" promise behind a relay that is fit for closing. Each count below comes from the shrunk case, with one event moved in time.

## A supply that falls with a trip

An open recloser has one sensor on its supply. If that dies at the trip, its record of current out stays fresh, and clears the next fault in that section. We had taken this for a driver's
bug, but it closed onto the fault with no driver too. So the rule is the interlock's: a switch whose supply went dark within a poll of its own trip tells of that current only as a doubt.

| closes onto the fault | before | after |
| --- | --- | --- |
| With a log, of 36 | 24 | 0 |
| Polled, of 24 | 12 | 0 |
| With no driver, of 24 | 8 | 0 |

Those runs now miss Locate, and a healthy section stays dark when its supply really goes with such a trip. The breaker could date the record by when it first heard of it. That was not built, since it fails
when the link is cut, and so could only add the verdict to this rule. Counting the breaker's earlier shots was weighed too, but they are forgotten once the voltage has stood.

## A verdict after a reclose with no supply

A lasting fault with its source off gives the same readings as one that has burnt clear, with the source back for less than the driver's lag. That holds at any instant while the switch is closed, so
no wait can mend it. Once the switch is open, or the device above has locked out, the line can't come back. The verdict now waits for that. Wrong verdicts fell from 9 of 22 to none.

The verdict is then late: 1,010 ms after the reclose in the one run that was timed, and 3 of 1,000 `sensors` runs miss Locate this way. The promises add nothing for a driver's lag. They do count a lost source from
the end of the ride-through, but the checker counts this outage from the reclose, and was left so. Our first version also waited where readings have no lag. That broke a regression, and there the
checker already allows for the time to sense the voltage. So the port now says whether its readings lag.

## A slow open with a dead sensor

A relay shows neither contact while it travels, so the driver stopped lending the dead side the other side's voltage, and nothing aged that side's record. Load or a pickup now shows that the contacts have
yet to part. Wrong verdicts fell from 7 of 20 to none. The rule needs a log, a sensor that is known to be dead, and load. With sound sensors a stale load could only age a record wrongly. A line with no load is not mended.

## A relay's own tag

It was treated as an ordered tag on both its sections and on all that it fed.

| 300 `tags` runs | failed | broke an "always" promise |
| --- | --- | --- |
| Before | 27 | 3 |
| It leaves its supply side alone, and blocks no other device's reclosing | 10 | 0 |
| And a live section below it may feed others | 6 | 0 |

A reclosing block that an ordered tag has set stays until the relay's tag has gone too. Lifting it sooner would let a second order be confirmed by the answers to the first. A section whose breaker can still reclose shows the
relay's tag as not confirmed, since only a `tag` stops that.

## Where it stands

3,000 fresh runs behind fit relays, from seed 35000000, broke an "always" promise once: 1,500 of `all`, 1,000 of `sensors` and 500 of `tags`. That run is `a-close-after-a-pause-is-refused-though-it-landed`, and it fails
without the first three rules too. Nine more missed a deadline or gave a false reason. The goal of none in 20,000 is not met.
