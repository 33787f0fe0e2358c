"""Runs a storm on real processes with clients attached, and judges the record.

With LARKSPUR set, that program is audited and nothing is built.
Exit status: 0 every promise held, 1 one did not, 2 the audit could not be made or the harness fell behind.
"""

import argparse
import gc
import json
import os
import resource
import subprocess
import sys
from functools import partial
from pathlib import Path

from .grid import Grid, Unusable
from .judge import judge
from .plan import Plan
from .program import LARKSPUR, ROOT, TARGET, check, check_another, larkspur
from .record import Record, read_lines, write_lines
from .verdicts import Verdicts

FULL_SIZE = 12_000
CONTROLLERS_PER_CORE = 75


def make_plan(folder: Path, controllers: int, seed: int, reclosing: bool) -> Plan:
    folder.mkdir(parents=True, exist_ok=True)
    grid, storm = folder / "grid.json", folder / "storm.json"
    gear, weather = (["--reclosing"], ["--temporary", "0.7", "--blind", "0.01"]) if reclosing else ([], [])
    larkspur("generate", "utility", "--controllers", controllers, "--seed", seed, "--out", grid, *gear)
    larkspur("generate", "storm", grid, "--seed", seed, "--out", storm, *weather)
    return Plan(Grid(json.loads(grid.read_bytes())), json.loads(storm.read_bytes()), seed)


def simulate(folder: Path, plan: Plan) -> None:
    grid, scenario = folder / "grid.json", folder / "scenario.json"
    scenario.write_text(json.dumps(plan.scenario_with_orders()), encoding="utf-8")
    for stale in ("plan.jsonl", "calls.jsonl", "trace.jsonl"):
        (folder / stale).unlink(missing_ok=True)
    keep_checkers_verdicts(folder, "sim", grid, scenario, "--out", folder)


def run_cluster(folder: Path, plan: Plan, hosts: list[str]) -> None:
    grid, scenario, cluster, trace = (
        folder / name for name in ("grid.json", "scenario.json", "cluster", "trace.jsonl")
    )
    scenario.write_text(json.dumps(plan.scenario), encoding="utf-8")
    write_lines(folder / "plan.jsonl", plan.calls)
    # Each waiting call has a socket.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    larkspur("cluster", "up", grid, cluster, "--scenario", scenario, "--no-web", *hosts)
    try:
        with (folder / "plan.jsonl").open("rb") as calls, (folder / "calls.jsonl").open("wb") as replies:
            subprocess.run([LARKSPUR, "ask", cluster, "batch"], stdin=calls, stdout=replies, check=True)
    finally:
        larkspur("cluster", "down", cluster)
    (cluster / trace.name).replace(trace)
    keep_checkers_verdicts(folder, "check", grid, scenario, trace)


def keep_checkers_verdicts(folder: Path, *words: object) -> None:
    """The checker's whole report, for a reader."""
    with (folder / "check.txt").open("wb") as report:
        subprocess.run([LARKSPUR, *map(str, words)], stdout=report, check=False)


def read_record(folder: Path) -> Record:
    grid, scenario = (json.loads((folder / name).read_bytes()) for name in ("grid.json", "scenario.json"))
    calls = folder / "calls.jsonl"
    return Record(Grid(grid), scenario, read_lines(folder / "trace.jsonl"), read_lines(calls) if calls.exists() else [])


def describe(record: Record) -> str:
    feeders = {feeder for move in record.plant.moves for feeder in record.grid.feeders(move.switch)}
    events = [line.get("disk", line["do"]) for line in record.of_kind["event"]]
    return (
        f"{len(record.grid.switches)} controllers, {len(record.plant.faults)} faults, "
        f"{len(record.plant.moves)} switch changes on {len(feeders)} feeders.\n"
        f"{sum(map(len, record.fleet.dead.spans.values()))} kills ({events.count('old')} old disks, "
        f"{events.count('empty')} empty), {events.count('pause')} pauses, {events.count('cut')} cuts.\n"
        f"{len(record.calls)} calls by clients, {sum(map(len, record.attempts))} of them orders; "
        f"{sum(not one['reply'] for one in record.calls)} unanswered."
    )


def audit(options: argparse.Namespace) -> Verdicts:
    if not options.judge_only:
        if "LARKSPUR" not in os.environ:
            subprocess.run(["cargo", "build", "--release", "--quiet", "-p", "larkspur"], cwd=ROOT, check=True)
        plan = make_plan(options.out, options.controllers, options.seed, options.reclosing)
        if options.sim:
            simulate(options.out, plan)
        else:
            run_cluster(options.out, plan, ["--hosts", options.hosts, "--key", options.key] if options.hosts else [])
    record = read_record(options.out)
    verdicts = judge(record, check(options.out), partial(check_another, options.out))
    print(f"\n{describe(record)}\n\n{verdicts.table(options.show)}")
    if not options.judge_only:
        print(f"\n`larkspur check` on the same run: {options.out / 'check.txt'}")
    return verdicts


def main() -> int:
    fitting = min(FULL_SIZE, max(300, CONTROLLERS_PER_CORE * len(os.sched_getaffinity(0))))
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument(
        "--controllers", type=int, default=fitting, help="the whole storm has 12000 (here: %(default)s)"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, default=TARGET / "audit", help="the record's folder")
    parser.add_argument("--reclosing", action="store_true", help="reclosers, 70%% temporary faults, 1%% blind sensors")
    parser.add_argument("--hosts", metavar="NAME:PORT,...", help="run the controllers on these `larkspur host`s")
    parser.add_argument("--key", help="the hosts' key file")
    parser.add_argument("--judge-only", action="store_true", help="judge the record that is already there")
    parser.add_argument("--show", type=int, default=10, metavar="N", help="violations listed for each promise")
    clock = parser.add_mutually_exclusive_group()
    clock.add_argument("--sim", action="store_true", help="play the same storm and orders in virtual time")
    clock.add_argument("--untimed", action="store_true", help="print what was only late, and fail on all else")
    options = parser.parse_args()
    if bool(options.hosts) != bool(options.key):
        parser.error("--hosts and --key go together")
    # The record is millions of objects that all live to the end.
    gc.disable()
    try:
        verdicts = audit(options)
    except (Unusable, OSError, json.JSONDecodeError, subprocess.CalledProcessError) as error:
        print(f"The audit could not be made: {error}", file=sys.stderr)
        return 2
    return verdicts.exit_status(timed=not options.untimed)


if __name__ == "__main__":
    sys.exit(main())
