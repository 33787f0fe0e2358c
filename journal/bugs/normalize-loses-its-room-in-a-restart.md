# A return to normal loses its room in a restart

**Still open:** `core/normalize-loses-its-room-in-a-restart`.

**Cause.** Where load doesn't fit twice, its ask waits for the room that the tie will free. A restart of the asker withdraws that ask, and so does a wait of 4 s.
The switch at the limit can't tell either from an order that was called off, so it gives the room to whoever asks first.

**What would end it.** The limit would have to keep the room for that island by name, for either of its two switches, and for longer than a restart takes. That was not built.
