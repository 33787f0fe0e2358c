"""Imports seeded models that vary, and holds each grid to the extremes that OpenDSS or pandapower finds.

Usage: extremes.py TARGET_FOLDER OUT_FOLDER FIRST_SEED COUNT
"""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

from varying_models import Truth, make_network, make_script

TARGET, OUT = map(Path, sys.argv[1:3])
MAKERS = {"dss": make_script, "json": make_network}


def differences(grid_path: Path, truth: Truth) -> list[str]:
    grid = json.loads(grid_path.read_text())
    sections, switches = ({it["id"]: it for it in grid[kind]} for kind in ("sections", "switches"))
    found = []

    def compare(id: str, field: str, least: float, most: float, within: float = 0.2) -> None:
        if not least - within <= sections[id].get(field, 0) <= most + within:
            found.append(f"{field} of {id} is {sections[id].get(field, 0)}, not {least:.3f} to {most:.3f}")

    for id, real in truth.sections.items():
        kw = max(0, *(state.real for state in real.states))
        compare(id, "load_kw", kw, kw)
        # A shape's most kvar count even if they come while the load gives power.
        kvars = [max(0, state.imag) for state in real.states]
        compare(id, "load_kvar", max([0, *(it.imag for it in real.states if it.real >= 0)]), max(kvars))
        given_kw = max(0, real.rated_kw, *(-state.real for state in real.states))
        compare(id, "der_kw", given_kw, given_kw)
    for id, phases in truth.phases.items():
        if (ours := switches.get(id, {"phases": ""}).get("phases", "ABC")) != phases:
            found.append(f"{id} has the phases {ours}, not {phases}")
    if truth.reliability:
        faults, hours = truth.reliability
        compare("a", "faults_per_year", faults, faults, within=1e-6)
        compare("a", "repair_hours", hours / faults, hours / faults, within=1e-4)
    return found


def check(ending: str, seed: int) -> list[str]:
    folder = OUT.resolve() / f"{seed}-{ending}"
    folder.mkdir(parents=True, exist_ok=True)
    model, grid = folder / f"model.{ending}", folder / "model.grid"
    truth = MAKERS[ending](Random(seed), model)
    command = [str(TARGET / "larkspur"), "import", str(model), "--out", str(grid)]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if found := differences(grid, truth) if run.returncode == 0 else [run.stderr]:
        return [f"{' '.join(command)}  # {'; '.join(found)}"]
    shutil.rmtree(folder)
    return []


def main() -> int:
    seeds = range(int(sys.argv[3]), int(sys.argv[3]) + int(sys.argv[4]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        # pandapower takes ten times as long, and has fewer ways to say a thing.
        models = [("dss", seed) for seed in seeds] + [("json", seed) for seed in seeds[::4]]
        failures = [failure for found in pool.map(check, *zip(*models)) for failure in found]
    print(*failures, f"{len(failures)} of {len(models)} models differ", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
