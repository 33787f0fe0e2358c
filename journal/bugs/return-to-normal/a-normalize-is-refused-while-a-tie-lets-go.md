# A `normalize` was refused while a tie was handing over

**Found by** the swarm: `solar` 942. The order was refused because T3's load had no other supply, 14 ms after the room for it came free.

**Cause.** T3 waited for room that T2 held. It gave up as soon as no closed tie was in its way. But T2 had only let go, and with generation its island takes over 2 s to come home.

**Fix.** A tie also waits while any switch borders load that has been let go of.

**Test.** The regression of this name, which failed on 5 of 20 network seeds and now on none.

**Cost.** Where that load stays dark, such a refusal comes after 18 s in place of 3.
