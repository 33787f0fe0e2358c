"""Plays one round. It leaves grid.json, scenario.json, trace.jsonl and calls.jsonl. The seed chooses all but timing."""

import itertools
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from math import inf
from pathlib import Path
from random import Random

from ..grid import Grid
from ..program import LARKSPUR
from ..record import write_lines
from ..timeline import Json

STYLES = ("calm", "trouble", "storm")
SETTLE_MS = 7000


def run(*words: object) -> str:
    return subprocess.run([LARKSPUR, *map(str, words)], check=True, capture_output=True, text=True).stdout


def make_grid(dice: Random) -> Json:
    """Three feeders of four sections on two sources, with five ties, so that jobs meet."""
    sections, switches = list[Json](), list[Json]()
    for feeder, source in zip("abc", ("North", "South", "South"), strict=True):
        for n in range(1, 5):
            sections.append({"id": f"{feeder}{n}", "load_kw": dice.randrange(100, 600, 50), "customers": 10})
            above = source if n == 1 else f"{feeder}{dice.choice([n - 1, n - 1, max(1, n - 2)])}"
            switch: Json = {"id": f"{feeder.upper()}{n}", "ends": [above, f"{feeder}{n}"], "normal": "closed"}
            rated = {"kind": "breaker", "rating_kw": dice.choice([2600, 3200, 6000])}
            switches.append(switch | (rated if n == 1 else {"kind": dice.choice(["switch", "switch", "recloser"])}))
    for n, (one, other) in enumerate([("a4", "b4"), ("b3", "c4"), ("c3", "a3"), ("a2", "b2"), ("b4", "c2")], 1):
        switches.append({"id": f"T{n}", "ends": [one, other], "normal": "open", "kind": "switch"})
    return {"format": 1, "sources": [{"id": "North"}, {"id": "South"}], "sections": sections, "switches": switches}


def make_scenario(grid: Grid, dice: Random, style: str, length: int) -> Json:
    events: list[Json] = []
    for _ in range(0 if style == "calm" else length // 3500):
        switch = dice.choice(sorted(grid.switches))
        event: Json = {"at_ms": dice.randrange(length - 6000), "for_ms": dice.choice([200, 700, 1500, 3000, 6000])}
        what = dice.choice(["kept", "kept", "old", "empty", "pause", "cut"])
        if what == "cut":
            pair = [switch, dice.choice(grid.neighbours(switch))]
            event |= {"do": "cut", "between": pair, "one_way": dice.random() < 0.3}
        else:
            event |= {"switch": switch} | ({"do": "pause"} if what == "pause" else {"do": "kill", "disk": what})
        if dice.random() < 0.5:
            cue = {"ev": dice.choice(["event", "command", "position"]), "switch": switch}
            event |= {"on": cue, "after_ms": dice.choice([0, 10, 50, 300])}
        events.append(event)
    for start in range(3000, length - 15000, 22000) if style == "storm" else ():
        for section in dice.sample(sorted(grid.load_kw), dice.randint(1, 3)):
            events.append({"at_ms": start + dice.randrange(3000), "do": "fault", "section": section})
            events.append({"at_ms": start + dice.randrange(7000, 14000), "do": "repair", "section": section})
    network = {} if style == "calm" else {"loss": 0.05, "late_share": 0.02, "late_ms": 800}
    events.sort(key=lambda event: event["at_ms"])
    return {"format": 1, "duration_ms": 3_600_000, "network": network, "events": events}


class Clients:
    def __init__(self, lab: Path, grid: Grid, length: int) -> None:
        self.lab, self.grid, self.length = lab, grid, length
        self.calls: list[Json] = []
        self.unfinished: list[list[str]] = []
        self.ids = itertools.count(1)
        self.least, self.most = -inf, inf
        for _ in range(15):
            before = time.monotonic() * 1e3
            t = self.status()["t_ms"]
            self.least, self.most = max(self.least, t - time.monotonic() * 1e3), min(self.most, t - before)

    def status(self) -> Json:
        status: Json = json.loads(run("cluster", "status", self.lab, "--json"))
        return status

    def now(self) -> float:
        return time.monotonic() * 1e3 + self.least

    def ask(self, *words: str) -> Json:
        """`sent` is no later than the truth on the trace's clock, and `got` no earlier."""
        who, sent = threading.current_thread().name, self.now()
        command = [str(LARKSPUR), "ask", str(self.lab), *words, "--json", "--as", who]
        ended = subprocess.run(command, check=False, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        reply: Json = json.loads(ended.stdout) if ended.stdout.strip() else {}
        call = {"who": who, "sent": sent, "got": time.monotonic() * 1e3 + self.most, "words": words}
        self.calls.append(call | {"exit": ended.returncode, "reply": reply, "error": ended.stderr})
        return reply

    def finish(self, *words: str) -> bool:
        for _ in range(2):
            if self.ask(*words).get("done"):
                return True
            time.sleep(1)
        self.unfinished.append(list(words))
        return False

    def turns(self) -> dict[str, Callable[[Random], None]]:
        """Each client, and what it does again and again."""
        return {"Ana": self.crew, "Bo": self.crew, "Cy": self.mover, "Di": self.holder}

    def crew(self, dice: Random) -> None:
        sections = dice.sample(sorted(self.grid.load_kw), dice.choice([1, 1, 1, 2]))
        job = [*sections, "--holder", f"crew{next(self.ids)}"]
        drop = ["--drop"] if dice.random() < 0.3 else []
        if dice.random() < 0.2:
            self.ask("isolate", *job, *drop, "--dry-run")
        outcome = self.ask("isolate", *job, *drop).get("outcome")
        if outcome == "stopped":
            self.ask("isolate", *job, *drop)
        if outcome != "refused":
            time.sleep(dice.uniform(1, 7))
            self.finish("return", *job)

    def mover(self, dice: Random) -> None:
        """Mostly a transfer round the loop that an open switch would make. Some are undone and then repeated."""
        off = self.status()["off_normal"]
        opened = [name for name, one in self.grid.switches.items() if (one.normal == "open") != (name in off)]
        close = dice.choice(opened)
        near = [name for name in self.grid.neighbours(close) if name not in opened]
        far = [name for name in self.grid.switches if name not in opened]
        pair = [dice.choice(near if near and dice.random() < 0.7 else far), close]
        order = ["transfer", *pair, "--id", f"{int(time.time() * 1e3)}{next(self.ids):020}"]
        if self.ask(*order).get("done") and self.ask("transfer", *reversed(pair)).get("done"):
            self.ask(*order)
        elif dice.random() < 0.3:
            self.ask("normalize", dice.choice(self.grid.breakers))

    def holder(self, dice: Random) -> None:
        """The only client that gives `unload`, `open`, `release` or `close` itself."""
        switch, verb = dice.choice(sorted(self.grid.switches)), dice.choice(["unload", "unload", "open"])
        if self.ask(verb, switch).get("outcome") != "refused":
            time.sleep(dice.uniform(2, 7))
            if not self.ask("release", switch).get("done"):
                self.finish("close" if self.grid.switches[switch].normal == "closed" else "release", switch)

    def work(self, name: str, turn: Callable[[Random], None], dice: Random) -> None:
        threading.current_thread().name = name
        while self.now() < self.length:
            time.sleep(dice.uniform(0.1, 2))
            turn(dice)

    def put_back(self) -> None:
        """Gives again each order that was not done, as the manual says, and then asks what still stands."""
        time.sleep(SETTLE_MS / 1e3)
        for _ in range(3):
            waiting, self.unfinished = self.unfinished, []
            self.unfinished = [words for words in waiting if not self.ask(*words).get("done")]
        self.ask("tags")
        self.ask("status")
        self.ask("events")


def play(folder: Path, seed: int, length: int) -> None:
    dice = Random(seed)
    file = make_grid(dice)
    grid = Grid(file)
    scenario = make_scenario(grid, dice, STYLES[seed % len(STYLES)], length) | {"seed": seed}
    record(folder, file, scenario, lambda lab: Clients(lab, grid, length), dice)


def record(folder: Path, file: Json, scenario: Json, clients_of: Callable[[Path], Clients], dice: Random) -> None:
    lab = folder / "lab"
    folder.mkdir(parents=True)
    (folder / "grid.json").write_text(json.dumps(file))
    (folder / "scenario.json").write_text(json.dumps(scenario))
    run("cluster", "up", folder / "grid.json", lab, "--scenario", folder / "scenario.json", "--no-web")
    try:
        clients = clients_of(lab)
        turns = clients.turns()
        with ThreadPoolExecutor(len(turns)) as pool:
            for job in [pool.submit(clients.work, name, turn, Random(dice.random())) for name, turn in turns.items()]:
                job.result()
        clients.put_back()
    finally:
        run("cluster", "down", lab)
    write_lines(folder / "calls.jsonl", sorted(clients.calls, key=lambda call: call["sent"]))
    shutil.move(lab / "trace.jsonl", folder)
