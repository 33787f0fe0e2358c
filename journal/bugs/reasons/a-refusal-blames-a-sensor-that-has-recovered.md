# A refusal blames a sensor that has recovered

**Found by** the swarm: `switchgear` 1165. A section was refused for the voltage sensor of W2, 3 s after that had recovered.

**Cause.** W2 had restarted beside a dead member, so it could join no census and was given up. It answered, and its sensor still counted as failed, so the sensor was blamed. The records, which would have shown the dead member, did not single it out.

**Fix.** A member that answers is not blamed while another of that section is silent.

**Test.** The regression of this name, which failed on 14 of 20 network seeds and now on none. **Cost.** None seen.
