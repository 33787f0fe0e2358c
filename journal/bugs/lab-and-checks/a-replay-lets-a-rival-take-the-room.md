# A replay lets a rival take the room

**Found by** `no_false_answer_that_was_once_given_comes_back`, once drivers showed a load's end sooner. `a-shortfall-is-not-borne-out-past-a-hidden-fault` failed on 4 seeds in 100, and on 1 without that change.

**Cause.** A presumed shortfall is tried by playing the run again with more room, where the other dark sections come last. The same refusal was given at 8 s and at 13 s. In between, a section of 1,000 kW came back from its own feeder.
So it was no rival in the second replay, and there it took room at 1 s that it never had in the run. The first replay bore the refusal out, and the second did not.

**Fix.** The sections that were dark when that shortfall was first given are rivals too.

**Test.** That one, on its seeds 27 and 29.

**Cost.** The judge would miss a repeated refusal that has become false only because such a section has since taken its room.
