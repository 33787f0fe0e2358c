# A job ignored ratings in amperes and kVA

**Found by** a tester of planned work, as a-job-ignores-ratings-in-amperes-and-kva. The sheet put all the load on one tie, and the controllers refused that transfer.

**Cause.** The sheet read only `rating_kw`.

**Fix.** It uses every rating (rule 5). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `load_is_split_between_ties_that_are_rated_in_amperes_or_kva`. **Cost.** None.
