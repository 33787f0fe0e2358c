"""A lab cluster that several desks give orders to at once, and its trace."""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from .case import BIN, judge, need


def grid(sources, sections, switches, **more):
    """`sections` maps ids to kW. Each switch is (id, end, end, kind, normal) and perhaps its other fields."""
    rows = []
    for id, a, b, kind, normal, *fields in switches:
        row = {"id": id, "ends": [a, b], "kind": kind, "normal": normal, "flag_ms": 0}
        row.update({"rating_kw": 6000} if kind == "breaker" else {})
        rows.append({**row, **({} if kind == "switch" else {"reclose_ms": []}), **(fields[0] if fields else {})})
    sections = [{"id": id, "load_kw": kw, "customers": kw // 5} for id, kw in sections.items()]
    return {
        "format": 1,
        "name": "case",
        "sources": [{"id": it} for it in sources],
        "sections": sections,
        "switches": rows,
        **more,
    }


def two_feeders(**reclosing):
    return grid(
        ["North", "South"],
        {"n1": 900, "n2": 600, "s1": 700},
        [
            ("BN", "North", "n1", "breaker", "closed", reclosing),
            ("N1", "n1", "n2", "switch", "closed"),
            ("T", "n2", "s1", "recloser", "open"),
            ("BS", "South", "s1", "breaker", "closed"),
        ],
    )


def dated_id(number):
    """An id of the form that an error shows: the time of the first try, and 20 more digits."""
    return f"{int(time.time() * 1000)}{number:020}"


class Call:
    def __init__(self, words):
        self.process = subprocess.Popen(
            words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    def wait(self):
        out, error = self.process.communicate(timeout=60)
        reply = json.loads(out) if out.strip() else {"error": " ".join(error.replace("│", " ").split())}
        return {**reply, "exit": self.process.returncode}


class Lab:
    def __init__(self, folder):
        self.program, self.folder, self.lab, self.calls = (
            str(BIN / "larkspur"),
            Path(folder),
            f"{folder}/lab",
            [],
        )

    def up(self, grid, events=(), network=None):
        (self.folder / "grid.json").write_text(json.dumps(grid))
        scenario = {"format": 1, "seed": 1, "duration_ms": 600000, "network": network or {}, "events": list(events)}
        (self.folder / "scenario.json").write_text(json.dumps(scenario))
        self.cluster("up", self.folder / "grid.json", self.lab, "--no-web", "--scenario", self.folder / "scenario.json")

    def cluster(self, *words):
        ended = subprocess.run(
            [self.program, "cluster", *map(str, words)], capture_output=True, text=True, timeout=60, check=False
        )
        need(ended.returncode == 0, f"cluster {words[0]}: {ended.stderr}")
        return ended.stdout

    def event(self, **event):
        self.cluster("event", self.lab, json.dumps(event))

    def plant(self):
        return json.loads(self.cluster("status", self.lab, "--json"))

    def start(self, *words):
        self.calls.append(Call([self.program, "ask", self.lab, *map(str, words), "--json"]))
        return self.calls[-1]

    def ask(self, *words):
        return self.start(*words).wait()

    def do(self, *words):
        reply = self.ask(*words)
        need(reply.get("done"), f"{' '.join(map(str, words))} was not done: {reply}")
        return reply

    def until(self, is_so, words, seconds=12):
        end = time.monotonic() + seconds
        while not is_so():
            need(time.monotonic() < end, f"never: {words}")
            time.sleep(0.05)

    def down(self):
        for call in self.calls:
            if call.process.poll() is None:
                call.process.kill()
                call.process.wait()
        subprocess.run([self.program, "cluster", "down", self.lab], capture_output=True, timeout=60, check=False)

    def trace(self, **wanted):
        """It stops the cluster, so that the trace is whole."""
        self.down()
        records = map(json.loads, Path(self.lab, "trace.jsonl").read_text().splitlines())
        return [it for it in records if all(it.get(key) == value for key, value in wanted.items())]


def said(reply):
    orders = reply.get("orders") or [it for result in reply.get("results", []) for it in result["orders"]]
    worst = next((it for it in orders if it["outcome"] != "done"), None)
    return reply.get("error") or (f"{worst['outcome']}: {worst['detail']}" if worst else reply.get("outcome") or "done")


def main(story):
    """`story` returns whether it saw the bug, and what it saw."""

    def play():
        with tempfile.TemporaryDirectory(prefix="case-") as folder:
            lab = Lab(folder)
            try:
                return story(lab)
            finally:
                lab.down()

    judge(play)
