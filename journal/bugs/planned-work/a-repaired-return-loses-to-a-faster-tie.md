# A repaired return lost to a faster tie

**Found by** a dispatcher's trial, and listed as K16. After the repair report, the controllers fed the section from a side that the sheet lacked, in 6 of 8 faults.

**Cause.** Nothing held the switches round a faulted section.

**Fix.** The job takes a share of each before it reports the repair (rule 1). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_repaired_section_comes_back_as_the_sheet_says_though_a_tie_is_faster`. **Cost.** The sheet has two more steps for each tie.
