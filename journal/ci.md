# The checks: build once, and share the machine

## The problem

At 0.5.0 `.ci/run` took 2,259 s on 32 cores, and a step that failed by chance had twice kept finished work out. Five scripts built the command again with other
features, seven checks with real processes took turns while they mostly slept, and the regressions ran on one thread. Recording the swarm's expected failures
once rewrote 190 files. The 26 known issues that had a script could never fail the run.

A review put the work at four minutes of 32 cores. That was too low, since it had not timed the mutants, the public grids or the browsers:

| piece, at e293cbeb | core-seconds |
| --- | --- |
| Swarms | 2,280 |
| Mutants, with their own build | 2,060 |
| Builds: tests; release; clippy | 1,490; 970; 280 |
| Model check | 1,460 |
| Public grids; seeded imports | 1,450; 300 |
| Browsers; `cargo test` | 450; 430 |
| All the rest | 690 |

That is 11,900 core-seconds, a floor of 6.2 minutes on 32 cores. The checks for bars, verdicts, the keeper and the drivers have since added about a third.

## What was chosen

- **One build of each kind**, before any check starts. The long runs on real processes use the test build's test programs, and are given the path of the release command.
- **Real-time checks get cores of their own, and virtual-time work runs at idle priority on all 32.** The review proposed 14 cores for the first and 18 for the second.
  That was not tried: 7,700 core-seconds on 18 cores is already 7 minutes after the builds. A waking process displaces idle work at once.
- **The mutants' patience is counted in processor time.** At idle priority a limit on the clock means nothing. Their swarm runs in pieces of 100 seeds and stops at the first new failure.
  Alone that would have been laxer, since a change of timing can move an open bug into a piece that had none. So a promise that any piece breaks untouched catches nothing.
- **Each mutant first meets the check that caught it last.** All the others are still tried before it counts as a survivor.
- **Expected failures are one generated list.** A failure enters it only if an open bug's `wording.txt` matches. This sorts by symptom, which is not always by cause.
  Naming each seed's bug by hand was rejected, because every change to the controller draws other seeds.
- **A scripted known issue fails the run if it never shows in five tries.** One showing proves the bug, so more tries can't hide a fix.

## What went wrong

- The first version gave the browsers eight cores, at four for each file. On a busy machine they took 900 s, of which one test in Firefox took 320. They now have two cores for each file, and the long files are split.
- A second reader found three ways for that version to pass when it should fail: a check whose shell was killed, a model walk that crashed, and an audit that crashed.
- The storms on real processes were first given six cores beside the rest. In both runs of the largest, on 2,000 processes, a controller waited 1.7 to 3.8 s for a core, and once that gave false reasons. They now run last and alone.
- One search of the model starts from where each of six walks has got to. Once the interlock kept its own time, seed 2's start had 718,000 states with no choice at all, probably because it leaves many delays that may end in any order.
  With one choice and one deviation it had not finished after 5,000 core-seconds, where the other five take 750,000 states together and all six took 343,000 at 0.5.0. It now runs with no choice, and seed 6 has its place.
  That is a choice of seeds by their cost. The search should instead bound what it inherits from the walk.
  It then kept at most three delays, and that was not enough. After the rules for fault records changed, seed 5's start had 25,000 states with no choice, and 2.0 million with one.
  With a deviation too it had not finished after 9,000 core-seconds, where each of nine other seeds takes 62 at most. We don't know whether it is only large, or has no end, which would be a livelock.
  It now runs with no deviation, and seeds 7 to 9 were added at the full bound. [It was only large](moves-at-a-wrong-time.md#the-search-from-seed-5), as far as any later search reached.
- Idle priority starves beside any other work. With other builds and swarms on the machine, the virtual-time checks had not finished after 27 minutes. The run wants a machine to itself.

## What was still a lottery

Several checks play one seeded storm and demand every deadline of it. Storms miss a deadline often enough that any change to the controller's timing can fail one.
They have found real regressions that way, so they stay. The cure is a controller that misses fewer. [They are now compared with the last landing](comparing-with-the-last-landing.md).

## The audit on real processes needs the machine

We gave it four cores beside the other checks, and it passed here and then failed a whole run elsewhere, whose output was cut before the cause. On four cores of a busy machine it failed 19 of 20 runs. Its 600 controllers starved,
and beside a build their syncs took over 500 ms, which voids a run. With sixteen cores and no disk to wait for, the same build passed 14 of 14. It now runs alone again, and `.ci/run` ends with the last lines of each failure.

The starved runs did find real faults. An order that had been refused as too old acted when it was repeated, and that is mended. Three more are not:

- A starved controller dates a handle's hold late, and refuses a `close` because the hold "may be newer".
- Behind a slow disk, an `open` is answered before an earlier `release` is refused.
- A close that times out can give a shortfall that has passed. That came once, in a run with cores to spare. Its likely cause has since been [taken out](orders.md).

## After 0.7.0

- **The quick checks come first,** and a line says whether they passed. They don't stop the run, since one whole run should show every failure.
- **Each mutant runs only its named test.** Six were caught by the regressions, and played all 760 of them. They now name one folder. Fourteen were caught only by random walks: thirteen now have a direct test, and one a regression.
  One had been "caught" by a test that pinned its failing seeds, and two by a line of a table in a test's output. The patched copy is now written only where it differs, so it isn't built again.
- **`growth` once counted 201 controllers of 200,** from a listing of `/proc`. The launcher now writes each process id down. It runs beside the other checks again, on five cores: it gained 1.4 KiB of the 4 allowed on four cores of a machine whose load was 70.
- **The DNP3 soak failed once under load.** It passed three times on one core of its own. At a low priority on a busy core, drivers lost their relays, which Python plays, and then presumed holds that left line dark.
  With no mishap drawn, that fails the soak. That is the likely cause, though the run that failed was not kept, and ours drew mishaps. Its four sites had exactly the two cores that they need, and now have three.
- **The false `low_voltage` on case533 is still untraced.** Forty network seeds of that storm in the simulator give no false answer, and two are late. So it needs the timing of real processes. Its trace is now kept, and it still fails `storms`.
- **Three scripts of known issues showed their bug only on chosen seeds.** After a change of timing, one would have searched for 25 minutes and then failed the run. They now say that they can't tell.
