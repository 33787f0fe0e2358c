#!/usr/bin/env python3
"""Runs the test of each open bug. Each is expected to fail.

A case is a folder with `about.txt`, and either a script `run` or a `grid.json` and a `scenario.json` for `sim`.
A script exits with 1 if the bug shows, 0 if not, and 77 if this machine lacks something that it needs.
One that can try too few seeds to tell a cure from chance exits with 78 in place of 0.
Exit status: 0, or 1 if a case no longer shows its bug or can't be played.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
LIMIT_S = 300
ON_THE_CLOCK = ("timeout", LIMIT_S)
# A simulation runs at idle priority in CI, where only its processor time tells whether it is stuck.
ON_THE_PROCESSOR = ("prlimit", f"--cpu={LIMIT_S}")
OTHER_SEEDS = 40
SHIFTED_SEEDS = 120
MOST_SHIFT_MS = 50
# A bug that shows this often in the last landing would be missed by chance once in 150 times.
FEWEST_TO_MISS = 5
TOO_RARE = 78
SCRIPT_TRIES = 5
CANNOT_RUN_HERE = 77


@dataclass(frozen=True)
class Result:
    verdict: str
    last_words: str
    fails_the_check: bool


def run(*words: object) -> tuple[int, list[str]]:
    command = [*map(str, words)]
    ran = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False)
    has_crashed = "Traceback (most recent call last)" in ran.stderr
    return 2 if has_crashed else ran.returncode, (ran.stdout.strip() or ran.stderr.strip()).splitlines() or [""]


def variants(case: Path) -> Iterator[tuple[str, dict[str, Any]]]:
    """A change to the controller moves the timing that a bug needs, so other seeds and nearby times are tried too."""
    scenario = json.loads((case / "scenario.json").read_text(encoding="utf-8"))
    yield "", scenario
    for seed in range(1, OTHER_SEEDS + 1):
        yield f"--seed {seed}", scenario | {"seed": seed}
    for seed in range(OTHER_SEEDS + 1, OTHER_SEEDS + SHIFTED_SEEDS + 1):
        rng = random.Random(seed)
        # The order of the events stays, and so do the gaps on either side of the one that grows.
        gap_ms = rng.choice([event["at_ms"] for event in scenario["events"]] or [0])
        shift_ms = round(MOST_SHIFT_MS * rng.random() ** 2, 3)
        events = [it | {"at_ms": it["at_ms"] + shift_ms * (it["at_ms"] >= gap_ms)} for it in scenario["events"]]
        yield f"--seed {seed}, {shift_ms} ms later from {gap_ms} ms", scenario | {"seed": seed, "events": events}


def showings(case: Path, binaries: Path) -> Iterator[tuple[int, list[str]]]:
    """A run counts only if it breaks a promise that `about.txt` names, or any other bug could stand in for this one."""
    about = (case / "about.txt").read_text(encoding="utf-8")
    for number, (name, scenario) in enumerate(variants(case)):
        with tempfile.TemporaryDirectory() as out:
            files = (case / "grid.json", Path(out) / "variant.json")
            files[1].write_text(json.dumps(scenario), encoding="utf-8")
            status, lines = run(*ON_THE_PROCESSOR, binaries / "larkspur", "sim", *files, "--out", out)
        complaints = [line for line in lines if line.startswith("The harness broke its own rules")]
        broken = [line for line in lines if line.startswith("Broken: ")]
        if complaints and "Breaks the lab's own rules" in about:
            yield 1, complaints
        elif status not in (0, 1):
            # A shift can make a scenario invalid.
            if number <= OTHER_SEEDS:
                yield status, lines
        elif broken and any(promise in about for promise in broken[0].removeprefix("Broken: ")[:-1].split(", ")):
            yield 1, [f"{broken[0]} {name}".strip()]


def simulate(case: Path, binaries: Path, landing: Path | None) -> tuple[int, list[str]]:
    if shown := next(showings(case, binaries), None):
        return shown
    if landing:
        before = [status for status, _ in islice(showings(case, landing), FEWEST_TO_MISS)]
        if before and len(before) < FEWEST_TO_MISS and set(before) == {1}:
            return TOO_RARE, [f"It doesn't show, but the last landing shows it in only {len(before)} of those runs."]
    return 0, ["No seed breaks a promise that its about.txt names."]


def run_script(case: Path, binaries: Path) -> tuple[int, list[str]]:
    """A script that runs in real time may miss the moment that its bug needs. To show the bug once proves it."""
    for attempt in range(1, SCRIPT_TRIES + 1):
        status, lines = run(*ON_THE_CLOCK, case / "run", binaries)
        if status in (1, CANNOT_RUN_HERE, TOO_RARE):
            break
        print(f"{f'missed on try {attempt}':20}{case.relative_to(HERE)}: {lines[-1][:200]}", flush=True)
    return status, lines


def kind(case: Path) -> str:
    return "scripted" if (case / "run").exists() else "simulated"


def play(case: Path, binaries: Path, landing: Path | None) -> Result:
    status, lines = run_script(case, binaries) if kind(case) == "scripted" else simulate(case, binaries, landing)
    harmless = {1: "failed as expected", CANNOT_RUN_HERE: "NOT RUN", TOO_RARE: "too rare to tell"}
    verdict = harmless.get(status, "COULD NOT BE PLAYED" if status else "PASSED")
    return Result(verdict, lines[-1][:200], fails_the_check=status not in harmless)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with larkspur and larkspur-node")
    parser.add_argument("names", nargs="*", help="run only the cases whose path holds one of these")
    parser.add_argument("--jobs", type=int, default=1, help="a core can carry two scripts")
    parser.add_argument("--only", choices=["simulated", "scripted"], help="run only that kind")
    parser.add_argument("--landing", type=Path, help="the last landing's folder, to tell a cured bug from a rare one")
    options = parser.parse_intermixed_args()
    cases = [about.parent for about in sorted(HERE.glob("*/*/about.txt"))]
    chosen = [case for case in cases if any(name in str(case.relative_to(HERE)) for name in options.names or [""])]
    chosen = [case for case in chosen if options.only in (None, kind(case))]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda case: play(case, options.binaries.resolve(), options.landing), chosen))
    for case, result in zip(chosen, results, strict=True):
        print(f"{result.verdict:20}{case.relative_to(HERE)}: {result.last_words}")
    return 1 if any(result.fails_the_check for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
