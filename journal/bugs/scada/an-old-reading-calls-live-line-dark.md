# An old reading called live line dark

**Found by** a tester of the control room.

**How it showed.** A section's only controller had a hung relay. `why` called the section dark for 1.4 s after it had been energized.

[The same fix](a-hung-relay-gives-an-outage-a-valid-wrong-time-in-scada.md) has the cause, the test and the cost. The answer is now "unknown".
