"""Plays and judges rounds of planned work or stops, on the program in LARKSPUR. See docs/developers/audit.md."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..grid import Grid
from ..record import read_lines
from . import forge as work_forge
from . import judge as work_judge
from . import stops_forge, stops_judge
from .play import play
from .stops_play import play_stops


def judge_all(out: Path, forge: bool, of_stops: bool) -> int:
    promises = stops_judge.PROMISES if of_stops else work_judge.PROMISES
    caught = stops_forge.caught if of_stops else work_forge.caught
    totals, answers, proved = defaultdict[str, Counter[str]](Counter), Counter[str](), set[str]()
    for folder in sorted(path.parent for path in out.glob("*/trace.jsonl") if path.with_name("calls.jsonl").exists()):
        grid = Grid(json.loads((folder / "grid.json").read_text()))
        trace, calls = read_lines(folder / "trace.jsonl"), read_lines(folder / "calls.jsonl")
        judge = stops_judge.StopsJudge(grid, trace, calls) if of_stops else work_judge.Judge(grid, trace, calls)
        for promise, sentence in judge.breaks:
            print(f"BROKEN {promise}, round {folder.name}: {sentence}")
        for promise, counts in judge.counts.items():
            totals[promise] += counts
        for call in (call for call in judge.calls if call.names and not call.is_dry):
            answers[f"{call.verb} {'done' if call.is_done else 'refused' if call.is_refused else 'other'}"] += 1
        if starved := sum(line["ev"] == "starved" for line in trace):
            print(f"In round {folder.name}, controllers were starved of a core {starved} times.")
        if forge:
            proved |= caught(grid, trace, calls, proved)
    print(f"\n{'promise':18}{'held':>6}{'excused':>9}{'broken':>8}")
    for promise, words in promises.items():
        count = totals[promise]
        print(f"{promise:18}{count['held']:>6}{count['excused']:>9}{count['broken']:>8}  {words}")
    print(", ".join(f"{count} {answer}" for answer, count in sorted(answers.items())))
    if forge:
        print(f"Forgeries were caught for {len(proved)} of {len(promises)} promises.", *promises.keys() - proved)
    if not answers or (forge and proved != promises.keys()):
        return 2
    return 1 if any(count["broken"] for count in totals.values()) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the records' folder, which gets one folder for each seed")
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--at-once", type=int, default=3, help="rounds that run side by side, of 17 controllers each")
    parser.add_argument("--seconds", type=int, default=70, help="after which no new job begins")
    parser.add_argument("--stops", action="store_true", help="set and lift stops, in place of planned work")
    parser.add_argument("--judge-only", action="store_true", help="judge all the records that are already there")
    parser.add_argument("--forge", action="store_true", help="then falsify them, and see that each forgery is caught")
    args = parser.parse_args()
    if not args.judge_only:
        with ThreadPoolExecutor(args.at_once) as pool:
            seeds = range(args.seed, args.seed + args.rounds)
            play_one = play_stops if args.stops else play
            list(pool.map(lambda seed: play_one(args.out / str(seed), seed, args.seconds * 1000), seeds))
    return judge_all(args.out, args.forge, args.stops)


if __name__ == "__main__":
    sys.exit(main())
