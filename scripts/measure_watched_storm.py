#!/usr/bin/env python3
"""Plays whole storms on real processes, each with a watching console and without, and compares their on-time shares.

Exit status: 0, or 1 if the lab failed any run.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from measure_console import get
from relay import Relay

LOSS = 0.05


class Run(NamedTuple):
    status: int
    on_time: float
    cores: float
    own_kbit_s: float
    console_kbit_s: float


def watch(larkspur: Path, out: Path, lab: subprocess.Popen[bytes]) -> int:
    """Runs a console until the storm ends, and returns the bytes that it has put on the air."""
    while not (out / "operator.json").exists():
        assert lab.poll() is None, "the lab did not start"
        time.sleep(0.05)
    with Relay(out, out.with_name("console"), LOSS) as relay:
        command: list[str | Path] = [larkspur, "console", out.with_name("console"), "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
            try:
                assert console.stdout
                url = console.stdout.readline().split()[-1]
                began = (out / "operator.json").stat().st_mtime
                lasts_s = json.loads(out.with_name("storm.json").read_text())["duration_ms"] / 1000
                time.sleep(began + lasts_s - time.time())
                assert any(line["event"] == "opened" for line in get(url, "changes/0")["lines"]), "it saw no move"
                return relay.counts()["bytes"]
            finally:
                console.kill()


def play(larkspur: Path, folder: Path, is_watched: bool) -> Run:
    out, inputs = folder / ("watched" if is_watched else "alone"), [folder / "grid.json", folder / "storm.json"]
    with subprocess.Popen([larkspur, "run", *inputs, "--out", out], stdout=subprocess.DEVNULL) as lab:
        console_bytes = watch(larkspur, out, lab) if is_watched else 0
    judged = subprocess.run([larkspur, "check", "--json", *inputs, out], stdout=subprocess.PIPE, check=False)
    figures = json.loads(judged.stdout)["figures"]
    harness, seconds = figures["harness"], figures["controller_seconds"]
    return Run(
        status=lab.returncode,
        on_time=round(100 * figures["on_time_kw"] / figures["restorable_kw"], 2),
        cores=round(harness["cpu_ms"] / 1000 * figures["controllers"] / seconds, 2),
        own_kbit_s=round(harness["radio_bytes"] * 8 / 1000 / seconds, 2),
        console_kbit_s=round(console_bytes * 8 / 1000 / seconds, 2),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkspur", type=Path, default=Path("target/release/larkspur"))
    parser.add_argument("--controllers", type=int, default=2400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--storms", type=int, default=10)
    args = parser.parse_args()
    larkspur, costs, statuses = args.larkspur.resolve(), [], []
    for seed in range(args.seed, args.seed + args.storms):
        with tempfile.TemporaryDirectory() as folder:
            utility = f"utility --controllers {args.controllers} --out grid.json"
            for words in (utility, "storm grid.json --out storm.json"):
                command = [larkspur, *f"generate {words} --seed {seed}".split()]
                subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)
            # They take turns at going first.
            runs = {it: play(larkspur, Path(folder), it) for it in (seed % 2 == 0, seed % 2 == 1)}
        print(f"seed {seed}: alone {runs[False]}, watched {runs[True]}", flush=True)
        costs.append(runs[False].on_time - runs[True].on_time)
        statuses += [run.status for run in runs.values()]
    if len(costs) > 1:
        error = statistics.stdev(costs) / len(costs) ** 0.5
        print(f"Watching costs {statistics.mean(costs):.2f} points, with a standard error of {error:.2f}.")
    return int(any(statuses))


if __name__ == "__main__":
    sys.exit(main())
