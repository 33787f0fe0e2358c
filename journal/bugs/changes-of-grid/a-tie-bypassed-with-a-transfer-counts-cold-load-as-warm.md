# A tie that was bypassed together with a transfer counted cold load as warm

**Found by** a tester of the fix that keeps a section warm through the bypass of its tie, on real processes. That fix caused it.

**How it showed.** One push bypassed a tie, and passed a cold piece to its section. Another tie later closed onto 2,200 kW, on a rating of 1,500.

**Cause.** The line was taken for unchanged if the latches had the old members, even from before the revision that tells of new line.

**Fix.** For a tie, the latches must have that revision too. A merger still accepts either, which was not played with a transfer.

**Test.** `a_section_that_gains_line_as_its_tie_is_bypassed_counts_as_cold`.

**Cost.** A tie's bypass that hangs a tag counts its section as cold.
