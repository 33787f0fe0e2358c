# Trying to break the deep rules

[The rules for deep feeders](deep-feeders.md) and islands each relax a caution. A tester read them, and aimed about 40,000 simulated stories at them.
Each story that broke One source, Holds, No close onto a fault, Right verdicts, Ride-through or Switchgear was played on 0.8.0 too.
**None was found that only the new rules break.** About 25,000 ran on a build from 20 minutes before 9e92510c, and the rest on that commit.

## What was tried

Feeders had 2 to 9 sections, two ties and sometimes a loop. Six stories in ten ran behind the ordinary relay. Deeper feeders were not tried.

| rule | stories |
| --- | --- |
| An island's 2 s | Recloses, short returns of the source, restarts in a dead time, dead sensors, and an outage 300 s earlier that might leave a stale time |
| Equal lengths of current | A nearer fault 1 to 6 ms outside twice `stamp_ms`, in an island, with stamps of 15 to 35 ms |
| Dates of bars, calls, joins | Up to 12 orders, handles, trips and faults, with renewed holds, and closes up to 6 s old |
| Leave in hand | A hold just before or in an outage, cuts below it, and restarts, freezes, cut links and blinking sensors |
| Tallies, and restarts | The same with lost disks, whole sections restarting, and a few bypasses. None was aimed at a tally |

## What broke

0.8.0 has all four, and each needs four or more failed voltage sensors. The first three were repeated on real processes.

| promise | bug |
| --- | --- |
| One source | [A watch with no net flow lets a tie close onto an island](../known-issues/interlock/a-watch-with-no-net-flow-lets-a-tie-close-onto-an-island/about.txt) |
| Holds | [A shot that nobody saw gives leave to held line](../known-issues/interlock/a-shot-that-nobody-saw-gives-leave-to-held-line/about.txt) |
| Ride-through | [A passing fault is isolated at the next loss of supply](../known-issues/interlock/a-passing-fault-is-isolated-at-the-next-loss-of-supply/about.txt) |
| Right verdicts | [A restart across a reclose that held locates a healthy section](../known-issues/interlock/a-restart-across-a-reclose-that-held-locates-a-healthy-section/about.txt) |

## The tests

The edits that came with these rules, to tests, regressions and mutants, are as strict as what they replace. That is from reading: no mutant was run.

- `trip-renews-the-island` is now taken out only along with `watch-may-miss-a-shot`, so no test misses it alone.
- `evidence/timing/cut_off.rs` has no mutant, and its own test shows only that the tie is early enough and waits 2 s in a sound story.
- The storm on 12,000 controllers leaves out its one known miss, which has a test of its own.

## Leads

- The checker seems to raise a false Ride-through behind the ordinary relay, in 0.8.0 too. An operator closes a held recloser onto a fault, and it trips before its hold is unlatched.
  It never recloses, but the checker says that it was "still reclosing".
- Two stories with seven or more dead sensors and a short loss of the source break Ride-through on about a quarter of seeds, in both releases. They were not traced.
- A member that takes a new boundary late begins its tally late. With a dead sensor, its tally might then match across a spell that it missed.
