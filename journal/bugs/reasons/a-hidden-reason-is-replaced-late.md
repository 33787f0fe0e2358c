# A reason that silences hide is replaced late

**Found by** the swarm: `all` 10639. A shortfall stayed on record for 6.2 s after the last change, though a fault had shut its route.

**Cause.** A cause that silences hide lapses after 2.8 s, and an unsteady one then waited 3.5 s more. Together that is over the 6 s.

**Fix.** An unsteady cause waits no longer than 4.6 s from when the told one last showed.

**Test.** The regression of this name, which failed on 19 of 20 network seeds and now on none. The teller has a test too. **Cost.** None seen.
