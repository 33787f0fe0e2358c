# A new user's trial of 0.6.0

A model that had not seen the project tried commit f3993a61 by the README, the docs and the changelog, on a busy shared machine. Later fixes were not tried.

| trial | result |
| --- | --- |
| A fresh clone, and the README's two commands on two cores | The demo held every promise. Of the tests, 1,846 passed, 1 failed and 41 are ignored, in 12 minutes with `--no-fail-fast`. They were compiled beforehand on more cores, with no debug information. |
| `cargo install --locked --git file://...` | Both programs were installed. |
| `cargo package --workspace --no-verify`, and an install from the unpacked crates through `[patch.crates-io]` | The same. Cargo warns that no manifest names a repository. |
| `larkspur demo`, 20 times on two cores | 19 held every promise. One said that the lab had fallen behind, and exited with 2. None ended on a false `no_capacity`. Healthy load left dark was 2,560 kW in 18 runs, 2,420 kW in one and 4,533 kW in one. |
| Generated and imported grids, scenarios and traces of 0.3.0, 0.4.0 and 0.5.0 | All open. The traces of 0.4.0 and 0.5.0 get the same verdicts and figures as from their own checkers. That of 0.3.0 fails the stricter one, as the changelog warns. |
| Their folders, logs and SCADA point lists | Every logged move (17, 20 and 18) and every row (25, 68 and 68) is unchanged. 0.3.0 had no driver, so its logs came from its lab. |

## The upgrade

Four feeders with 13 switches and three ties ran behind 0.5.0's Modbus drivers, on bench relays. They had a standing fault, a hold beside a tie, a tag on a dark section, a tag on a live one, and one feeder with automation off.

All five survived and bound. Closes onto the fault and into both tags were refused, the tie left the held section dark, and the feeder that was off isolated a new fault and restored nothing.
Each was then lifted, and the next fault was healed 1.4 s after its first trip. The bench saw no unsafe move.

The result was the same with maps that have a `log`, with `"accept": ["no_log"]`, and with old maps, which drop the feeders to advise only until they are mended.
It was also the same straight from 0.4.0, whose tags need `untag --unknown-holders`.

## What it found

- **The failed test raced the trace.** `the_events_have_every_move_and_who_did_what_and_the_report_follows_from_them` read the trace once, just after a move.
  In ten moves on a lab cluster, the trace lagged `ask events` every time, and matched it 74 to 150 ms after the order's answer. The test now waits for the last move, and then compares as before.
- **The upgrade steps lacked three facts.** They had the maps edited while 0.5.0 ran, though its driver won't start on a new map. They didn't mention `positive`. And step 6 is refused for a grid with no `flag_ms`, which only the table below it said.
- **`status` lags `automation on`.** Straight after "done", it still showed switches on advise only in 7 of 10 tries, and in none 0.3 s later. This is not mended.
- **`why` says "Untag e2 to lift it" of a tag with unknown holders.** That plain `untag` is refused, and the refusal names the right option. This is not mended either.
