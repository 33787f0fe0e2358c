# A split counted on a tie that the fault darkens

**Found by** a tester of the import and the study. A new switch was said to save 4,800 customer-minutes a year, and saves 2,400.

**Cause.** Any tie at the section counted as a backup, even one to line that the section itself feeds.

**Fix.** A tie counts only if the simulated fault leaves its other end live.

**Test.** `a_split_counts_on_no_tie_whose_other_end_the_fault_leaves_dark`.

**Cost.** None.
