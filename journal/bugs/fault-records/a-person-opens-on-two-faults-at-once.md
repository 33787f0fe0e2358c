# A person's opening ends two faults that came at once (not fixed)

**Found by** one of CI's walks of the model. A fault draws current through a switch, which a person opens. A nearer fault strikes 0.1 ms later, and a person opens the breaker 0.1 ms after that, so protection never trips.
Only the further section is located, and an operator's `close` of the breaker energizes the nearer fault once.

By reading, no relay could tell those two currents from one. The contract excuses that where protection's trip ends the shot, and says nothing of a person's opening, so it counts as a wrong move.

**Test.** `larkspur-model walk --grid two-ties --seed 1168 --seeds 1 --without blind,flag_reset,dead_voltage_sensor`. `known-issues/expected.txt` lets up to four walks on that grid close onto a fault, so another rare one could hide there.

**Seen again** with `--grid thin-backup --seed 3881` and the same options. A fault in b2 draws current, and B1 is tripped at its panel. A fault in b1 strikes, and the breaker is tripped at its panel 0.4 ms after B1.
Only b2 is located, and an operator's `close` of the breaker energizes b1. It was matched by its trace, and not replayed on 0.8.0. That grid has the same allowance.
