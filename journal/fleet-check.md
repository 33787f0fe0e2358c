# Checking a whole fleet, with real power cuts

## The question that one machine can't answer

On 32 cores a whole storm [starves 12,000 processes](results-after-0.5.0.md#larger-fleets) for seconds, so those runs show nothing of the deadlines.
And a killed process keeps its unsynced writes. So two things need several machines:

1. With enough cores, does a whole storm on 12,000 real processes keep the promises, and restore as much on time as `sim` does on the same inputs?
2. When hosts really lose power in the middle of pushes, tags and moves, is anything lost that was confirmed, or is any client told something false?

The controllers used 16 to 25 cores on average while starved, and a storm's peak is two or three times its mean. So the smallest cluster that
can answer is about ten hosts of 8 cores, and one more for the lab and the clients.

A third question is asked of the same hosts while they wait for the audit's judge. Twenty-nine starved runs of smaller fleets never broke True answers.
Does seed 1380030 on 12,000 processes break it again, when they are crowded onto two or three hosts?
