# The outside check of 0.8.0

A model that wrote none of the product, and read none of its Rust, listed what the brief and the manual promise. It recorded what clients sent and got back under failures, and judged the records. The verdicts are model-labelled.
The programs were those of commit 7e7b2572. Each harness ran once, on fresh seeds and four cores, while the machine's load average fell from 112 to 5.

**No promise of safety or durability broke.** Two answers were false, and one healthy line was left dark. Two judges also reported breaks that the promises allow.

## What was played

| name | command | played | exit |
| --- | --- | --- | --- |
| Stops | `audit.work --stops --seed 80100 --rounds 8 --at-once 8 --forge` | 1,580 calls, 120 faults, 73 kills, 17 cuts, 6 pauses | 1 |
| Stops on poles | `audit/poles/run --stops --sites 6 --seed 80200 --seconds 160` | 3,788 calls, 327 mishaps | 1 |
| History | `audit/history/run --rounds 12 --at-once 6 --seed 80300 --doctor` | 9,056 calls | 0 |
| Work | `audit.work --seed 80400 --rounds 6 --at-once 6 --forge` | 535 calls, 12 faults, 56 kills, 8 cuts, 11 pauses | 1 |
| Bench | `audit.bench --seed 80500` | 199 orders, 6,300 answers, 22 mishaps | 1 |
| Poles | `audit/poles/run --sites 6 --seed 80600 --seconds 100` | 2,247 calls, 316 mishaps | 0 |
| Room | `audit --controllers 120 --seed 80700 --control-room` | 2,506 calls, 10 faults, 37 kills, 20 cuts, 3 bypasses, 2 pushes | 2: one controller was starved of a core, so its deadlines prove nothing |
| Upgrade | `audit/walks/upgrade_from_0_7.py`, over DNP3 | 21 poles of 0.7.0, and 22 checks | 0 |

Stops, Stops on poles, History and Work caught all their 72 forged records.

## What broke

None of these three was traced. Each is in [untested.txt](../known-issues/untested.txt).

| what | where |
| --- | --- |
| `stops` exited with 0, and did not name a dead recloser under a `--no-reclose`. It did list the block as not confirmed. One holder's lift and another's stop were both waiting for that recloser. | Stops, round 80105, at 41 s. It was 1 of 36 such questions. With one stop and no lift, the answer was right. |
| A breaker's controller restarted on an old disk. It logged a close that it had forgotten as `timed`, and dated it at the restart, 9.4 s late. | Stops on poles, site 80205, at 132 s |
| A DNP3 breaker's trip was taken for a person's opening, so it was held and its healthy line stayed dark. The bench had stalled for 0.1 s across the trip. | Stops on poles, site 80204, at 37 s. A trial on an earlier build also held a breaker whose trip fell in a stall. |

The judges reported these too. We left them as they are, so they still exit with 1 on these records.

| what | why the promises allow it |
| --- | --- |
| Work, round 80400: an `unload` darkened two sections. Another job's transfer had put load on its switch 0.1 s after the open was commanded. | [The manual](../docs/dispatch.md#taking-line-out) says that this can happen. The job was NOT DONE, and named both sections. |
| Bench: 3 refusals of a `release` said that the switch "is still held". | Both switches were held. The judge doesn't know that wording. |
| Bench: 14 answers left line beyond two switches to an operator, for a presumed crew. One had opened behind a hold, and one just after its breaker lost its store. | A presumed reason holds if the order that it names ends the doubt, and both closes were done. The judge wants an earlier `close`. Each line stayed dark for about 15 s more, until that close. |

## The promises

A figure is the number of cases that held. Poles is the sum of both runs on poles. The judges count cases differently, so compare no two columns.

| promise | History | Poles | Bench | Room | Work |
| --- | --- | --- | --- | --- | --- |
| One source | 205 | 970 | 50 | 237 | 498 |
| No close onto a fault | 175 | 281 | 48 | 99 | |
| Right verdicts | 26 | 127 | 128 | 15 | |
| Capacity | 175 | 970 | 47 | 831 | 232 |
| Switchgear | 124 | 127 | 27 | 123 | |
| No hunting | 72 | | 48 | 1 | |
| Holds | 345 | 281 | 87 | 115 | 54 |
| What a hold darkened stays dark | 96 | 12 | with Holds | with Holds | 23 |
| Tags | 102 | 412 | 23 | 91 | |
| Automation off, and advise only | 1,103 | 584 | 102 | with Tags | |
| Ride-through | 0 | | 4 | 51 | |
| True answers | 637 | 187 | 33 | 48,842 | 501 |
| An order acts once | 816 | 266 | 12 | 9 | 14 |
| Durable | 1,165 | 710 | 212 | 2,561 | |
| Own switch | 2,057 | 2,483 | 2,224 | 1,304 | |
| Versions | 11,095 | 7,693 | 15,872 | 79,654 | |
| Locate | 22 | | 6 | 9 | |
| Isolate | 22 | | 7 | 10 | |
| Restore | 1 | 10 | 4 | 98 | |
| Refuse, with a true reason | 670 | 253 | 596, and 17 as above | 199 | |
| Agree | 8,544 | 326 | 15,866 | 75,372 | |
| Operator | 1,422 | 1,226 | 188 | 213 | |
| Restart | 22 | 1,329 | 2,231 | 40 | |
| `status`, the console and SCADA are true | 131,776 | 49 | 309,141 | 2,961 | |
| `events` and logs are true | 4,068 | 197, and 1 broken | 101 | | |
| A push leaves behind only controllers in trouble | 9 | | | 152 | |

Work also judged [the 16 rules of planned work](outside-check-of-planned-work.md#the-new-promises), on 66 done `isolate`s, 66 `return`s, 45 `transfer`s and 33 `unload`s.

### Stops

No judge covered [stops](../docs/dispatch.md#stops) on real processes, so two workloads are new. Holders set and lift stops, most with `--no-reclose`, while a dispatcher gives the orders that must end none.
The lab's has kills, lost disks, pauses and cuts. That on poles adds real drivers, relays in local mode, failing disks and new computers.

| promise | lab | poles |
| --- | --- | --- |
| Automation stays off at every switch until that holder's lift | 183 | with the modes above |
| Nothing is told to close meanwhile | 183 | with the modes above |
| Under `--no-reclose`, each relay stays blocked | 463 | 108 |
| One that trips does not reclose | 33 | 13 |
| `stops` lists the stop, or calls its breaker unknown | 1,176 | 434 |
| It lists no stop that was lifted | 10,952 | 1,135 |
| A block that it confirms is in force | 2,725 | |
| It names a dead recloser, and exits with 1 | 35, and **1 broken** | |
| After the last lift, no block stays | 8 | |

On a build from before `stops` named silent reclosers, that rule broke in all 24 cases, so it finds a real bug as well as a forged one.
The trials also showed that the poles' judge took a `release`'s close under automation off for the controllers' own. It now allows that close, but only if the switch's last opening was no trip and darkened line. That was changed before these runs.

## Not checked

- **The brief's scale.** The largest run had 120 controllers and 10 faults. It had no contest of three islands for one backup.
- **Deadlines, mostly.** Restore had only 15 cases in runs that kept time.
- **Relieve, voltage, phases, losses, priorities and settings groups.** No judge here has a rule for them. Cold load and generation were played in a few rounds, and their limits were not judged.
- **Stops** through the console or SCADA, at a bypassed or read-only recloser, through a push, or at the limit of eight.
- **Planned work** on real drivers or the console, `return --repaired`, `--avoid`, an `unload` of a source, and the length of a blink.
- **Administration:** revocation and rotation under failures, logins, TLS, the package, the import and the study. Of the random walks none was played, and the upgrade was not played over Modbus or back.
- **A real loss of power, or a real relay.**

History's rules for the handle, for ride-through, for `busy` orders and for a restart on a lost disk met no case with these seeds.

A second reader accepted the change to the poles' judge that takes a `release` as an order to close its own switch. It asks that the opening was no trip and darkened line, as the contract does.
