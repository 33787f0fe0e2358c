"""Imports the model of a case, and plays a fault on it."""

import json
import subprocess
import tempfile
from pathlib import Path

from .case import right_if


class Case:
    def __init__(self, here, binaries, control, scratch):
        self.here, self.control, self.scratch = here, control, scratch
        self.program, self.grid = binaries / "larkspur", scratch / "grid.json"

    def larkspur(self, *words):
        run = subprocess.run([self.program, *map(str, words)], capture_output=True, text=True, timeout=25, check=False)
        said = (run.stdout + run.stderr).replace("│", "").replace("×", "")
        return run.returncode, " ".join(said.replace(f"{self.here}/", "").replace(f"{self.scratch}/", "").split())

    def imported(self, model, *options):
        """The exit status and the report. With --control, it takes the file `control` that has the same ending."""
        name = "control" + Path(model).suffix if self.control else model
        status, text = self.larkspur("import", self.here / name, "--out", self.grid, *options)
        assert status in (0, 2), text
        return status, text

    def tie_closes(self):
        """Whether T ends closed after a fault on n1."""
        scenario, out = self.scratch / "fault.json", self.scratch / "run"
        events = [{"at_ms": 3000, "do": "fault", "section": "n1"}]
        scenario.write_text(json.dumps({"seed": 1, "duration_ms": 15000, "events": events}))
        status, text = self.larkspur("sim", self.grid, scenario, "--out", out)
        assert status in (0, 1), text
        records = map(json.loads, (out / "trace.jsonl").read_text().splitlines())
        ends = {it["switch"]: it["to"] for it in records if it["ev"] == "position"}
        assert ends, "nothing tripped"
        return ends.get("T") == "closed"


def tie_keeps_limit(case, model, *options, solved, control, limit, unit, what, named=None):
    """`solved` and `control` are what the outside solver gives once N1 has opened and T has closed.

    It is right too if the import's refusal or report has the word `named`.
    """
    status, text = case.imported(model, *options)
    if named and not case.control and named in text.lower():
        return True, f"the import names {named}"
    if status == 2:
        return False, "import refuses a sound model: " + text
    value = control if case.control else solved
    is_past = value < limit if unit == "p.u." else value > limit
    if not case.tie_closes():
        return True, f"T stays open; closed, it would put {what} at {value} {unit}, where the limit is {limit}"
    return not is_past, f"T closes, which puts {what} at {value} {unit}, where the limit is {limit}"


def main(script, test):
    """`test` takes a Case, and returns whether the product is right, and what it saw."""

    def play(binaries, control):
        with tempfile.TemporaryDirectory() as scratch:
            return test(Case(Path(script).resolve().parent, Path(binaries), control, Path(scratch)))

    right_if(play)
