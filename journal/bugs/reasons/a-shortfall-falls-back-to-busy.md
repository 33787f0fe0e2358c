# A shortfall fell back to `busy`

**Found by** the swarm. Two repairs opened a new route, and a link on it was cut. The section was called `busy`, and then refused for the same shortfall.

**Cause.** A shortfall stopped counting as standing once any switch asked to feed its island, though that ask may come to nothing.

**Fix.** A shortfall stands until voltage or another cause replaces it, as a jam does.

**Test.** The regression of this name, which failed on 5 of 40 network seeds and now on none.

**Cost.** A section whose room has come back keeps its old reason while it is being restored.
