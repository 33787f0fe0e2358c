# A roll call followed an outage with no hold

**Found by** the swarm: `sensors` 3235. A switch opened during a loss of its source, and its section then waited for a frozen controller further down.

**Cause and fix.** As for [the spur that was opened in a dip](a-dead-controller-on-live-line-keeps-a-released-spur-dark.md). Word that the line fell with its source ends the call down the line too.

**Test.** The regression of this name, which failed on 8 of 20 network seeds and now on none.
