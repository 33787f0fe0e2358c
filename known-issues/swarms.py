#!/usr/bin/env python3
"""Runs every profile of the swarm from seed 0, and compares the runs that fail with those that are known to.

Each known one has its files in `swarm/PROFILE-SEED/`, with the promise that it breaks in `failure.txt`.
Exit status: 0 if the two agree, 1 if not, 2 if a swarm could not be run.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KNOWN = Path(__file__).resolve().parent / "swarm"
SEEDS = {
    "faults": 2_000,
    "reboots": 2_000,
    "failures": 2_000,
    "operators": 2_000,
    "all": 20_000,
    "holds": 5_000,
    "switchgear": 5_000,
    "sensors": 5_000,
    "worn": 500,
}
FAILURE = re.compile(r"^(.+)\n  With \d+ switches .*\n  larkspur sim .*/seed-(\d+)/grid\.json", re.MULTILINE)


def search(larkspur: Path, profile: str, out: Path) -> None:
    """Leaves a folder in `out` for each run that fails."""
    seeds = str(SEEDS[profile])
    options = ["--profile", profile, "--seeds", seeds, "--keep", seeds, "--unshrunk", "--out", str(out)]
    ran = subprocess.run([larkspur, "verify", "swarm", *options], stdout=subprocess.PIPE, text=True, check=False)
    print(f"== {profile}\n{ran.stdout}", flush=True)
    failures = FAILURE.findall(ran.stdout)
    if ran.returncode != (1 if failures else 0) or f"\n{len(failures)} of {seeds} runs failed" not in ran.stdout:
        sys.exit(2)
    for sentence, seed in failures:
        folder = (out / f"seed-{seed}").rename(out / f"{profile}-{seed}")
        (folder / "failure.txt").write_text(f"{sentence}\n", encoding="utf-8")


def broken_promises(folder: Path) -> set[tuple[str, str]]:
    """Each run's name, and the promise that it breaks."""
    files = folder.glob("*/failure.txt")
    return {(file.parent.name, file.read_text(encoding="utf-8").split(":")[0]) for file in files}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path, help="the program")
    parser.add_argument("--record", action="store_true", help="replace the known runs with those that fail now")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        for profile in SEEDS:
            search(options.larkspur, profile, Path(scratch))
        found, known = broken_promises(Path(scratch)), broken_promises(KNOWN)
        if options.record:
            shutil.rmtree(KNOWN, ignore_errors=True)
            shutil.copytree(scratch, KNOWN)
    for name, promise in sorted(found - known):
        print(f"{name} breaks {promise}, which is not a known issue.")
    for name, promise in sorted(known - found):
        print(f"{name} no longer breaks {promise}. If its kept files pass too, make them a regression.")
    print(f"{len(found & known)} runs failed as expected.")
    return 0 if found == known or options.record else 1


if __name__ == "__main__":
    sys.exit(main())
