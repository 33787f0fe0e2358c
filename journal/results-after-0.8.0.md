# The speed work after 0.8.0, in the simulator

0.8.0 (54b1331c) and a8d9e5b8 played the same fresh storms in turn, behind the ordinary relay, in three batches of six. No storm broke an "always" promise in either.

```sh
larkspur bench quick --rows faults,whole,dead,slow-boots,solar --runs 6 --no-rival --seed 9990000   # then 9990010 and 9990020
```

| storm | on time in 0.8.0, % | after | median in 0.8.0, s | after | deadlines missed in 0.8.0 | after |
| --- | --- | --- | --- | --- | --- | --- |
| `faults` | 99.34; 98.37; 99.68 | 99.19; 98.51; 99.76 | 1.37; 1.39; 1.37 | 1.23; 1.31; 1.26 | 31 | 33 |
| `whole` | 91.52; 93.67; 94.72 | 90.79; 95.18; 96.49 | 3.50; 3.34; 3.27 | 3.34; 3.14; 3.24 | 141 | 157 |
| `dead` | 81.92; 84.36; 84.45 | 81.74; 84.13; 84.38 | 1.39; 1.41; 1.38 | 1.26; 1.31; 1.27 | 214 | 214 |
| `slow-boots` | 45.73; 46.76; 43.23 | 46.66; 49.72; 43.75 | 2.02; 1.84; 1.89 | 1.90; 1.75; 1.75 | 116 | 108 |
| `solar` | 79.84; 75.36; 75.78 | 83.91; 80.98; 81.18 | 4.43; 4.67; 4.78 | 3.89; 4.23; 4.15 | 1,671 | 1,423 |

- **`whole` gained 0.9 ±0.8 points, and lost in one batch.** These seeds are kinder than 0.8.0's own, which gave 92.0%. So the goals of 95.5% and 2.7 s are not met, and [reboots and orders stand in the way](what-a-late-close-waits-for.md).
- **`solar` gained 5.0 ±0.5 points,** to a mean of 82.0%, where the goal was 83%. Two smaller comparisons of parts of this work had found no gain, within ±1.2 and ±2.3. We have not found which change the gain needs.
- `dead` lost 0.1 to 0.2 points in each batch, which is not traced.
- More restored load is dropped again in `solar`: 269, 758 and 476 kW a storm, against 36, 797 and 0.
- `whole` sends 9% fewer datagrams.

[The storm on real processes](a-valid-twelve-thousand.md) is where the work gained most.

## What the whole of CI found

Each change had passed its own crates' tests and a few thousand seeds. The first two whole runs shared the machine with other work, starved, and were given up. The third found what only the changes together, or CI's many seeds, could show:

| check | what it found |
| --- | --- |
| `swarms` | A `release` that was done before its sync, after a freeze, and a `close` that waited for a cut that another switch had made |
| `model` | [An old livelock of loans](bugs/capacity/a-passed-audit-ends-the-next-at-once.md), and two walks that break a promise |
| `test-virtual` | [A test that rested on a coin](bugs/lab-and-checks/a-test-of-old-images-rested-on-a-coin.md), and [a flaw in a judge](bugs/lab-and-checks/a-replay-lets-a-rival-take-the-room.md) |
| `mutants` | With `handshake` taken out, the link's model ran for 25 minutes without an end. A search for a mutant's test has no time limit |

Run the model and the swarms after each change to the interlock or the desk, and not after all of them.
