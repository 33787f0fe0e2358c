# A return took over another holder's shares

**Found by** a tester of the first version of shares, as a-tags-return-ends-an-unfinished-shutoff. Bo had a live-line tag, and a shutoff's `isolate` stopped before it had hung its own. Bo's `return` closed the shutoff's breaker, and said "Done".

**Cause.** A section had one share, which the last holder of a tag took over. A second `isolate` overwrote it too.

**Fix.** Each holder has its own share, and only that holder's `return` hands it on. See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_second_holder_of_a_section_does_not_end_the_first_ones_holds`. **Cost.** An `isolate` that stopped needs its own `return`, even if another crew's has come since.
