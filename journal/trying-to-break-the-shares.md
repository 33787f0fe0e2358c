# Trying to break the shares

A tester tried [the shares of a hold](shares-of-a-hold.md), the repeat of a protection and SCADA's unknown outcome on real processes, at ffcede74.
Five bugs were found. Each showed in 4 runs of 4, and not in its control.

| find, in `known-issues/orders/` | in 0.8.0 |
| --- | --- |
| `a-return-feeds-held-line-if-the-holds-name-never-came` | Yes |
| `the-repeat-of-a-tag-is-done-though-its-block-is-lost` | Yes |
| `the-repeat-of-a-stop-is-done-though-its-block-is-lost` | Yes |
| `a-return-is-stopped-by-a-later-hold-that-darkened-nothing` | No |
| `the-repeat-of-an-open-is-unknown-after-anothers-return` | No |

## What held

| try | result |
| --- | --- |
| Some twenty stories of heirs, nested jobs, holds that a plain `close` went round, and repeated settings | Nothing but the finds above |
| 69 random days at one desk: 1,825 orders and 232 repeats, with tags, `unload` and closes of ties. Half had kills and pauses. A separate checker judged them by the plant's record | No job ended another's hold, fed held or tagged line, or was falsely done. Five repeats were needlessly unknown, each after a job had ended its share there. Two days needed a plain `close` after a `release` by hand in held line, which is known |
| An `open`, its repeat and a `close` on a failing disk, by IEC 104 and DNP3 | None was done until the disk worked again |

Seen once: a `return --repaired` that closed onto a fault which was still there said "Done", and its section was dark 0.4 s later. True answers excuses that.

Not tried: jobs that overlap in time, replaced stores, cold load, bypasses, the console, and a hold outside the closing switch's domain.

## Are the judges as strict as before?

This is from reading alone.

**`audit/work/judge.py`, since 54b1331c: slightly laxer, and rightly.** "Others' line" now skips an opening that came before an `unload`'s own `open`.
The sum of the earlier steps' times can only fall short of that moment, so the `unload`'s own opening is always judged, and a plain `open` is judged as before.
What another job's opening darkened in that spell is no longer judged by this rule. It was never the `unload`'s line.

**`scripts/days_of_jobs.py`, against 915675b9: no.** It gained races, faults, the holds of an `isolate` and the rule `returned`. It lost these:

- `stuck` and `clean` are only printed. A program whose every `return` was refused would exit with 0, since one case of any rule is enough.
  It should fail if a rule has no case, or if most days are unfinished.
- `dark` covered any feeding but by a plain order or the line's own holder. Now only a job's close breaks it, so an automatic restoration of held line passes. It also ends with the hold, and at the first feeding of any part.
- `held` ends when a plain lift or that holder's `return` is sent, even one that is refused.
- `named` is judged only for a job that met no other order or fault.
