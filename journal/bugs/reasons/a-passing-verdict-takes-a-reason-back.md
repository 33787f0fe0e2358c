# A passing verdict takes a reason back

**Found by** the swarm: `all` 1959. A tagged section fell back to `busy` as a frozen member woke.

**Cause.** The section counted as faulted for one step, until the member's word of the repair came. That made the teller forget what it had told, and a word was long overdue.

**Fix.** A verdict takes a cause back only once that has passed, as any other answer does.

**Wrong guess.** That a repaired fault outranked the tag.

**Test.** The regression of this name, which failed on 20 of 20 network seeds and now on none. The teller has a test too. **Cost.** None seen.
