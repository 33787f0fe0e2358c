# An unheard handle just before a trip (K5)

**Found by** the swarm, and reproduced in `known-issues/core/an-unheard-handle-just-before-a-trip`. **Not fixed.**

**Two worlds.** In one, A2's controller is dead and the breaker above trips. In the other, all of A2's datagrams are lost, and its handle is pulled 180 ms before that trip. Every other controller
reads and hears the same in both, but for when the line beyond went dark. With no common clock that differs by less than a datagram may be late. In the first world the sections beyond have a
healthy path and reachable controllers, so the brief wants them restored. In the second they must stay dark.

**What was chosen.** The safer action is to send no permit round a silent switch. That was not taken: it would leave everything beyond any dead controller dark after every fault above it, against the brief.
The window stays at one second, the first section stays dark in both worlds, and the page for crews states it.
