# A switch with two dead voltage sensors opens under fault current (open in part)

**Found by** a search for a listed limit. Both sensors of a closed switch die unreported. It takes a whole reclosing sequence for one long outage, and opens during it, even in a shot.

**Fix, in part.** Fault current through a closed switch that reads dark proves that its sensors have failed, so it follows its neighbours' word from then on. Of 120 such runs, 23 still move
before lockout where 82 did, and none opens under fault current where 5 did.

**Left.** If the fault lies above the switch, no current passes through it. Its load current would show the same, but a meter may lag for a second, and a false alarm loses permits.

**Test.** The regression `fault-current-through-a-switch-that-reads-dark`. The known issue of this name has the rest. **Cost.** None known.
