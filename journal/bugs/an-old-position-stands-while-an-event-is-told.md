# An old position stands while the driver waits for its points

**Found by** the swarm behind the Modbus driver. A switch's old position was shown for over 500 ms when two events ran together, and a `close` 120 ms after a trip was answered "done".

**Cause.** The driver tells an event only when it is whole, and the port had no way to say that one was under way. A lockout's travel also hid the trip before it.

**Fix.** A reading has `contacts_in_doubt`. The driver sets it from the first poll that shows another position, an opening, a trip or a pickup. The controller then shows its own position as unknown, takes
no `close` as needless, and begins no `normalize`. Nothing else reads it.

**Tests.** The regressions `skew-a-position-is-shown-late` and `skew-an-order-is-done-just-after-a-trip`. The one-fault test behind drivers, which had allowed six late positions, allows none.

**Rejected.** Showing the contacts as travelling: a controller keeps showing its last position through a travel, and the interlock would have seen a move that nobody commanded.

**Left.** An order that comes before any point has shown anything: `known-issues/modbus/an-order-is-done-just-after-a-trip`.

**Cost.** One bit of the port. A switch that carries a fault current is shown as unknown by its own controller for about 200 ms.
