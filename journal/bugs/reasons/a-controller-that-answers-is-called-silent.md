# A controller that answers is called silent

**Found by** the swarm: `solar` 212. A voltage sensor failed for 4 ms. In the next outage a section was refused because W4 "does not answer", though it answered throughout.

**Cause.** Members whose counts of voltage changes differ give each other up until they have lined them up again. A record did not tell that from a silence.

**Fix.** A record says whether all that its switch has given up still answer. Such a member is not named while the controllers line up. It is still named once `busy` has been told, since no other reason fits: `solar` 698 shows that.

**Test.** The regression of this name, which failed on 20 of 20 network seeds and now on none. **Cost.** One byte in a record that has an account. A member that answers and stays out of step is named up to 3 s later.
