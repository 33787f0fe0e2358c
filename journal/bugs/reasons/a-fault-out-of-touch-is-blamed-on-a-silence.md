# A fault that could be heard was blamed on a silence

**Found by** the swarm. Several faults surrounded c3, and W12 was dead. c3 was refused because a controller on the way to the fault on c11 did not answer.

**Cause.** The search took word to stop at every faulted section. Records cross those as they cross any other, and c11's came round that way.

**Fix.** Only a silence puts a fault out of touch.

**Wrong guess.** That a route through an unheard fault should rank after one through a heard fault. It is the true reason where the fault really is out of touch.

**Test.** The regression of this name, which failed on 20 of 20 network seeds.

**Cost.** None seen.
