#!/usr/bin/env python3
"""Samples what a lab's controllers on this machine do with their time, for scripts/measure_time.py.

Give it the process id of `larkspur host`, or of `larkspur run` on one machine. It prints a line of JSON twice a second
until that process ends. Each has the seconds that one controller in eight has spent in each way since the last line.
"""

import argparse
import json
import os
import time
from collections import Counter
from pathlib import Path

PERIOD_S = 0.5
ONE_IN = 8
TICKS = os.sysconf("SC_CLK_TCK")


def stat(folder: Path) -> list[str]:
    """The fields after the program's name, so the state comes first."""
    return (folder / "stat").read_text().rsplit(")", 1)[1].split()


def controllers(parent: int) -> list[Path]:
    children = (it for task in Path(f"/proc/{parent}/task").iterdir() for it in (task / "children").read_text().split())
    return [Path("/proc", it) for it in children if int(it) % ONE_IN == 0]


def totals(process: Path) -> dict[str, float]:
    fields = stat(process)
    waited_ns = int((process / "schedstat").read_text().split()[1])
    return {"user": int(fields[11]) / TICKS, "kernel": int(fields[12]) / TICKS, "core": waited_ns / 1e9}


def is_on_disk(process: Path) -> bool:
    return any(stat(task)[0] == "D" for task in (process / "task").iterdir())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    parent = parser.parse_args().pid
    last: dict[Path, dict[str, float]] = {}
    last_at = time.time()
    while Path(f"/proc/{parent}").exists():
        time.sleep(PERIOD_S)
        at = time.time()
        spent: Counter[str] = Counter()
        latest = {}
        try:
            processes = controllers(parent)
        except OSError:
            continue
        for process in processes:
            try:
                latest[process] = totals(process)
                on_disk = is_on_disk(process)
            except OSError:
                # It, or one of its threads, has just ended.
                continue
            if process in last:
                spent.update({way: latest[process][way] - before for way, before in last[process].items()})
                spent.update({"all": at - last_at, "disk": (at - last_at) * on_disk})
        print(json.dumps({"at": at, **spent}), flush=True)
        last, last_at = latest, at


if __name__ == "__main__":
    main()
