#!/usr/bin/env python3
"""Says where the time of storms went: each phase, what the faults waited for, and why the last ones were last.

Each FOLDER has a grid.json, a storm.json, and the `--out` of `larkspur run` or `sim` as `out`. With --samples, the
output of scripts/sample_host.py also gives what the controllers did with their time.
"""

import argparse
import json
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Span = tuple[float, float]
# Where waits overlap, the first of these gets the time.
WAITS = (
    "protection",
    "the travel of one open and one close",
    "a controller's reboot",
    "another fault",
    "an operator's order",
    "other switches' travel",
)
OTHERWISE = "messages and timers"
WAYS = {"user": "Computing", "kernel": "In the kernel", "core": "Waiting for a core", "disk": "Waiting for the disk"}


@dataclass
class Fault:
    name: str
    began_ms: float
    phases_ms: dict[str, float]
    floor_ms: float
    waits_ms: Counter[str]

    @property
    def took_ms(self) -> float:
        return self.phases_ms["Restored"]


def feeders(grid: Json) -> dict[str, set[str]]:
    """The breakers that normally feed each section, and the sections at each switch."""
    sources = {it["id"] for it in grid["sources"]}
    ways = defaultdict(list)
    for switch in (it for it in grid["switches"] if it["normal"] == "closed"):
        a, b = switch["ends"]
        ways[a].append((switch["id"], b))
        ways[b].append((switch["id"], a))
    found: dict[str, set[str]] = {source: set() for source in sources}
    for breaker, first in (way for source in sources for way in ways[source]):
        ahead = [first]
        for section in ahead:
            found[section] = {breaker}
            ahead += [to for _, to in ways[section] if to not in found]
    return found | {it["id"]: found[it["ends"][0]] | found[it["ends"][1]] for it in grid["switches"]}


def spans(trace: list[Json]) -> dict[str, dict[str, list[Span]]]:
    """When each switch travelled, was down, or had an operator's order in hand."""
    found: dict[str, dict[str, list[Span]]] = {kind: defaultdict(list) for kind in ("travel", "down", "order")}
    since: dict[tuple[str, str], float] = {}
    begins = {"command": "travel", "kill": "down", "open": "order", "close": "order", "release": "order"}
    ends = {"position": "travel", "ready": "down", "served": "order", "refused": "order"}
    for record in trace:
        name = record["do" if record["ev"] == "event" else "ev"]
        switch: str = record.get("switch") or record.get("by") or ""
        if name in begins:
            since.setdefault((begins[name], switch), record["t"])
        elif name in ends and (ends[name], switch) in since and not record.get("sections"):
            found[ends[name]][switch].append((since.pop((ends[name], switch)), record["t"]))
    return found


def share_out(whole: Span, waits: Iterable[list[Span]]) -> Counter[str]:
    named = list(zip(WAITS, waits, strict=True))
    edges = sorted({*whole, *(t for _, its in named for span in its for t in span if whole[0] < t < whole[1])})
    shares: Counter[str] = Counter()
    for start, end in pairwise(edges):
        covering = (name for name, its in named if any(a <= start and end <= b for a, b in its))
        shares[next(covering, OTHERWISE)] += round(end - start)
    return shares


def faults_of(folder: Path, report: Json) -> list[Fault]:
    feeder = feeders(json.loads((folder / "grid.json").read_text()))
    with open(folder / "out/trace.jsonl") as lines:
        during = spans([json.loads(line) for line in lines if '"ev":"view"' not in line])
    faults = []
    for story in (it for it in report["faults"] if it["time_to_restore_ms"] is not None):
        began = story["first_current_ms"]
        movers = {it["switch"] for it in story["moves"]} | {it["through"] for it in story["sections"] if it["through"]}
        near = set().union(*(feeder[it] for it in movers))
        trip = next(it["t_ms"] for it in story["moves"] if it["cause"] == "trip")
        others = [it for it in report["faults"] if it is not story and feeder[it["section"]] & near]
        ended = began + story["time_to_restore_ms"]
        travels = [span for switch in movers for span in during["travel"][switch] if span[0] > began]
        first_open = min(travels)
        last_close = min(travels, key=lambda span: abs(span[1] - ended))
        waits = (
            [(began, trip)],
            [first_open, last_close],
            [span for switch, its in during["down"].items() if feeder[switch] & near for span in its],
            [(it["first_current_ms"], it["isolated_ms"]) for it in others if it["isolated_ms"]],
            [span for switch, its in during["order"].items() if feeder[switch] & near for span in its],
            travels,
        )
        ends = {"Tripped": trip, "Located": story["located_ms"], "Isolated": story["isolated_ms"], "Restored": ended}
        phases = {phase: at - began for phase, at in ends.items() if at is not None}
        name = f"{folder.name} {story['section']}"
        faults.append(Fault(name, began, phases, story["floor_ms"] or 0, share_out((began, ended), waits)))
    return faults


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def row(*cells: object) -> None:
    print("|", " | ".join(f"{it:,.0f}" if isinstance(it, float) else str(it) for it in cells), "|")


def head(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def tell_faults(faults: list[Fault]) -> None:
    head(f"ms from the first current, over {len(faults)} faults", "half", "90%", "99%", "the last")
    for phase in ("Tripped", "Located", "Isolated", "Restored"):
        times = [it.phases_ms[phase] for it in faults if phase in it.phases_ms]
        row(phase, *(quantile(times, share) for share in (0.5, 0.9, 0.99, 1)))
    row("The floor", *(quantile((it.floor_ms for it in faults), share) for share in (0.5, 0.9, 0.99, 1)))

    ordered = sorted(faults, key=lambda it: it.took_ms)
    groups = ordered[: len(ordered) * 9 // 10], ordered[len(ordered) * 9 // 10 :]
    head("mean ms spent on", "the first 90%", "the last 10%")
    for wait in (*WAITS, OTHERWISE):
        row(wait, *(sum(it.waits_ms[wait] for it in group) / len(group) for group in groups))
    head("the last faults", "ms", "its longest waits")
    for fault in reversed(ordered[-6:]):
        row(fault.name, fault.took_ms, ", ".join(f"{wait} {ms:,}" for wait, ms in fault.waits_ms.most_common(3)))


def tell_controllers(samples: list[Path], windows_s: list[Span]) -> None:
    spent: dict[Path, Counter[str]] = {path: Counter() for path in samples}
    for path in samples:
        for sample in map(json.loads, path.read_text().splitlines()):
            if any(start <= sample["at"] <= end for start, end in windows_s):
                spent[path].update(sample)
    head("a controller's time until 90% of faults were restored", "all hosts", "the worst host")
    for way, words in WAYS.items():
        mean = sum(it[way] for it in spent.values()) / sum(it["all"] for it in spent.values())
        row(words, f"{mean:.3%}", f"{max(it[way] / it['all'] for it in spent.values()):.3%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", metavar="FOLDER", type=Path, nargs="+")
    parser.add_argument("--larkspur", type=Path, default=Path("target/release/larkspur"))
    parser.add_argument("--samples", type=Path, nargs="+", help="one file for each host, whose clocks must agree")
    options = parser.parse_args()
    faults, windows_s = [], []
    head("storm", "exit", "on time", "ms from its first fault until half are restored", "90%", "the last", "its floor")
    for folder in options.folders:
        files = [folder / "grid.json", folder / "storm.json", folder / "out"]
        checked = subprocess.run([options.larkspur, "check", "--json", *files], stdout=subprocess.PIPE, check=False)
        report = json.loads(checked.stdout)
        its = faults_of(folder, report)
        faults += its
        first = min(it.began_ms for it in its)
        half, most, last = (quantile((it.began_ms + it.took_ms - first for it in its), at) for at in (0.5, 0.9, 1))
        floor = max(it.began_ms + it.floor_ms - first for it in its)
        row(folder.name, report["exit_status"], f"{report['on_time_share']:.2%}", half, most, last, floor)
        if options.samples:
            # The lab writes its copy of the grid just before time 0.
            start_s = (folder / "out/fleet.grid.json").stat().st_mtime + first / 1000
            windows_s.append((start_s, start_s + most / 1000))
    tell_faults(faults)
    if options.samples:
        tell_controllers(options.samples, windows_s)


if __name__ == "__main__":
    main()
