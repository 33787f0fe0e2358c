# The bugs that were off the gate

Release 0.7.0 had 89 open rows that made no wrong move, lost nothing and said nothing false, so [the gate](gate.md) left them out. We expected its rules to end many, and they ended few.
Each row that could be played was, on the programs of 6dc58f59, before the last fixes of 0.8.0. U*n* is the *n*th sentence of 0.7.0's `untested.txt`. The verdicts are model-labelled.

| rows | what became of them |
| --- | --- |
| 40 folders that are still in `known-issues/` | **Still open.** Each showed its bug. |
| Four stories of released line, `two-quick-restarts-take-a-tags-name`, `priority-is-lost-when-a-backup-is-released` | **Gone.** Each of 0.7.0's scripts was played once on real processes, and gave the right outcome. |
| `a-restorable-section-is-still-dark` | **Gone.** Its scenario broke nothing in 161 variants, and is a regression. |
| `views-are-late-on-case533` | **Not settled.** It had left the list already. Its 30 storms ran out of time on a busy machine, with no break by then. |
| `a-doubt-outlasts-the-repair-next-to-it`, `a-lost-stores-assumed-tag-outlasts-the-real-one` | **Still open.** The checker passes all 161 variants of each, but the section is as dark as before. The second had dropped off the list, and is back. |
| `a-fault-in-the-dark-is-given-an-old-verdict-on-its-merged-section` | **Still open.** It was listed as no longer showing, and shows on its own seed. Its folder is back. |
| U90, a tie sheds its whole island | **Not shown** in 64 new runs, with the load rising 0 to 1,000 ms after the close. Deleted. |
| U54, U62, U65, U68, U76 | **Still open.** One simulated story showed each. In U65's, load of priority 9 stayed dark and load of priority 0 came back. |
| U67, U71, U72, U77, U99 | **Kept.** One to eight stories each neither showed the whole row nor ruled it out. |
| U41, DNP3 objects that stop the driver | **Fixed** with the gate, and not played again. |
| U40, U42 | Below. |
| U39, U88 and the other rows | **Not played.** They need 12,000 processes, a starved fleet or a story that was lost, or are gaps in the tests. Their sentences were checked against the journal and `.ci/`. U83 and U85 had already left the list. |

Two more sentences were out of date. `islands` gives a false reason in 3 of 1,000 runs from seed 31000000, and not in 5%. An outage as a loop's tie first starts no longer leaves it `busy`, but left it dark for a stated doubt in 24 of 80 runs.

## The hangs

**U40, endless talk in a dark ring.** We tried to order such a ring in 48 simulated runs, with closes at once, jams and a sluggish tie. None made one, and traffic fell back to its 6.5 datagrams a second. A close by hand was not played, so the row stays.
The attempt found two late answers, which now have folders: two closes at once, and a close whose cut is jammed.

**U42, a stalled disk holds up an open.** It does, behind both drivers on bench relays. The `open` had no answer, and the switch opened when the disk came back, 45 s later. It now has a folder.
Meanwhile `ask status` said of that closed switch, "An operator's order holds it open." The hold is latched before the move, and the sentence never looked at the contacts.
It now says that the switch is closed. `a_hold_is_not_said_to_keep_a_switch_open_while_it_is_closed` failed before.
