# A fifth reading of the tests that changed with the fixes

A reader who wrote none of them asked of each change to a test or judge, from 92fbf8d3 to d4d543cd, whether it is as strict as before.
Each doctored trace was judged by the new checker and by an earlier build's. A verdict with no trace or run is by reading. The verdicts are of that day, and some objections may have been met since.

The new `audit/poles` and `expected.txt` were not read through.

## Weaker

| change | why | mend |
| --- | --- | --- |
| A clearing is judged as of its poll | The idea is sound, but the checker takes `age_ms` on trust. An age of 732 ms passes with no pause in the trace, and so does one that dates the decision before the repair. The old checker breaks both. It is slight, since only the simulator writes the field. | Ask that the controller was paused for that time, and that the repair came first. |
| A stall of the bench's relays | A driver waits 0.4 s for its relay. One that gives up after a stall of 0.26 s now earns 6 s of recovery, and its controller may exit. The old judge breaks No crash. | Ask for stalls that add up to the driver's wait, just before the loss. |
| `a_switch_that_has_yet_to_learn_its_setting_is_not_told_as_automation_off` | Every run now has a jam and a cut, so the runs that it was written with are no longer played. By reading. | Play both sets. |

## Claims that go further than the code

| claim | what is so | mend |
| --- | --- | --- |
| No controller can do better than a late clearing | That is true of the verdict, but not of its date. `events` stamps `cleared` when it is written, and calls it `timed`. After such a freeze it too would put the clearing after the new fault. By reading. | Stamp it with the poll's time. |
| The objection to a refusal that blames the disk is met | Only half of it is. `no_capacity` now breaks Operator. An `open` that is refused after 10 ms as `unreachable`, "can't be written", still passes where a sync only takes 500 ms. | Let a slow disk excuse only an order that has run out of time. |
| `ordinary-all` 250 belongs to a known issue | It no longer fails, so that wording is unused. Seed 76 now breaks Locate, which the earlier build keeps, and matches no wording. | Drop the line, and trace 76. |

## As strict

| change | why |
| --- | --- |
| A late clearing is no bug in the verdict | A decision that follows the new fault's current still breaks Right verdicts. In 192 longer runs, with a freeze at each microsecond after a repair, every promise held. Eight had a late clearing. Played on, the regression locates the new fault. |
| A reclose ends a trip's claim on a temporary fault | The plant now does what the checker expected. A trip that locks out still makes the fault lasting. The regression exited 2, and is now judged. |
| An open spur takes nothing of a manual switch's rating | Relieve holds at 10 kW under the rating and breaks at 10 kW over it, with the spur open or closed. Closes are judged as before. |
| An answer and an honest view beside a bad disk | It is stricter. An `open` with no answer and a view of the old position both break now, and both passed. Two grounds for refusing `automation on` are narrower. |
| The new times in `order_ids.rs` | The old script left a close unanswered for 6 s, which the checker now forbids. The order of the requests and the assertions are the same. |
| An unknown outcome is `interrupted` | The audit asks for a true reason as before, and only an answer with no reason may plead a restart. The tests expect the new word exactly. |
| A second unnamed permit at another switch is `done` | It hung before too, though it was called refused. A new test asks that one `untag` can't lift both. |
| The model drops an open that a fault has overtaken | `Gear::take` drops that move and more. The model still makes the others, and a known issue's wording has gone. |
| The bench's contacts keep their lag | The relay is kinder, but only by keeping to the manual's limit of 100 ms. |
| The bench reads an unknown switch | An unknown position with nothing amiss still breaks Displays, and `status` loses its allowance for travel. |
| The import's tests and oracle | Each changed figure plans more load. The oracle loses its 1% of slack, and takes the idle draw from OpenDSS. |
| The wordings for false reasons | Twelve patterns go, and the two that come each name one seed. The pattern for losses takes a second form of the same sentence. |
| The wordings for the drivers' `cold`, `export` and `tags` swarms | They are wider, but `expected.txt` pins each finding. The earlier build fails `cold` 4 and 252 alike. |
| CI's scripts and the mutants | The model searches from three more walks, and there are two more mutants. The others follow their code. Only the new `audit/poles` is left out of mypy. |
| The other three objections of the fourth reading that were met at once | Each narrows an excuse, as claimed. |

## What was done about it

- `age_ms` now counts only while the controller was frozen, and only if the repair is older.
- The bench audit takes a lost relay for a stall's doing only after stalls of 0.38 s within a second.
- The test of a setting that is yet to be learned plays both workloads.
- Seed 76 on ordinary lines is filed under late answers, by its number. Both builds take the same times on 16 other network seeds.
- Not done: `events` still stamps a `cleared` when it is written, and a slow sync still excuses a refusal that blames the disk.

Nobody has read these four changes a second time.
