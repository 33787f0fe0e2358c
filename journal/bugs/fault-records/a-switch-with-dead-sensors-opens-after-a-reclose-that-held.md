# A switch with dead sensors opened after a reclose that held

**Found by** [an earlier fix's](a-stalled-poll-hides-the-load-of-a-reclose.md) search, on one network seed in 5,000. Both voltage sensors had died in a dead time, so only the load showed the reclose.

**Cause.** The driver holds a new load back until its voltage has had time to show. After a stalled poll that wait began late, while the reading looked fresh. The dead time ran out within it.

**Fix.** While both sides read dead, a load that is held back is an event yet to be told. A closed switch's dead time does not end while it has one.

**Tests.** The regression of this name, and `a_load_that_is_held_back_for_its_voltage_is_an_untold_event`. The story now passes on 5,000 seeds.

**Cost.** A close onto dark line can show an untold event for a little longer, since its load may come before its voltage.
