"""`larkspur study`, and what it wrote."""

import csv
import json
import subprocess
import tempfile
from pathlib import Path

from .case import BIN, need


def ieee123():
    """What `import` makes of IEEE123Master.dss, with no options."""
    return json.loads(Path(__file__).with_name("ieee123.grid.json").read_text())


class Study:
    def __init__(self, grid, *options):
        with tempfile.TemporaryDirectory(prefix="lark") as folder:
            Path(folder, "grid.json").write_text(json.dumps(grid))
            words = [BIN / "larkspur", "study", "grid.json", *map(str, options)]
            ended = subprocess.run(words, cwd=folder, check=False, capture_output=True, text=True, timeout=40)
            need(ended.returncode in (0, 1), ended.stderr)
            self.exit, self.said = ended.returncode, ended.stdout
            tables = {
                it.stem: list(csv.DictReader(it.read_text("utf-8-sig").splitlines()))
                for it in Path(folder, "study").glob("*.csv")
            }
        self.faults, self.candidates = tables["faults"], tables.get("candidates", [])

    def customer_minutes(self):
        """A year's, with automation."""
        return next(float(line.split("|")[3]) for line in self.said.splitlines() if line.startswith("| CMI"))

    def saving(self, change, place):
        return sum(float(it["cmi_saved"]) for it in self.candidates if (it["change"], it["place"]) == (change, place))
