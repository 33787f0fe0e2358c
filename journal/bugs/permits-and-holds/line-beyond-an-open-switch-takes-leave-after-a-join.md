# Line beyond an open switch can take leave after a join (not fixed)

**Found by** CI's walks of the model, once the checker kept line beyond an open switch out of [a close in the dark](../../held-line.md). Release 0.7.0 and its checker freed such line in every case.
Twenty-six of about 500,000 walks still break Holds. In each, an operator closes a held switch in the dark, and the controllers later feed line that its hold had darkened beyond another open switch.

A second reader found all 19 walks that an earlier build printed to be of this kind. Eight feed line that had been moved onto a tie, and in three the controllers had themselves opened the switch beyond. Three more ways showed:

- The switch that joins has been turned round, so word of the join sets out on the wrong side.
- The switch beyond was itself held, and is released at about the time of the join.
- The switch that joins restarts as it lands.

**Test.** `larkspur-model walk --grid recloser --seed 19667 --seeds 1 --without blind,flag_reset,dead_voltage_sensor`. `known-issues/expected.txt` lets up to four walks break Holds on each grid that shows it, so another rare break of Holds could hide there until this is fixed.
