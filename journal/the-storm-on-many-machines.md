# The whole storm on many machines

## The question

One machine of 32 cores carries 12,000 controllers only because the lab seats them on its cores, in real time. That has never run across hosts, where datagrams cross a real network and each host has its own disk and its own bad moments.
[On 14 hosts](where-the-time-goes.md), one storm of 0.7.0 in five was valid.

**Does the storm keep its promises across machines, and at what size does it break?** One machine can't answer that. The plan is the smallest cluster that carries 12,000, at 250 controllers a core, and then larger ones towards 120,000, only while runs stay valid.
