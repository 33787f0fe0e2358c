"""Imports the public models, faults every section, and compares the power flows with other programs'.

Usage: check.py TARGET_FOLDER GRIDS_FOLDER OUT_FOLDER
In CI, a fault that breaks a promise is set aside in $LARKSPUR_ASIDE, and `.ci/compare.py retry` judges it.
"""

import csv
import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from references import Changes, Matpower, OpenDss, Pandapower, Solution

TARGET, GRIDS, OUT = map(Path, sys.argv[1:])
ASIDE = os.environ.get("LARKSPUR_ASIDE")
STORM_NETWORK = {"loss": 0.05, "late_share": 0.02, "late_ms": 800}
MOST_LOSS_ERROR = 0.001
MOST_VOLTAGE_ERROR_PU = 0.0005
LOWEST_TRUE_PU = 0.9
# The two batteries of IEEE 9500 are set to charge.
CHARGING_KW = 300.0
# Each model, with its published load in kW.
MODELS = {
    "matpower/case16ci.m": 28700.0,
    "matpower/case33bw.m": 3715.0,
    "matpower/case70da.m": 5385.4,
    "matpower/case136ma.m": 18313.8,
    "matpower/case533mt_hi.m": 44620.6,
    "pandapower/cigre_mv.json": 44742.1,
    "pandapower/mv_oberrhein.json": 37116.0,
    "pandapower/simbench_1-MV-rural--0-sw.json": 17256.0,
    "pandapower/simbench_1-MV-urban--0-sw.json": 49707.0,
    "opendss/ieee123/123Bus/IEEE123Switches.dss": 3490.0,
    "opendss/ieee123/123Bus/IEEE123Master.dss": 3490.0,
    "opendss/ieee9500/Master-bal-initial-config.dss": 13669.0 + CHARGING_KW,
    "opendss/ieee9500/Master-unbal-initial-config.dss": 13669.0 + CHARGING_KW,
    "cim/IEEE123.xml": 3490.0,
}
# The same feeders again, in files that the reference programs aren't given.
NOT_COMPARED = {"IEEE123Master", "IEEE123"}


@dataclass
class Model:
    path: Path

    @property
    def name(self) -> str:
        return self.path.stem

    @property
    def folder(self) -> Path:
        return OUT / self.name

    @property
    def grid(self) -> Path:
        return self.folder / "grid.json"


def larkspur(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TARGET / "larkspur", *arguments], capture_output=True, text=True, check=False)


def check_import(model: Model, published_kw: float) -> list[str]:
    shutil.rmtree(model.folder, ignore_errors=True)
    model.folder.mkdir(parents=True)
    run = larkspur("import", model.path, "--out", model.grid)
    if run.returncode != 0:
        sys.exit(run.stderr)
    apart = re.findall(r"^  (?:on or above a substation bus|negative): (\S+) kW", run.stdout, re.MULTILINE)
    kw = sum(section["load_kw"] for section in json.loads(model.grid.read_text())["sections"]) + sum(map(float, apart))
    kw -= sum(map(float, re.findall(r"^Added to sections.*: (\S+) kW", run.stdout, re.MULTILINE)))
    return [f"{model.name} has {kw:.1f} kW, and not {published_kw}"] if abs(kw - published_kw) > 0.15 else []


def study(model: Model) -> tuple[str, list[str]]:
    # The yardstick's least shares were measured with ideal switchgear.
    run = larkspur("study", model.grid, "--ideal", "--out", model.folder)
    if run.returncode == 2:
        return f"| {model.name} | failed |", [run.stderr]
    with (model.folder / "faults.csv").open(encoding="utf-8-sig") as file:
        faults = list(csv.DictReader(file))
    restored, best = (sum(float(fault[column]) for fault in faults) for column in ("restored_kw", "best_kw"))
    bounds = sum(fault["best_is_exact"] != "true" for fault in faults)
    row = f"| {model.name} | {len(faults)} | {restored:,.0f} | {best:,.0f} | {restored / best:.2%} | {bounds} |"
    broken = sum(bool(fault["broken_how"]) for fault in faults)
    return row, [f"larkspur study {model.grid} --ideal  # {broken} faults break a promise"] if run.returncode else []


def fault(model: Model, number: int, section: str) -> tuple[dict[str, bool], list[str]]:
    """Returns where each switch that moved ends up, and any failure with the command that replays it."""
    scenario, out = model.folder / f"fault-{number}.json", model.folder / f"fault-{number}"
    events = [{"at_ms": 0, "do": "fault", "section": section}]
    scenario.write_text(json.dumps({"seed": number, "duration_ms": 7000, "network": STORM_NETWORK, "events": events}))
    run = larkspur("sim", model.grid, scenario, "--out", out)
    replay = f"larkspur sim {model.grid} {scenario} --out {out}"
    if run.returncode not in (0, 1):
        return {}, [f"{replay}  # {run.stderr}"]
    moves = [json.loads(line) for line in (out / "trace.jsonl").read_text().splitlines() if '"cause"' in line]
    moved = {move["switch"]: move["to"] == "closed" for move in moves if move["ev"] == "position"}
    broken = re.findall(r"^(\S.*?)  +BROKEN", run.stdout, re.MULTILINE)
    if run.returncode == 1:
        if not ASIDE:
            return moved, [f"{replay}  # {', '.join(broken)}"]
        aside = Path(ASIDE) / f"{model.folder.name}-fault-{number}"
        aside.mkdir(parents=True)
        shutil.copy(model.grid, aside / "grid.json")
        shutil.copy(scenario, aside / "scenario.json")
        return moved, []
    shutil.rmtree(out)
    scenario.unlink()
    return moved, []


@cache
def reference(path: Path) -> Matpower | Pandapower | OpenDss:
    return Matpower(path) if path.suffix == ".m" else Pandapower(path) if path.suffix == ".json" else OpenDss(path)


def solve_by_reference(path: Path, changes: Changes) -> Solution:
    return reference(path).solve(changes)


def solve_grid(model: Model, normal: Changes, layouts: list[Changes]) -> list[Solution]:
    opened = [[switch for switch, closed in {**normal, **changes}.items() if not closed] for changes in layouts]
    printed = subprocess.check_output([TARGET / "examples/solve", model.grid], input=json.dumps(opened), text=True)
    return [Solution(**json.loads(line)) for line in printed.splitlines()]


def compare(model: Model, ours: list[Solution], theirs: list[Solution]) -> tuple[str, list[str]]:
    """The first solution is the normal layout's, and the rest are restorations."""
    pairs = list(zip(ours, theirs))
    losses = [a.losses_kw / b.losses_kw - 1 for a, b in pairs]
    if model.path.suffix == ".m":
        worst_losses = max(map(abs, losses))
        worst_pu = max(abs(voltage - b.voltages[bus]) for a, b in pairs for bus, voltage in a.voltages.items())
        row = f"| {model.name} | {len(pairs) - 1} | {worst_losses:.5%} | {worst_pu:.6f} |"
        agrees = worst_losses <= MOST_LOSS_ERROR and worst_pu <= MOST_VOLTAGE_ERROR_PU and len(pairs) > 1
        return row, [] if agrees else [f"the power flow doesn't agree after a restoration: {row}"]
    lowest = [min(a.voltages.values()) - min(b.voltages.values()) for a, b in pairs]
    true_lowest = min(min(b.voltages.values()) for b in theirs if not b.regulator_is_blind)
    true_lowest = min(true_lowest, *(b.lowest_from_normal_pu for b in theirs))
    blind = [min(b.voltages.values()) for b in theirs if b.regulator_is_blind]
    fullest = max(b.fullest_line for b in theirs)
    cells = [
        f"{ours[0].losses_kw:.1f} / {theirs[0].losses_kw:.1f}",
        f"{min(ours[0].voltages.values()):.4f} / {min(theirs[0].voltages.values()):.4f}",
        str(len(pairs) - 1),
        f"{min(losses):+.0%} to {max(losses):+.0%}",
        f"{min(lowest):+.3f} to {max(lowest):+.3f}",
        f"{true_lowest:.3f}",
        f"{len(blind)}, down to {min(blind):.3f}" if blind else "",
        f"{fullest:.1%}" if fullest else "",
    ]
    row = f"| {model.name} | {' | '.join(cells)} |"
    return row, [] if true_lowest >= LOWEST_TRUE_PU else [f"a restoration leaves a phase too low: {row}"]


def fault_every_section(model: Model, pool: ProcessPoolExecutor) -> tuple[str, list[str]]:
    grid = json.loads(model.grid.read_text())
    normal = {switch["id"]: switch["normal"] == "closed" for switch in grid["switches"]}
    jobs = [pool.submit(fault, model, number, section["id"]) for number, section in enumerate(grid["sections"])]
    runs = [job.result() for job in jobs]
    failures = [failure for _, failures in runs for failure in failures]
    if model.name in NOT_COMPARED:
        return "", failures
    layouts: list[Changes] = [{}]
    layouts += [moved for moved, _ in runs if any(closed and not normal[id] for id, closed in moved.items())]
    theirs = list(pool.map(solve_by_reference, [model.path] * len(layouts), layouts))
    row, disagreements = compare(model, solve_grid(model, normal, layouts), theirs)
    return row, failures + disagreements


def main() -> int:
    studies = ["| model | faults | kW restored | the grid file allows | share | bounds |"]
    exact = ["| case | restorations | losses, worst error | voltage, worst error |"]
    merged = ["| model | losses | lowest | restorations | losses | lowest | true lowest | blind | fullest line |"]
    failures = []
    OUT.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, published_kw in MODELS.items():
            model = Model(GRIDS / name)
            failures += check_import(model, published_kw)
            for table, (row, failed) in [
                (studies, study(model)),
                (exact if model.path.suffix == ".m" else merged, fault_every_section(model, pool)),
            ]:
                table += [row] if row else []
                failures += failed
    print(*studies, "", *exact, "", *merged, "", *failures, f"{len(failures)} failures", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
