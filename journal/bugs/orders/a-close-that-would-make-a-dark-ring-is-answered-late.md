# A close that would make a dark ring is answered late

**Found by** the swarm: `worn` 309, and `all` 72 behind polled relays. A feeder that only advises had a fault that was not isolated. A `close` parallel to a closed switch of that dark line was refused after 8.5 s as `unreachable`, though every controller answered.

**Cause.** The close chose the side to feed by who held each key. Its own request moved the keys, so it changed its mind for ever. One key moved over 70 times.

**Fix.** While the close would make a ring, it keeps the side that it first chose.

**Wrong guess.** That the ring could not be cut without an approval.

**Test.** The regression of this name, which is the first run. The second failed on 20 of 20 network seeds, and now neither fails on any. **Cost.** None seen.
