# A replay lets a rival take the room

**Found by** `no_false_answer_that_was_once_given_comes_back`, once drivers showed a load's end sooner. `a-shortfall-is-not-borne-out-past-a-hidden-fault` failed on 4 seeds in 100, and on 1 without that change.

**Cause.** A presumed shortfall is tried by playing the run again with more room, where the other dark sections come last. The same refusal was given at 8 s and at 13 s. In between, a section of 1,000 kW came back from its own feeder.
So it was no rival in the second replay, and there it took room at 1 s that it never had in the run. The first replay bore the refusal out, and the second did not. The refusal was true, and the judge was wrong.

**A fix that was too kind** (31ebee52) took every section that was dark at the first telling for a rival. A second reader saw that it would pass a refusal that had gone stale because such a section had since taken the room.

**Fix.** Such a section is a rival only if it is now joined to no switch or limited source that the refusal names, and so has none of that room.

**Cost.** Another reader found this still a little looser than 0.8.0's judge: the first telling may be from an earlier outage, and no test shows a stale refusal failing.

**Test.** That one, on its seeds 27 and 29.
