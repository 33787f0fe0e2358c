# A pulled handle binds nothing

**Found by** a tester of the Modbus driver. A handle was pulled within one driver event of a trip, or a sensor failed and the controller restarted. A close then fed the first section behind the handle.

| cause | fix | regression |
| --- | --- | --- |
| The driver keeps an older interruption through one that it can't make out, and that passed for proof that the switch had not fed the section | Only an interruption that names a present count shows that | `a-handle-beside-a-trip`, `a-restart-unbinds-a-handle` |
| The memo said "not fed" until the controller saw the side live, and a driver can tell of a whole live spell at once | Any change of voltage while the switch traps that side's key ends it | `a-handle-just-after-a-return-to-normal`, [now among the two worlds](a-handle-just-after-a-close-holds-nothing.md) |
| After a restart, a lagging member's "live" set "not fed" | A held switch takes that only from a sound sensor | `a-lagging-member-unbinds-a-handle` |
| Sections further on were refused for lost evidence | A hold that binds is given as the outage's origin | `a-handle-beside-a-trip-is-named-further-on` |

All the tester's 163 cases broke Holds, and none does now.

**Cost.** A hold also binds a section that its switch did not feed, if its controller was down for all of that section's last live spell, or its sensor there has failed since the hold began.
