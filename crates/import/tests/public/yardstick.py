"""Measures the restorations on the public models against what can safely come back, and has each layout judged.

Usage: yardstick.py TARGET_FOLDER GRIDS_FOLDER STUDIES_FOLDER [--seed N] [--storms TIMES] [MODEL]...

STUDIES_FOLDER holds what check.py leaves: a folder for each model, with its grid.json and its study's faults.csv.
OpenDSS or pandapower solves the layout that each fault ends in, and those of random storms: see safety.py.
Exit status 1 means that one is unsafe, or that a model restores less than it did.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

import networkx as nx
from safety import OpenDssJudge, PandapowerJudge

# Each worker first has to read and solve the model, so more of them cost more in all.
MOST_WORKERS = 4


@dataclass
class Model:
    path: str
    # Summed over a fault on each section: the most load beyond the fault that a search found to be safe.
    # journal/real-networks.md has the search.
    safe_kw: float
    least_share: float
    storms: int


MODELS = [
    Model("opendss/ieee9500/Master-unbal-initial-config.dss", 60_521, 0.75, 60),
    Model("opendss/ieee123/123Bus/IEEE123Switches.dss", 640, 0.99, 10),
    Model("pandapower/mv_oberrhein.json", 857_970, 0.945, 60),
    Model("pandapower/simbench_1-MV-urban--0-sw.json", 559_122, 0.965, 60),
    Model("pandapower/simbench_1-MV-rural--0-sw.json", 236_900, 0.965, 60),
    Model("matpower/case16ci.m", 25_900, 0.55, 20),
    Model("matpower/case33bw.m", 18_300, 0.93, 20),
    Model("matpower/case70da.m", 12_539, 0.99, 20),
    Model("matpower/case136ma.m", 107_384, 0.87, 20),
    Model("matpower/case533mt_hi.m", 132_980, 0.99, 20),
]
# The ids of the closed switches.
Layout = frozenset[str]


class Topology:
    def __init__(self, path: Path) -> None:
        grid = json.loads(path.read_text())
        self.kw: dict[str, float] = {it["id"]: it["load_kw"] for it in grid["sections"]}
        self.sources = [it["id"] for it in grid["sources"]]
        self.ends: dict[str, list[str]] = {it["id"]: it["ends"] for it in grid["switches"]}
        self.normal = frozenset(it["id"] for it in grid["switches"] if it["normal"] == "closed")

    def live(self, closed: Layout) -> set[str]:
        graph = nx.Graph([self.ends[it] for it in closed] + [(self.sources[0], it) for it in self.sources])
        return set(nx.node_connected_component(graph, self.sources[0])) - set(self.sources)

    def isolated(self, fault: str) -> Layout:
        return frozenset(it for it in self.normal if fault not in self.ends[it])

    def left_by(self, row: dict[str, str]) -> Layout:
        """The layout that a row of faults.csv ends in. Protection's own opening is not among its moves."""
        opened, closed = (row[column].split(" | ") for column in ("opened", "closed"))
        fault, dark = row["section"], set(row["dark_sections"].split(" | "))
        moves = {it: (it in self.normal) + closed.count(it) - opened.count(it) for it in self.ends}
        lost = dark | {fault}
        layout = frozenset(it for it, count in moves.items() if count > 0 and not lost & set(self.ends[it]))
        live = self.live(layout)
        assert live == self.kw.keys() - lost and len(layout) == len(live), f"can't follow the switching for {fault}"
        return layout

    def changes(self, closed: Layout) -> dict[str, bool]:
        return {it: it in closed for it in sorted(closed ^ self.normal)}

    def load_kw(self, closed: Layout) -> float:
        return sum(self.kw[it] for it in self.live(closed))


@cache
def judge_of(model: Path, grid: Path) -> tuple[Topology, OpenDssJudge | PandapowerJudge]:
    topology = Topology(grid)
    is_opendss = model.suffix == ".dss"
    return topology, OpenDssJudge(model, [*topology.kw], [*topology.ends]) if is_opendss else PandapowerJudge(model)


def breaches(model: Path, grid: Path, layout: Layout) -> list[str]:
    topology, judge = judge_of(model, grid)
    return judge.breaches(topology.changes(layout), topology.live(layout))


def measure(model: Model, given: argparse.Namespace, pool: ProcessPoolExecutor) -> tuple[float, list[str]]:
    """Returns the kW restored beyond the faults, and the failures."""
    path = given.grids / model.path
    grid = given.studies / path.stem / "grid.json"
    topology = Topology(grid)
    with grid.with_name("faults.csv").open(encoding="utf-8-sig") as file:
        faults = {row["section"]: topology.left_by(row) for row in csv.DictReader(file)}
    kw = sum(topology.load_kw(layout) - topology.load_kw(topology.isolated(it)) for it, layout in faults.items())
    names = {layout: f"a fault on {fault}" for fault, layout in faults.items() if layout - topology.normal}
    # Many storms close no tie, and those are not judged.
    wanted = round(model.storms * given.storms)
    printed = subprocess.check_output([given.target / "examples/storms", grid, str(given.seed), str(4 * wanted)])
    storms = {frozenset(json.loads(line)): number for number, line in enumerate(printed.splitlines())}
    stormy = [it for it in storms if it - topology.normal and it not in names][:wanted]
    names |= {it: f"storm {storms[it]} of seed {given.seed}" for it in stormy}
    judged = zip(names.values(), pool.map(partial(breaches, path, grid), names))
    failures = [f"{path.stem}, after {name}: {'; '.join(found)}" for name, found in judged if found]
    share = kw / model.safe_kw
    cells = [path.stem, f"{kw:,.0f}", f"{model.safe_kw:,.0f}", f"{share:.1%}", len(names) - len(stormy), len(stormy)]
    print("", *cells, len(failures), "", sep=" | ", flush=True)
    if share < model.least_share:
        failures.append(f"{path.stem} restores {share:.1%}, and it is to restore {model.least_share:.1%}")
    return kw, failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for folder in ("target", "grids", "studies"):
        parser.add_argument(folder, type=Path)
    parser.add_argument("models", nargs="*", help="parts of their paths")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--storms", type=float, default=1.0, help="times the usual number")
    given = parser.parse_intermixed_args()
    models = [it for it in MODELS if any(part in it.path for part in given.models or [""])]
    if not models:
        parser.error("no such model")
    print("| model | kW restored | safe | share | layouts after one fault | after storms | unsafe |")
    with ProcessPoolExecutor(min(MOST_WORKERS, len(os.sched_getaffinity(0)))) as pool:
        results = [measure(model, given, pool) for model in models]
    failures = [failure for _, failures in results for failure in failures]
    share = sum(kw for kw, _ in results) / sum(it.safe_kw for it in models)
    print(f"Pooled: {share:.1%}", *failures, f"{len(failures)} failures", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
