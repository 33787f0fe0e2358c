# A switch that turned in an island and fell silent hid a fault

**Found by** a tester of the controllers, on real processes. The breaker tripped, and solar held the line up. It and A2 restarted, and A2 then died. The tie closed onto the fault.

**Cause and fix.** Those of [the lost hold](a-switch-that-turns-in-an-island-and-falls-silent-loses-the-hold.md).

**Test.** The regression `a-census-in-an-island-hides-no-fault`.
