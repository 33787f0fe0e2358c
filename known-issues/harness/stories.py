"""Plays a story on many network seeds in `sim`, or once on real processes with --real. Usage: run FOLDER_OF_BINARIES [--control] [--real]"""

import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONTROL, REAL = "--control" in sys.argv, "--real" in sys.argv


def at(ms, do, **fields):
    return {"at_ms": ms, "do": do, **fields}


def feeder(letter, source, length):
    """Sections a1, a2, ... behind the breaker BA and the switches A1, A2, ..."""
    names, upper = [f"{letter}{i}" for i in range(1, length + 1)], letter.upper()
    breaker = {"id": f"B{upper}", "ends": [source, names[0]], "kind": "breaker", "normal": "closed", "rating_kw": 9000}
    switches = [
        {"id": f"{upper}{i}", "ends": names[i - 1 : i + 1], "kind": "switch", "normal": "closed"}
        for i in range(1, length)
    ]
    return {
        "sources": [{"id": source}],
        "sections": [{"id": it, "load_kw": 100} for it in names],
        "switches": [breaker, *switches],
    }


def grid(*feeders, ties=()):
    whole = {key: [it for part in feeders for it in part[key]] for key in ("sources", "sections", "switches")}
    whole["switches"] += [{"id": name, "ends": ends, "kind": kind, "normal": "open"} for name, kind, *ends in ties]
    return {"format": 1, "name": "a case", **whole}


def first_break(network, events, duration_ms, seed, relay):
    scenario = {
        "format": 1,
        "seed": seed,
        "duration_ms": duration_ms,
        "network": {"loss": 0.05, "late_share": 0.02},
        "events": events,
    }
    with tempfile.TemporaryDirectory() as home:
        Path(home, "grid.json").write_text(json.dumps(network))
        Path(home, "scenario.json").write_text(
            json.dumps(scenario | ({"skew_ms": 100, "stamp_ms": 35} if relay else {}))
        )
        words = [
            Path(sys.argv[1]).resolve() / "larkspur",
            "run" if REAL else "sim",
            "grid.json",
            "scenario.json",
            "--out",
            "out",
        ]
        ran = subprocess.run(words, cwd=home, capture_output=True, text=True, check=False)
    if ran.returncode not in (0, 1):
        print("HARNESS FAILED:", (ran.stderr or ran.stdout).strip()[-200:])
        sys.exit(2)
    return re.search(r"^Broken \(.*\n\s*(.*)", ran.stdout, re.MULTILINE)[1] if ran.returncode else None


def judge(story, seeds, relays=(False,)):
    """`story(seed)` gives the grid, the events and the duration."""
    plays = [(seed, relay) for seed in seeds for relay in relays if not (REAL and relay)]
    with ThreadPoolExecutor(2) as pool:
        breaks = [it for it in pool.map(lambda play: first_break(*story(play[0]), *play), plays) if it]
    print(f"{len(breaks)} of {len(plays)} runs break a promise.", *breaks[:1])
    sys.exit(bool(breaks))
