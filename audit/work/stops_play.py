"""Plays one round of stops, on feeders whose breakers and reclosers reclose. It leaves what `play` leaves."""

import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from ..grid import Grid
from ..timeline import Json
from .play import SETTLE_MS, STYLES, Clients, make_grid, make_scenario, record


def make_reclosing_grid(dice: Random) -> Json:
    file = make_grid(dice)
    for switch in file["switches"]:
        if switch["id"] in ("T2", "T4"):
            switch["kind"] = "recloser"
        if switch["kind"] != "switch":
            switch["reclose_ms"] = dice.choice([[300], [500, 1500], [2000]])
    return file


def make_faults(grid: Grid, dice: Random, length: int) -> list[Json]:
    """One every 4 s or so. Most would go at the first trip, if protection reclosed."""
    events: list[Json] = []
    repaired = dict.fromkeys(sorted(grid.load_kw), 0)
    for start in range(2000, length - 8000, 4000):
        at = start + dice.randrange(2000)
        section = dice.choice([name for name, t in repaired.items() if t + 2000 <= at])
        repaired[section] = at + dice.randrange(4000, 7000)
        events.append({"at_ms": at, "do": "fault", "section": section} | ({"trips": 1} if dice.random() < 0.7 else {}))
        events.append({"at_ms": repaired[section], "do": "repair", "section": section})
    return events


def make_silences(grid: Grid, dice: Random, length: int) -> list[Json]:
    """Reclosers that are dead for longer than a question waits."""
    reclosers = sorted(name for name, switch in grid.switches.items() if switch.kind == "recloser")
    kills = range(8000, length - 8000, 18000)
    return [{"at_ms": at, "do": "kill", "switch": dice.choice(reclosers), "for_ms": 7000} for at in kills]


class Stoppers(Clients):
    def turns(self) -> dict[str, Callable[[Random], None]]:
        holders = dict.fromkeys(("Ana", "Bo", "Cy"), self.stopper)
        return {**holders, "Di": self.dispatcher, "Ed": self.reader, "Flo": self.reader}

    def stopper(self, dice: Random) -> None:
        """Each stop has a holder of its own, so that only one client may lift it."""
        stop = [dice.choice(self.grid.breakers), "--holder", f"holder{next(self.ids)}"]
        block = ["--no-reclose"] if dice.random() < 0.7 else []
        if not self.ask("automation", "off", *stop, *block).get("done"):
            self.ask("automation", "off", *stop, *block)
        time.sleep(dice.uniform(1, 8))
        self.finish("automation", "on", *stop)
        time.sleep(dice.uniform(0, 4))

    def dispatcher(self, dice: Random) -> None:
        """Gives the orders that must end no holder's stop, and move no load under one."""
        breaker = dice.choice(self.grid.breakers)
        on = ["automation", "on", breaker]
        orders = [on, [*on, "--holder", "misspelt"], [*on, "--unknown-holders"], ["automation", "on", "--all"]]
        self.ask(*dice.choice([*orders, ["approve", breaker], ["normalize", breaker], ["normalize", breaker]]))

    def reader(self, _: Random) -> None:
        self.ask("stops")

    def put_back(self) -> None:
        time.sleep(SETTLE_MS / 1e3)
        for words in self.unfinished:
            self.ask(*words)
        for stop in self.ask("stops").get("stops", []):
            if stop["whose"] == "unknown":
                self.ask("automation", "on", stop["breaker"], "--unknown-holders")
                self.ask("automation", "on", stop["breaker"])
        time.sleep(3)
        self.ask("stops")
        self.ask("status")


def play_stops(folder: Path, seed: int, length: int) -> None:
    dice = Random(seed)
    file = make_reclosing_grid(dice)
    grid = Grid(file)
    style = "trouble" if seed % len(STYLES) else "calm"
    scenario = make_scenario(grid, dice, style, length)
    scenario["seed"] = seed
    scenario["events"] += make_faults(grid, dice, length)
    scenario["events"] += make_silences(grid, dice, length) if style == "trouble" else []
    scenario["events"].sort(key=lambda event: event["at_ms"])
    record(folder, file, scenario, lambda lab: Stoppers(lab, grid, length), dice)
