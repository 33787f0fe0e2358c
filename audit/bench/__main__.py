"""Audits a fleet of real controllers and DNP3 drivers on bench relays. See docs/developers/audit.md."""

import argparse
import asyncio
import importlib.util
import json
import os
import sys
import tempfile
from pathlib import Path

from ..grid import Grid, Unusable
from ..program import LARKSPUR, TARGET
from ..record import read_lines
from .judge import findings, judge, table


def make_record(folder: Path, seed: int, rounds: int) -> None:
    from .rounds import play

    if not LARKSPUR.exists():
        raise Unusable(f"{LARKSPUR} is missing. Build it, or name another in LARKSPUR.")
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise Unusable(f"{folder} is not empty")
    print(f"Seed {seed}. The record goes to {folder}.", flush=True)
    asyncio.run(play(folder.resolve(), seed, rounds))


def find_packages() -> None:
    """Starts again under the Python that .ci/prepare.sh makes, if this one lacks the DNP3 stacks."""
    if all(importlib.util.find_spec(name) for name in ("py1815", "opendnp3", "pymodbus")):
        return
    python = TARGET / "venv" / "bin" / "python"
    if not python.exists() or Path(sys.executable) == python:
        raise Unusable("it needs the Python packages py1815, pymodbus and yadnp3, which .ci/prepare.sh installs")
    os.execv(python, [str(python), "-m", "audit.bench", *sys.argv[1:]])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.bench", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="draws the grid and the schedule")
    parser.add_argument("--rounds", type=int, default=6, help="each takes about a minute")
    parser.add_argument("--out", type=Path, help="an empty folder for the record; by default a temporary one")
    parser.add_argument("--judge-only", type=Path, metavar="FOLDER", help="judges an earlier record again")
    given = parser.parse_args()
    try:
        folder = given.judge_only
        if not folder:
            find_packages()
            folder = given.out or Path(tempfile.mkdtemp(prefix="bench-audit-"))
            make_record(folder, given.seed, given.rounds)
        lines = read_lines(folder / "record.jsonl")
        end = next((index for index, line in enumerate(lines) if line["ev"] == "done"), None)
        if end is None:
            raise Unusable("the record was cut short")
    except (Unusable, OSError) as error:
        print(f"The audit could not be made: {error}", file=sys.stderr)
        return 2
    verdicts = judge(Grid(json.loads((folder / "grid.json").read_text())), lines[: end + 1])
    print(*table(verdicts), *findings(verdicts, lines[0]["t"]), sep="\n")
    return verdicts.exit_status(timed=True)


if __name__ == "__main__":
    sys.exit(main())
