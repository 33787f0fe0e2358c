"""Imports many small seeded models, and compares each with what OpenDSS or pandapower makes of it.

Usage: compare.py TARGET_FOLDER OUT_FOLDER FIRST_SEED COUNT
"""

import json
import math
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import opendss_models
import pandapower_models
from truth import Section, Truth

TARGET, OUT = map(Path, sys.argv[1:3])
MAKERS = {"dss": opendss_models.make, "json": pandapower_models.make}
MOST_VOLTAGE_ERROR_PU = 0.002
MOST_RELATIVE_ERROR = 0.002
FLOOR_PU = 0.9


def rating_range_kw(real: Section, truth: Truth, is_breaker: bool) -> tuple[float, float]:
    """Both breakers lead to the tie, so their ratings must hold for the worst load, down to the floor."""
    if not is_breaker:
        # Further out, a switch also takes on the lines before it.
        return 0, real.limit_kva
    floor_pu = min(FLOOR_PU, *(it.voltage_pu - it.band_pu for it in truth.sections.values()))
    loads = [complex(it.power.real, abs(it.power.imag)) for it in truth.sections.values()]
    factors = [load.real / abs(load) for load in loads]
    most_kw = real.limit_kva * min(1, real.sent_pu) * sum(loads).real / abs(sum(loads))
    return real.limit_kva * floor_pu * min(factors) * 0.99, most_kw


def differences(grid_path: Path, truth: Truth) -> list[str]:
    grid = json.loads(grid_path.read_text())
    switches = {switch["id"]: switch for switch in grid["switches"]}
    sections = {section["id"]: section for section in grid["sections"]}
    opened = [id for id, switch in switches.items() if switch["normal"] == "open"]
    solved = subprocess.check_output([TARGET / "examples/solve", grid_path], input=json.dumps([opened]), text=True)
    voltages = json.loads(solved)["voltages"]
    if set(sections) != set(truth.sections) or set(opened) != truth.ties:
        return [f"sections {sorted(sections)} and ties {opened}, not {sorted(truth.sections)} and {truth.ties}"]
    found, kv = [], grid["sources"][0]["kv"]
    for id, real in truth.sections.items():
        power = complex(sections[id]["load_kw"], sections[id].get("load_kvar", 0))
        if abs(power - real.power) > 0.05 + MOST_RELATIVE_ERROR * abs(real.power):
            found.append(f"{id} draws {power:.1f}, not {real.power:.1f}")
        if not -MOST_VOLTAGE_ERROR_PU - real.band_pu <= voltages[id] - real.voltage_pu <= MOST_VOLTAGE_ERROR_PU:
            found.append(f"{id} is at {voltages[id]:.4f} p.u., not {real.voltage_pu:.4f}")
        switch = switches[real.switch]
        least_kw, most_kw = rating_range_kw(real, truth, is_breaker=switch["kind"] == "breaker")
        kw = switch.get("rating_kw", math.inf)
        # Amperes at this switch, or at the one that passes a transfer on, take over from the worst power factor.
        beside = [it for it in switches.values() if id in it["ends"]]
        if any(it.get("rating_amps", math.inf) * math.sqrt(3) * kv <= real.limit_kva + 0.1 for it in beside):
            if switch.get("export_kw", kw) > most_kw * (1 + MOST_RELATIVE_ERROR) and not switch.get("rating_assumed"):
                found.append(f"{real.switch} may export more than {most_kw:.0f} kW")
            most_kw = real.limit_kva
        if not switch.get("rating_assumed") and not least_kw <= kw <= most_kw * (1 + MOST_RELATIVE_ERROR):
            found.append(f"{real.switch} is rated {kw:.0f} kW, not {least_kw:.0f} to {most_kw:.0f}")
    return found


def check(ending: str, seed: int) -> list[str]:
    model, grid = OUT / f"{seed}.{ending}", OUT / f"{seed}-{ending}.grid"
    truth = MAKERS[ending](Random(seed), model)
    command = [str(TARGET / "larkspur"), "import", str(model), "--out", str(grid), *truth.options]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    found = differences(grid, truth) if run.returncode == 0 else [run.stderr]
    if found:
        return [f"{' '.join(command)}  # {'; '.join(found)}"]
    model.unlink()
    grid.unlink()
    return []


def main() -> int:
    OUT.mkdir(parents=True, exist_ok=True)
    seeds = range(int(sys.argv[3]), int(sys.argv[3]) + int(sys.argv[4]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = [pool.submit(check, ending, seed) for ending in MAKERS for seed in seeds]
        failures = [failure for job in jobs for failure in job.result()]
    print(*failures, f"{len(failures)} of {len(jobs)} models differ", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
