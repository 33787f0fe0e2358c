# A source's relief was late behind a stuck cut

**Found.** By a tester of the record, on real processes. It took 5.4 s, where the same limit on a breaker took 4.4 s.

**Cause.** Breakers added up their flows only once load had stood above its plan for a second. The excess then had to stand for another.

**Fix.** They tell their flows as soon as one of them measures more than its ledger, so the two seconds run together.

**Test.** `a_source_is_relieved_in_time_behind_a_cut_that_is_not_made` in `verify/tests/capacity/relief.rs`. It ends just after the
deadline, since one of its cases goes on to show another bug, `a-jammed-cut-is-told-as-lack-of-room`.

**Cost.** The breakers of a source with a `capacity_kw` exchange their flows during an inrush too.
