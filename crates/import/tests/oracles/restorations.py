"""Faults each section of seeded models whose sections hold many buses, and solves each restoration in OpenDSS.
It solves the layouts of a few random storms too.

No line, switch or transformer may pass its rating there, and no load on the primary may be below the floor.
A model with generation is also solved with none of it and with half of its units, and at light load.

Usage: restorations.py TARGET_FOLDER OUT_FOLDER FIRST_SEED COUNT
"""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import opendssdirect as dss
from merged_models import KV, make

TARGET, OUT = map(Path, sys.argv[1:3])
FLOOR_PU = 0.9
STORMS = 4
# The normal layout is loaded until it reaches one of these, so that the limits bind in a restoration.
NORMAL_LOWEST_PU = (0.905, 0.97)
NORMAL_FULLEST = (0.5, 0.99)


@dataclass
class Outcome:
    restorations: int = 0
    restored_kw: float = 0.0
    lowest_pu: float = 1.0
    fullest: float = 0.0
    failures: list[str] = field(default_factory=list)


def solve(script: str, moved: dict[str, bool]) -> tuple[tuple[float, str], tuple[float, str]]:
    """The lowest loaded bus on the primary, and the fullest element, each with its name."""
    dss.Text.Commands(script)
    for name, closed in moved.items():
        dss.Text.Command(f"{'close' if closed else 'open'} line.{name} 1")
    dss.Solution.Solve()
    if not dss.Solution.Converged():
        return (0.0, "no solution"), (0.0, "")
    voltages, loadings = [(1.0, "")], []
    for _ in dss.Loads:
        bus = dss.CktElement.BusNames()[0].removesuffix("_lv")
        dss.Circuit.SetActiveBus(bus)
        voltages += [(pu, bus) for pu in dss.Bus.puVmagAngle()[:1] if pu > 0.3]
    for name in dss.PDElements.AllNames():
        dss.Circuit.SetActiveElement(name)
        # A service transformer carries only its own customers, whatever the layout.
        if not name.endswith("_lv"):
            loadings.append((dss.CktElement.CurrentsMagAng()[0] / dss.CktElement.NormalAmps(), name))
    return min(voltages), max(loadings)


def loaded_model(seed: int) -> str:
    dice = Random(seed)
    lowest_pu, fullest = dice.uniform(*NORMAL_LOWEST_PU), dice.uniform(*NORMAL_FULLEST)
    scale = 4.0
    while True:
        script = make(Random(seed), scale)
        (pu, _), (loading, _) = solve(script, {})
        if (pu >= lowest_pu and loading <= fullest) or scale < 0.05:
            return script
        scale *= 0.9


def with_a_full_bank(script: str, seed: int) -> str:
    """Adds a capacitor at the end of a line that its current nearly fills, on a bus whose voltage a tie may better."""
    (_, bus), _ = solve(script, {})
    # No bus is named if none is below 1 p.u. Each load has the name of its bus.
    bus = bus or dss.Loads.AllNames()[-1]
    bank = f"New Line.bank bus1={bus} bus2=bank r1=.1 x1=.1 r0=.1 x0=.1 c1=0 c0=0 normamps=1000\n"
    bank += f"New Capacitor.bank bus1=bank kv={KV} kvar={Random(seed).choice([100, 300])}\n"
    script = script.replace("Set voltagebases", bank + "Set voltagebases")
    solve(script, {})
    dss.Circuit.SetActiveElement("Line.bank")
    return script.replace("normamps=1000", f"normamps={dss.CktElement.CurrentsMagAng()[0] / 0.97:.4f}")


def worst(script: str, moved: dict[str, bool]) -> tuple[tuple[float, str], tuple[float, str]]:
    """As `solve`, over the hours of a model that has generation."""
    hours = []
    if "Generator." in script:
        hours = ["Set loadmult=0.01", "BatchEdit Generator.g[02468] enabled=no", "BatchEdit Generator..* enabled=no"]
    # The last stays solved, for the load that the ties carry.
    solved = [solve(f"{script}{hour}\n", moved) for hour in ["", *hours]]
    return min(it[0] for it in solved), max(it[1] for it in solved)


def with_generation(script: str, seed: int) -> str:
    """Adds units of any power factor, each as large as the normal layout allows."""
    dice = Random(seed)
    # With less load, export is what limits a restoration.
    script += f"Set loadmult={dice.choice([0.2, 0.5, 1])}\n"
    solve(script, {})
    buses = [name for name in dss.Circuit.AllBusNames() if "f" in name and not name.endswith("_lv")]
    for number in range(dice.randint(2, 10)):
        bus, kva = dice.choice(buses), dice.choice([1500.0, 4000.0, 9000.0])
        kw, kvar = dice.choice([(1, 0), (1, 0), (0.8, 0.6), (0.7, 0.7), (0.8, -0.6), (0, -0.2), (0, 0.2)])
        while kva > 50:
            unit = f"New Generator.g{number} bus1={bus} kv={KV} kw={kw * kva:.1f} kvar={kvar * kva:.1f}"
            larger = script.replace("Set voltagebases", f"{unit} vminpu=.6 vmaxpu=1.4\nSet voltagebases")
            (pu, _), (loading, _) = worst(larger, {})
            if pu >= NORMAL_LOWEST_PU[0] and loading <= NORMAL_FULLEST[1]:
                script = larger
                break
            kva *= 0.8
    return script


VARIANTS = {"": lambda script, _: script, "-bank": with_a_full_bank, "-generation": with_generation}


def larkspur(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TARGET / "larkspur", *arguments], capture_output=True, text=True, check=False)


def moves_after_fault(folder: Path, section: str) -> dict[str, bool]:
    events = [{"at_ms": 0, "do": "fault", "section": section}]
    (folder / "fault.json").write_text(json.dumps({"seed": 1, "duration_ms": 7000, "events": events}))
    run = larkspur("sim", folder / "grid.json", folder / "fault.json", "--out", folder / "run")
    assert run.returncode in (0, 1), run.stderr
    lines = (folder / "run/trace.jsonl").read_text().splitlines()
    moves = [json.loads(line) for line in lines if '"position"' in line]
    return {move["switch"]: move["to"] == "closed" for move in moves if move["ev"] == "position"}


def check(seed: int, variant: str) -> Outcome:
    folder, outcome, script = OUT / f"{seed}{variant}", Outcome(), VARIANTS[variant](loaded_model(seed), seed)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "model.dss").write_text(script)
    run = larkspur("import", folder / "model.dss", "--out", folder / "grid.json")
    if run.returncode != 0:
        return Outcome(failures=[run.stderr])
    grid = json.loads((folder / "grid.json").read_text())
    ties = {switch["id"] for switch in grid["switches"] if switch["normal"] == "open"}
    layouts = {f"a fault on {it['id']}": moves_after_fault(folder, it["id"]) for it in grid["sections"]}
    storms = subprocess.check_output([TARGET / "examples/storms", folder / "grid.json", str(seed), str(STORMS)])
    for number, closed in enumerate(map(json.loads, storms.splitlines())):
        layouts[f"storm {number}"] = {it["id"].removeprefix("breaker "): it["id"] in closed for it in grid["switches"]}
    for name, moved in layouts.items():
        if not any(moved.get(tie) for tie in ties):
            continue
        (pu, bus), (loading, element) = worst(script, moved)
        outcome.restorations += 1
        for tie in ties:
            dss.Circuit.SetActiveElement(f"line.{tie}")
            outcome.restored_kw += abs(3 * dss.CktElement.Powers()[0])
        outcome.lowest_pu, outcome.fullest = min(outcome.lowest_pu, pu), max(outcome.fullest, loading)
        if pu < FLOOR_PU or loading > 1:
            found = f"{bus} is at {pu:.4f} p.u., and {element} at {loading:.1%}"
            outcome.failures.append(f"{folder}: after {name}, {found}")
    if not outcome.failures:
        shutil.rmtree(folder)
    return outcome


def main() -> int:
    seeds = range(int(sys.argv[3]), int(sys.argv[3]) + int(sys.argv[4]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        models = [(seed, variant) for seed in seeds for variant in ("", "-generation")]
        models += [(seed, "-bank") for seed in seeds[::3]]
        outcomes = list(pool.map(check, *zip(*models)))
    failures = [failure for outcome in outcomes for failure in outcome.failures]
    count, kw = sum(it.restorations for it in outcomes), sum(it.restored_kw for it in outcomes)
    lowest_pu, fullest = min(it.lowest_pu for it in outcomes), max(it.fullest for it in outcomes)
    print(*failures, f"{len(failures)} of {count} restorations on {len(models)} models pass a limit", sep="\n")
    print(f"They move {kw:,.0f} kW. The lowest load is at {lowest_pu:.4f} p.u., and the fullest part at {fullest:.1%}.")
    # An import that let nothing be restored would pass no limit either.
    return 1 if failures or count < len(seeds) else 0


if __name__ == "__main__":
    sys.exit(main())
