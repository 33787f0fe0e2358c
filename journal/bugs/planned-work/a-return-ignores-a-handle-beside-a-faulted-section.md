# A return ignored a handle beside a faulted section

**Found by** a tester of planned work, as a-return-ignores-a-handle-beside-a-faulted-section. It energized a section while a lockout handle on its boundary was down.

**Cause.** The check was skipped beside any faulted or tagged section.

**Fix.** Any handle round the section refuses the job, and the read-back looks again (rule 4). See [the rules for jobs](../../shares-of-a-hold.md).

**Test.** `a_handle_refuses_a_return_though_the_next_section_is_faulted`. **Cost.** A neighbouring crew's handle refuses it too.
