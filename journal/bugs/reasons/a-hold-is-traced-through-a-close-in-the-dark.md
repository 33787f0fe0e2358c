# A hold is traced through a close in the dark

**Found by** the swarm: `all` 10580. A tie closed just as a crew opened its supply. The section beyond was refused for that hold, though two faults shut every path.

**Cause.** A closed switch with no record of an interruption was taken to have passed the outage on. So the hold outranked all that the routes showed.

**Fix.** With sound sensors, such a switch closed in the dark. Word of a hold that comes through it is only presumed.

**Test.** The regression of this name. Only its own network seed failed, since the close must land in that instant. **Cost.** None seen.
