# A tag stayed behind when its piece was written into another section

**Found by** a tester of the operator's tools, on real processes. 0.6.0 has it too.

A transferred piece was deleted from the grid, and its load was added to its new section. That got no tag, and a `close` energized it.
[The jumper's entry](a-tag-stays-behind-when-a-jumper-takes-half-its-section.md) has the cause, the fix and the test.
