"""A running cluster, of the two-feeder example unless a case gives its own grid."""

import json
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

GRID = Path(__file__).resolve().parents[2] / "examples" / "two-feeders.grid.json"


class Cluster:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = [str(word) for word in (self.program, *words)]
        return subprocess.run(line, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False)

    def event(self, do: str, **fields: object) -> None:
        self.command("cluster", "event", self.folder, json.dumps({"do": do, **fields})).check_returncode()

    def ask(self, words: str) -> str:
        ran = self.command("ask", self.folder, *words.split())
        print(f"{words}: {ran.stdout.strip() or ran.stderr.strip()}")
        return ran.stdout


def main(shows_bug: Callable[[Cluster], bool], grid: Path = GRID) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(sys.argv[1]) / "larkspur", Path(folder) / "lab")
        cluster.command("cluster", "up", grid, cluster.folder, "--no-web").check_returncode()
        try:
            is_wrong = shows_bug(cluster)
        finally:
            cluster.command("cluster", "down", cluster.folder)
    sys.exit(1 if is_wrong else 0)
