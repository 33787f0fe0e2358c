# What the field program assumed of Linux

A review checked these against the system's own documents, and measured each.

## Replacing a file

There were four routines. The one for secrets renamed its draft into place with no sync, and `provision` ended with one `syncfs`. A power cut in between could leave a folder's secrets empty, and they exist nowhere else. Before Linux 5.8
`syncfs` reports no write error either.

One routine now writes a draft, syncs it, renames it and syncs its folder. Libraries such as `tempfile` give a draft a random name, so each crash would leave a copy of the secrets behind that nothing removes. A fixed name is cleared by the next write.

| first provisioning of 12,000 controllers, 8 threads, on a busy machine | two runs |
| --- | --- |
| One `syncfs` at the end | 1.8 s, 2.6 s |
| Five syncs for each folder | 17.2 s, 9.9 s |

To write every draft, call `syncfs` and then rename would be quicker, but hides errors on the same kernels. A fleet is provisioned seldom, and later runs write only what changed, so the cost was taken.
The lab writes the same folders at each start of a run and throws them away, so it syncs nothing.

A provisioning that is cut short may leave a folder that reads right and is not on the disk. So each folder whose step is still pending is written again.

## Hosts that are gone

A datagram to an absent host waits 3 s for address resolution, and is charged to its socket meanwhile. 256 small ones fill the default buffer. The review lost 30% of a plain socket's sends to a live host, with 12 absent ones at the probe rate.

| option | why not |
| --- | --- |
| A larger buffer | An unprivileged program can only double it |
| Ration datagrams to silent neighbours | A neighbour that has come back is silent too, and the first burst comes before anyone is known to be |
| A socket for each neighbour | Up to 62 more descriptors in each controller, and every datagram comes from another port |
| **When the buffer is full, send from a socket made for the moment** | Chosen. It has no state, and costs nothing until a datagram would have been lost |

A firewall that filters on the source port drops those datagrams, which is no worse than before.

The operator's client had the same fault in another form. Its socket blocked, and the wait used up the patience for controllers that had answered: 6 of 80 calls to a live one were called silent. It needs its replies, so it keeps the sockets that it opens.

The first test of the controller passed without the fix. Neighbours that were never heard are probed every 400 ms, and 30 of them don't fill the buffer. With 60, the 25th reply was lost.

## The allocator's caches

glibc's caches of freed blocks and of stacks make memory creep, and can be turned off only before a program starts. The example unit did that, and any other way of starting didn't. Another allocator would have to be measured
afresh in 12,000 processes. So the program starts itself again, in the same process, with the settings that were already measured. The lab passes them itself, and starts each controller once.
