"""Runs a storm on real processes with clients attached, and judges the record.

With LARKSPUR set, that program is audited and nothing is built.
Exit status: 0 every promise held, 1 one did not, 2 the audit could not be made or the harness fell behind.
"""

import argparse
import asyncio
import gc
import json
import os
import resource
import subprocess
import sys
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

from .grid import Grid, Unusable
from .judge import judge
from .plan import Plan
from .program import LARKSPUR, ROOT, TARGET, check, check_another, larkspur
from .record import Record, read_lines, write_lines
from .room.plan import RoomPlan
from .room.shift import Shift
from .verdicts import Verdicts

FULL_SIZE = 12_000
CONTROLLERS_PER_CORE = 75


def make_plan(folder: Path, controllers: int, seed: int, reclosing: bool, kind: type[Plan] = Plan) -> Plan:
    folder.mkdir(parents=True, exist_ok=True)
    grid, storm = folder / "grid.json", folder / "storm.json"
    gear, weather = (["--reclosing"], ["--temporary", "0.7", "--blind", "0.01"]) if reclosing else ([], [])
    larkspur("generate", "utility", "--controllers", controllers, "--seed", seed, "--out", grid, *gear)
    larkspur("generate", "storm", grid, "--seed", seed, "--out", storm, *weather)
    return kind(Grid(json.loads(grid.read_bytes())), json.loads(storm.read_bytes()), seed)


def simulate(folder: Path, plan: Plan) -> None:
    grid, scenario = folder / "grid.json", folder / "scenario.json"
    scenario.write_text(json.dumps(plan.scenario_with_orders()), encoding="utf-8")
    for stale in ("plan.jsonl", "calls.jsonl", "room.jsonl", "trace.jsonl"):
        (folder / stale).unlink(missing_ok=True)
    keep_checkers_verdicts(folder, "sim", grid, scenario, "--out", folder)


def run_cluster(folder: Path, plan: Plan, hosts: list[str]) -> None:
    grid, scenario, cluster, trace = (
        folder / name for name in ("grid.json", "scenario.json", "cluster", "trace.jsonl")
    )
    scenario.write_text(json.dumps(plan.scenario), encoding="utf-8")
    write_lines(folder / "plan.jsonl", [call for call in plan.calls if "via" not in call])
    (folder / "room.jsonl").unlink(missing_ok=True)
    # Each waiting call has a socket.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    larkspur("cluster", "up", grid, cluster, "--scenario", scenario, "--no-web", *hosts)

    def ask() -> None:
        with (folder / "plan.jsonl").open("rb") as calls, (folder / "calls.jsonl").open("wb") as replies:
            subprocess.run([LARKSPUR, "ask", cluster, "batch"], stdin=calls, stdout=replies, check=True)

    try:
        if isinstance(plan, RoomPlan):
            shift = Shift(folder, cluster, plan)
            asyncio.run(shift.prepare())
            asyncio.run(shift.work(asyncio.to_thread(ask)))
            write_lines(folder / "room.jsonl", shift.lines)
        else:
            ask()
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
    files = (folder / name for name in ("calls.jsonl", "room.jsonl"))
    calls = [line for file in files if file.exists() for line in read_lines(file)]
    return Record(Grid(grid), scenario, read_lines(folder / "trace.jsonl"), calls)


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
    ) + describe_room(record)


def describe_room(record: Record) -> str:
    ends: dict[str, Counter[str]] = defaultdict(Counter)
    for one in (one for one in record.calls if "via" in one["call"]):
        ends[one["call"]["via"].split()[0]][one["reply"]["orders"][0]["outcome"] if one["reply"] else "unanswered"] += 1
    lines = [f"Orders by {via}: {', '.join(f'{n} {end}' for end, n in ends[via].most_common())}." for via in ends]
    lines += [f"{len(record.bypassed)} switches bypassed."] * bool(record.bypassed)
    for one in record.answers("push"):
        seconds, reply = (one["got"] - one["sent"]) / 1000, one["reply"]
        lines.append(f"A push of {seconds:.1f} s: {reply['in_force']} in force, {len(reply['behind'])} behind.")
    return "".join(f"\n{line}" for line in lines)


def audit(options: argparse.Namespace) -> Verdicts:
    if not options.judge_only:
        if "LARKSPUR" not in os.environ:
            subprocess.run(["cargo", "build", "--release", "--quiet", "-p", "larkspur"], cwd=ROOT, check=True)
        kind = RoomPlan if options.control_room else Plan
        plan = make_plan(options.out, options.controllers, options.seed, options.reclosing, kind)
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
    parser.add_argument("--control-room", action="store_true", help="also push, bypass, and use the console and SCADA")
    parser.add_argument("--hosts", metavar="NAME:PORT,...", help="run the controllers on these `larkspur host`s")
    parser.add_argument("--key", help="the hosts' key file")
    parser.add_argument("--judge-only", action="store_true", help="judge the record that is already there")
    parser.add_argument("--show", type=int, default=10, metavar="N", help="violations listed for each promise")
    parser.add_argument(
        "--expect", nargs=2, action="append", default=[], metavar=("PROMISE", "SECTION"), help="a known issue's break"
    )
    clock = parser.add_mutually_exclusive_group()
    clock.add_argument("--sim", action="store_true", help="play the same storm and orders in virtual time")
    clock.add_argument("--untimed", action="store_true", help="print what was only late, and fail on all else")
    options = parser.parse_args()
    if bool(options.hosts) != bool(options.key):
        parser.error("--hosts and --key go together")
    if options.sim and options.control_room:
        parser.error("--control-room needs real processes")
    # The record is millions of objects that all live to the end.
    gc.disable()
    try:
        verdicts = audit(options)
    except (Unusable, OSError, json.JSONDecodeError, subprocess.CalledProcessError) as error:
        print(f"The audit could not be made: {error}", file=sys.stderr)
        return 2
    for promise, section in options.expect:
        verdicts.expect(promise, section)
    return verdicts.exit_status(timed=not options.untimed)


if __name__ == "__main__":
    sys.exit(main())
