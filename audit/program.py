"""Runs the program that is audited."""

import json
import os
import subprocess
from pathlib import Path

from .grid import Unusable
from .timeline import Json

ROOT = Path(__file__).resolve().parent.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
LARKSPUR = Path(os.environ.get("LARKSPUR", TARGET / "release" / "larkspur"))


def larkspur(*words: object) -> None:
    subprocess.run([LARKSPUR, *map(str, words)], check=True)


def check(folder: Path) -> Json:
    """The checker's report on the record in this folder."""
    files = [folder / name for name in ("grid.json", "scenario.json", "trace.jsonl")]
    done = subprocess.run([LARKSPUR, "check", *files, "--json"], capture_output=True, text=True, check=False)
    if not done.stdout:
        raise Unusable(f"`larkspur check` gave no report: {done.stderr}")
    report: Json = json.loads(done.stdout)
    return report
