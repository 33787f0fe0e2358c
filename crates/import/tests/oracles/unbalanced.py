"""Imports seeded models with single-phase laterals, and has OpenDSS judge the layouts that storms could end in.

Usage: unbalanced.py TARGET_FOLDER OUT_FOLDER FIRST_SEED COUNT, with ../public on PYTHONPATH
"""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from merged_models import CONDUCTORS, KV, Model
from safety import PEAK, OpenDssHour, OpenDssJudge
from yardstick import Topology

STORMS = 40
# From this seed on, a model also has generators and capacitors on one phase.
FIRST_SEED_WITH_UNITS = 2000
FIRST_BALANCED_SEED = 3000
# The normal layout is loaded until it reaches one of these, so that the limits bind in a restoration.
NORMAL_LOWEST_PU = (0.92, 0.97)
NORMAL_FULLEST = (0.4, 0.9)


class Unbalanced(Model):
    def __init__(self, seed: int, scale: float) -> None:
        super().__init__(Random(seed), scale)
        self.has_units = seed >= FIRST_SEED_WITH_UNITS

    def line(self, name: str, buses: str, conductor: tuple[float, float, int], more: str = "") -> None:
        """The way back through the earth and the neutral has two to four times a phase's impedance."""
        (r, x, amps), times = conductor, self.dice.uniform(2, 4)
        ohms = f"r1={r} x1={x} r0={r + 0.15 * times:.3f} x0={x * times:.3f} c1=0 c0=0"
        length = self.dice.uniform(0.2, 2) * self.span_km
        self.lines.append(f"New Line.{name} {more} {buses} {ohms} length={length:.3f} normamps={amps}")

    def regulator(self, parent: str, bus: str) -> None:
        is_ganged, volts = self.dice.random() < 0.4, self.dice.choice([122, 124])
        for phase in [""] if is_ganged else [".1", ".2", ".3"]:
            name, kv = bus + phase.replace(".", "p"), KV if is_ganged else 7.2
            sizes = f"phases={3 if is_ganged else 1} kvs=[{kv} {kv}] kvas=[9000 9000] xhl=.1 %loadloss=.01"
            self.lines.append(f"New Transformer.{name} {sizes} buses=[{parent}{phase} {bus}{phase}]")
            self.lines.append(f"New RegControl.{name} transformer={name} winding=2 vreg={volts} band=2 ptratio=60")

    def on_phases(self, bus: str, nodes: str) -> None:
        kw, factor = self.dice.choice([30, 80, 150, 300]) * self.scale, self.dice.choice([0.88, 0.95, 1])
        at = f"bus1={bus}{nodes} kv={7.2 if len(nodes) == 2 else KV} conn={'wye' if len(nodes) == 2 else 'delta'}"
        if len(nodes) == 2 and self.dice.random() < 0.4:
            self.transformer(f"{bus}_lv", f"{bus}{nodes} {bus}_lv.1", "7.2 .277", kw * 1.4, "phases=1 xhl=2")
            at = f"bus1={bus}_lv.1 kv=.277"
        self.lines.append(f"New Load.{bus} phases=1 {at} kw={kw:.2f} pf={factor} vminpu=.6 vmaxpu=1.3")

    def unit(self, bus: str) -> None:
        """A generator or a capacitor on one phase of a three-phase bus."""
        kva, node = self.dice.choice([100, 300, 900]) * self.scale, self.dice.choice([".1", ".2", ".3"])
        at = f"{bus} phases=1 bus1={bus}{node} kv=7.2"
        if self.dice.random() < 0.6:
            self.lines.append(f"New Generator.{at} kw={kva:.2f} kva={kva:.2f} pf=1")
        else:
            self.lines.append(f"New Capacitor.{at} kvar={kva:.2f}")

    def lateral(self, parent: str, node: str) -> None:
        bus = f"{parent}l"
        if self.dice.random() < 0.6:
            self.lines.append(
                f"New Line.{bus}sw phases=1 bus1={parent}{node} bus2={bus}s{node} switch=yes normamps=300"
            )
            parent = f"{bus}s"
        self.line(bus, f"bus1={parent}{node} bus2={bus}{node}", self.dice.choice(CONDUCTORS[2:]), "phases=1")
        self.on_phases(bus, node)

    def feeder(self, bar: str, name: str) -> None:
        dice, buses = self.dice, [f"{name}n0"]
        # Some feeders have most of their laterals on one phase.
        nodes = [".1", ".2", ".3"] + [dice.choice([".1", ".2", ".3"])] * dice.choice([0, 0, 2])
        self.switch(name, bar, buses[0])
        for number in range(1, dice.randint(10, 22)):
            earlier = buses[1:] or buses
            bus, parent = f"{name}n{number}", dice.choice([earlier[-1], earlier[-1], dice.choice(earlier)])
            way, load = dice.random() if number > 1 else 1, dice.random()
            if way < 0.25:
                self.switch(bus, parent, bus)
            elif way < 0.27:
                self.regulator(parent, bus)
            else:
                self.line(bus, f"bus1={parent} bus2={bus}", dice.choice(CONDUCTORS[: 2 + number // 4]))
            if load < 0.5:
                self.lateral(bus, dice.choice(nodes))
            elif load < 0.65:
                self.on_phases(bus, dice.choice([*nodes, ".1.2", ".2.3", ".3.1"]))
            elif load < 0.75:
                self.load(bus)
            elif load < 0.85 and self.has_units:
                self.unit(bus)
            buses.append(bus)
        self.buses += buses[1:]


class Compensated(Model):
    """Balanced, with capacitors that can take a transfer past the ceiling."""

    def __init__(self, seed: int, scale: float) -> None:
        super().__init__(Random(seed), scale)

    def load(self, bus: str) -> None:
        super().load(bus)
        if self.dice.random() < 0.3:
            kvar = self.dice.choice([300, 600, 900]) * self.scale
            self.lines.append(f"New Capacitor.{bus} bus1={bus} kv={KV} kvar={kvar:.2f}")


def write_loaded(path: Path, seed: int) -> None:
    dice, scale = Random(seed), 3.0
    lowest_pu, fullest = dice.uniform(*NORMAL_LOWEST_PU), dice.uniform(*NORMAL_FULLEST)
    while True:
        path.write_text((Compensated if seed >= FIRST_BALANCED_SEED else Unbalanced)(seed, scale).script())
        try:
            normal = OpenDssHour(path, [], [], PEAK).normal
            if (normal.voltages.min() >= lowest_pu and normal.loadings.max() <= fullest) or scale < 0.02:
                return
        except AssertionError:
            pass  # It has no solution.
        scale *= 0.8


def check(target: Path, out: Path, seed: int) -> tuple[int, float, list[str]]:
    """Returns how many layouts close a tie, the kW that they win back, and the failures."""
    folder = out / str(seed)
    folder.mkdir(parents=True, exist_ok=True)
    model, grid = folder / "model.dss", folder / "grid.json"
    write_loaded(model, seed)
    run = subprocess.run(
        [target / "larkspur", "import", model, "--out", grid], capture_output=True, text=True, check=False
    )
    if run.returncode != 0:
        # A model that holds only with its capacitors on is refused: see known-issues/import.
        return 0, 0.0, [] if seed >= FIRST_BALANCED_SEED and "collapses" in run.stderr else [run.stderr]
    topology = Topology(grid)
    judge = OpenDssJudge(model, [*topology.kw], [*topology.ends])
    printed = subprocess.check_output([target / "examples/storms", grid, str(seed), str(STORMS)])
    layouts = {frozenset(json.loads(line)): number for number, line in enumerate(printed.splitlines())}
    count, kw, failures = 0, 0.0, []
    for layout in (it for it in layouts if it - topology.normal):
        count, kw = count + 1, kw + topology.load_kw(layout) - topology.load_kw(layout & topology.normal)
        # What the faults alone do to the phases, no controller can prevent.
        found, by_faults = (
            judge.breaches(topology.changes(it), topology.live(it)) for it in (layout, layout & topology.normal)
        )
        if found and not by_faults:
            failures.append(f"{folder}: after storm {layouts[layout]}, {'; '.join(found)}")
    if not failures:
        shutil.rmtree(folder)
    return count, kw, failures


def main() -> int:
    target, out = map(Path, sys.argv[1:3])
    seeds = range(int(sys.argv[3]), int(sys.argv[3]) + int(sys.argv[4]))
    with ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        outcomes = list(pool.map(partial(check, target, out), seeds))
    count, kw = sum(it[0] for it in outcomes), sum(it[1] for it in outcomes)
    failures = [failure for it in outcomes for failure in it[2]]
    print(*failures, f"{len(failures)} of {count} layouts on {len(seeds)} models are unsafe", sep="\n")
    print(f"Their ties win back {kw:,.0f} kW.")
    # An import that let nothing be restored would pass no limit either.
    return 1 if failures or count < 5 * len(seeds) else 0


if __name__ == "__main__":
    sys.exit(main())
