# Showing a poor link before it fails

With 40% loss a feeder still read "ready", because a link was either up or silent. Its repeats hide the loss until a storm needs the link.

| way to measure loss | what is wrong with it |
| --- | --- |
| Count the probes that need a repeat | Argued. It takes a late datagram for a lost one, so an ordinary storm's network would read about 28%. Only one end of a link probes |
| Compare the two ends' totals in the operator's tool | Argued. It needs both to answer, and two readings for a rate. The controller itself would never know |
| A serial number in each datagram | One more byte, in about 39. **Chosen** |

The receiver keeps one bit for each of the last 64 serial numbers, so a late datagram clears its own bit and a copy changes nothing. A gap of more than eight is an outage, or a link would read as poor for minutes after every cut.
In virtual time, ten idle links with 40% loss were all poor within five minutes. On real processes such a link read 43% and 34% after 3.7 minutes. A storm's network, with 5% lost and 10% late, never made one poor in 300 s.

The console's metrics name only the links in trouble. A series for every link would be tens of thousands on a large fleet, and the console hears a link's figures only when something else has changed.
