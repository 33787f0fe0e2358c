# The outside check of planned work

A model that wrote none of the product, and read none of its Rust, recorded clients' requests on real processes and judged them against the manual. The verdicts are model-labelled.
The programs were a build of main between 0.7.0 and the next release. The workloads ran on four cores of a machine whose load average was 150 to 210.

**No promise of safety or durability broke. Two promises of [planned work](../docs/dispatch.md#planned-work) did**, both when operators' jobs overlap, and one answer of a lab cluster is false.

## What broke

| what | seen | its script |
| --- | --- | --- |
| An `isolate` darkens load that another order fed through its switch after it had planned, and says Done. | 5 of 174 jobs' openings, 2 of them with no failure of any kind | A script showed it 3 times of 3. It is [fixed](planned-work.md#isolate-return-and-unload) |
| Two holders' `return` at once are both done, and the section stays dark with no tag. | One pair, in 150 returned sections | Since fixed 3 times of 3 |
| After a `cluster push`, `status` calls every controller behind. | While looking into a slow push | Since fixed: the lab now writes the revisions that `status` compares with. It showed 2 times of 2 |

`larkspur check` also faulted one `normalize`, in round 12, for naming a hold that was not in its way. The hold was real, and kept another feeder's load from going home, and [aimed stories](answers-to-orders.md#the-last-rows) later showed the checker to be wrong in such cases.

## The new promises

`python3 -m audit.work OUT --seed 1 --rounds 12 --at-once 4 --forge` played 12 rounds of 70 s, on 17 controllers each. Two crews isolate and return, one operator transfers and repeats old ids, and one unloads, opens and releases.
A third of the rounds are calm. The rest have 5% loss, and had 86 kills (22 with old disks, 20 with empty ones), 25 pauses and 21 cuts. Half of those had faults too, 26 in all. There were 1,118 calls.
A controller was starved of a core once, in round 10. No rule has a deadline.

| promise | held | excused | broken |
| --- | --- | --- | --- |
| Sources never run in parallel | 873 | 0 | 0 |
| No close passes a rating | 391 | 0 | 0 |
| A done `isolate` leaves its section dark, and each switch round it open and held | 184 | 0 | 0 |
| None of those closes until that holder's `return` | 184 | 0 | 0 |
| None of those holds ends before then | 171 | 13 | 0 |
| A job darkens only its own sections, and what its sheet dropped | 168 | 1 | **5** |
| A done `unload` or `open` leaves the switch open and held | 113 | 0 | 0 |
| No `return` ends that hold | 113 | 0 | 0 |
| Nothing feeds the line that it darkened | 71 | 0 | 0 |
| A done `return` leaves its section live, unless a tag hangs | 148 | 0 | **2** |
| Its holder's tag is gone | 121 | 0 | 0 |
| A done `transfer` leaves one switch open and the other closed | 46 | 0 | 0 |
| A refused `transfer` did not open its switch | 90 | 15 | 0 |
| A refused job or dry run acts on nothing, and no job gives an order that it doesn't list | 2,120 | 0 | 0 |
| The repeat of a done `transfer` moves nothing | 21 | 0 | 0 |
| The exit status matches the answer | 1,044 | 0 | 0 |

A case is excused if another operator's order named the same switch meanwhile. A transfer is also excused beside a `normalize` or a fault. The judge caught a forged record for each of the 16 rules.
The rule on darkened line was added after the rounds. Its first form took the blink of an `unload` for an outage, which gave 60 false breaks. It now counts only an opening under the hold.

The first three seeds were later played again, on the same programs. Five of 48 openings darkened other load in the same way, three of them by `unload`. No other rule broke.

Only 128 of 347 `return`s were done. Most of the rest named a hold or a dark supply, and were tried up to five times. In 11 cases a hold that only `isolate` had set was left as somebody else's, after its controller had lost its disk.
It happened once more where the `open` met a `close` in flight. Such line waits for an operator's `close`, and the answer says so.

Two more promises were tried on bench relays, by a script that is not kept. Each ran once over Modbus and once over DNP3, with a control in which the line was fed.

| promise | what was done | verdict |
| --- | --- | --- |
| An open switch is held after a gap in its relay's log | With the tie's computer off, its handle was pulled and raised, and the log overflowed. A fault then needed the tie. | Held. The line stayed dark, `why` named the hold, and a `release` fed it. |
| Line that was fed by hand beside a dead controller is left to an operator | After a fault, the dead tie was closed and opened at its panel. The fault was repaired, and the tie's computer came back. | Held. The line stayed dark. |

Not judged: the 30 s of a `transfer`, the length of a blink, `return --repaired`, `--avoid`, priorities, generation, an `unload` of a source, a command that is interrupted, and planned work through the console or on real drivers.

## The older promises

These are [the promises](../docs/what-holds.md#the-promises), and what [the crews' page](../docs/crews.md), [the operator's](../docs/reference/orders.md) and [deploying](../docs/install.md) say of holds, tags, modes, answers, logs and pushes. [The other audits](../docs/developers/audit.md) list them.

| audit | played | exit | verdict |
| --- | --- | --- | --- |
| `audit/poles/run --sites 3 --seed 9100 --seconds 200` | 16 episodes, 209 mishaps, 1,642 calls | 0 | All 29 promises held. |
| `audit/history/run --rounds 6 --at-once 2 --seed 9100 --doctor` | 5,152 calls | 2 | 20 breaks, of H8, H11 and O16. Each is a close that a `release` made, as the manual now says it does, so the judge is out of date. It missed one forgery of 31, "never isolate". Restore had no case. |
| `audit.bench --seed 93` | 6 rounds on 25 controllers | 1 | One break. The judge doesn't know that `status` now lists a bypassed section. The other 31 promises held. |
| `audit --controllers 120 --seed 92 --reclosing` | 10 faults, 32 kills, 2,369 calls | 2 | **Starved.** No promise broke, but only those that always hold count. |
| `audit --controllers 120 --seed 91 --control-room` | 10 faults, 3 bypasses, 2 pushes | 2 | **Badly starved**, since it shared its cores with the rounds above. Those that always hold did. 337 cases were late, 14 closes were refused as perhaps older than their hold, and a push took 162 s. |

The random walks were not played.

### Mending the two judges

Both now take a `release` as an order to close its own switch, but only while line that its hold darkened is still dark. Taking every release as a `close` would have been shorter, and would have let one feed another hold's line unnoticed.
The history's judge gained two rules: a done release has closed its switch, and held line waits for an order even after the hold. It also had to learn that a section with no sound sensor is `unknown`, and that a second cause has no plan.
The forgery was missed because a sluggish switch anywhere in the domain excused Isolate. Only one on the section's boundary does now.

| audit | before | after |
| --- | --- | --- |
| `audit/history/run --rounds 9 --seed 9100`, the same records | 31 false breaks | None |
| `audit/history/run --rounds 15 --seed 9200 --doctor` | | All 38 forgeries were caught, and one true break was found |
| `audit/history/run --rounds 15 --seed 9300 --troubles kill pause handle panel`, the same records | 13 breaks, by the judge of the last row | 3. All 40 forgeries were caught, in these rounds or the first 9 |
| `audit.bench --seed 93`, the same record | 1 false break | None. It now also judges each `bypassed` row, and its absence |
| `audit.bench --seed 94` | | One break of Agree: a tie showed its own position as unknown. The relays were stalling again and again, each time for less than the 250 ms that is excused |

The true break was an `untag` that found no tag, and was refused because another holder tagged the section while the client waited for a slow member. Its repeat was done. The client now refuses it only for a tag that it met.

The rougher rounds showed three more things that the judge didn't know: a close that is logged as `not_recorded`, the reason that an unknown outcome has after a restart, and that Restore doesn't bind on line that a hold darkened.
Their last three breaks stand, each seen once and not traced:

- Round 9307: a breaker was opened at its panel, and its handle was pulled 3.5 s later, while its controller was frozen. The log gives the handle as the cause of the opening.
- Round 9309: `why` named the supply's advise only as the cause, and showed no plan.
- Round 9310: after restarts and failed sensors, a section that no hold darkened was left to an operator, with a presumed crew as its reason.
