# A tie was advised behind a switch that cannot carry it

**Found by** a tester of the import and the study. On IEEE 123 a tie at 61s was said to save 2,496 customer-minutes a year. It saves none, since the one switch from there is rated 129 kW.

**Cause.** The estimates followed phases and `one_way`, but not `rating_kw`. That of a `split` had the same gap.

**Fix.** A tie is credited with a section only if every switch on the way carries it, beside what it already feeds. Where not all fits, the most urgent and then the largest go first.
A split counts on a tie only if the switches from there carry the far half and the sections between. Voltage and losses are still left out, and the manual says so.

**Test.** `a_tie_is_credited_only_with_what_the_ratings_on_the_way_let_through`, which holds the estimate against a simulation, and `a_split_counts_on_no_backup_whose_switches_cannot_carry_the_far_half`.

**Cost.** None.
