# The whole storm had no valid run on 12,000 processes (K43)

**Found by** the measurements of each release.

**How it showed.** On one machine of 32 cores every run was void. Controllers waited up to 7 s for a core, which could break Own switch, and syncs took up to 5.6 s.

**Cause.** The storm's peak filled the machine, and fair scheduling starved the few controllers that had real work. The logs' threads kept their turn at the disk while they waited for a core. Each move also made about ten syncs.

**Fix.** On a crowded host the controllers and their logs' threads take turns in the order in which they woke, on separate cores. There are fewer syncs and wake-ups, and each wake-up costs less. [The journal](../../a-valid-twelve-thousand.md) has each change's gain.

**Test.** `scripts/measure_storm.py --strict` on an idle machine of 32 cores. Five fresh seeds of five were valid, and 0.8.0 was void on the three of them that it ran. CI doesn't run it.

**Cost.** It needs real-time priority. The margin is thin, and a busy hypervisor or disk still voids a run: three more seeds were void on a machine that lost 1.5 to 11 cores to its hypervisor.
