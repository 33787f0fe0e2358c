# A `normalize` darkened load for good beside a tie with failed sensors

**Found by** the tester who checks the clients' record, on real processes. The tie's fault sensor had failed, and so had its voltage sensor on its supply. `normalize` opened it, called the healthy load a suspect, and was refused.

**Cause.** The tie's last voltage goes as it opens, just as at a trip above. With a blind fault sensor, its switchgear latches a doubt. The order didn't foresee that.

**Fix.** The order is refused before the tie opens, as `switch_failed`, and names the sensors. The other pairs of failed sensors, and a blind tie with solar, were tried and strand nothing.

**Not taken.** Clearing the doubt on the word of the supply's members that they saw no outage. That would let the order through, but loosens a rule that keeps closes off faults.

**Test.** The regression `a-tie-that-would-open-in-doubt-stays-closed`.

**Cost.** The load stays on its backup until a sensor is mended.
