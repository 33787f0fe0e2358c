# Poll phases make a switch part under fault current

**Found by** a tester of the Modbus driver: 9 runs of 24. A1 and A3 were told to open 25 ms into the current of a second fault.

The opens came from the wrong verdict of [poll-skew-isolates-a-healthy-section](poll-skew-isolates-a-healthy-section.md), which has the cause, the fix and the test.
