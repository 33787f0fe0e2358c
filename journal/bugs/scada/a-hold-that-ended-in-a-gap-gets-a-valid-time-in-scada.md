# A hold that ended in a gap got a valid time

**Found by** a tester of the control room.

**How it showed.** A person closed a held switch while its relay was out of reach. SCADA got the hold's end with the time of the relay's return, 5.7 s late.

**Cause.** The new controller's first reading still had the hold, and it took the next for a change that it had watched.

[The same fix](a-slow-modbus-relay-gives-a-move-a-valid-wrong-time-in-scada.md) has the rule, its tests and its cost. Its first form asked only for two fresh readings, and this case still showed.
