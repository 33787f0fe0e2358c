"""Runs the program that is audited."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from .grid import Unusable
from .record import write_lines
from .timeline import Json

ROOT = Path(__file__).resolve().parent.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
LARKSPUR = Path(os.environ.get("LARKSPUR", TARGET / "release" / "larkspur"))


def larkspur(*words: object) -> None:
    subprocess.run([LARKSPUR, *map(str, words)], check=True)


def check_another(folder: Path, trace: list[Json]) -> Json:
    """The checker's report on this trace, in place of the folder's own."""
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as file:
        write_lines(Path(file.name), trace)
        return check(folder, Path(file.name))


def check(folder: Path, trace: Path | None = None) -> Json:
    """The checker's report on the record in this folder."""
    files = [folder / "grid.json", folder / "scenario.json", trace or folder / "trace.jsonl"]
    done = subprocess.run([LARKSPUR, "check", *files, "--json"], capture_output=True, text=True, check=False)
    if not done.stdout:
        raise Unusable(f"`larkspur check` gave no report: {done.stderr}")
    report: Json = json.loads(done.stdout)
    return report
