"""All that one run recorded, and the truth that follows from it."""

import json
from collections import defaultdict
from pathlib import Path

from .flags import WrongFlags
from .fleet import Fleet
from .grid import Grid, Unusable
from .orders import UNORDERED, attempts_by_id, may_act, traced_orders, with_gateways_choices
from .plant import Plant
from .restrictions import Restrictions
from .timeline import Json
from .verdicts import Verdicts


def read_lines(path: Path) -> list[Json]:
    with path.open(encoding="utf-8") as file:
        return [json.loads(line) for line in file]


def write_lines(path: Path, lines: list[Json]) -> None:
    with path.open("w", encoding="utf-8") as file:
        file.writelines(json.dumps(line) + "\n" for line in lines)


class Record:
    def __init__(self, grid: Grid, scenario: Json, trace: list[Json], calls: list[Json]) -> None:
        if not trace or trace[-1]["ev"] != "done":
            raise Unusable("the trace does not end with `done`")
        self.grid, self.scenario, self.trace = grid, scenario, trace
        self.calls = sorted((one for one in calls if "call" in one), key=lambda exchange: exchange["sent"])
        self.sightings = [one for one in calls if "point" in one]
        self.end: float = trace[-1]["t"]
        self.verdicts = Verdicts()
        self.of_kind: dict[str, list[Json]] = defaultdict(list)
        for line in trace:
            self.of_kind[line["ev"]].append(line)
        self.bypassed = {line["switch"] for line in self.of_kind["manual"]}
        story = [line for line in trace if line["ev"] != "view"]
        self.plant = Plant(grid, story, self.verdicts)
        self.fleet = Fleet(grid, scenario.get("network", {}), story)
        self.wrong_flags = WrongFlags(self.plant, self.fleet)
        self.traced_orders = traced_orders(story, self.fleet)
        self.attempts = attempts_by_id(list(with_gateways_choices(self.calls, self.traced_orders)))
        # The trace has the clients' orders too, but what the clients were told is the better evidence.
        called = {attempts[0].switch for attempts in self.attempts}
        self.orders = [order for order in self.traced_orders if order.switch not in called or order.kind in UNORDERED]
        self.orders += [order for attempts in self.attempts for order in may_act(attempts, self.fleet)]
        self.restrictions = Restrictions(self.plant, self.fleet, self.orders)

    def answers(self, question: str) -> list[Json]:
        return [one for one in self.calls if one["call"]["ask"] == question and one["reply"]]

    def times(self, kind: str, field: str) -> dict[str, list[float]]:
        """The times of one kind of trace record, by the value of a field."""
        found: dict[str, list[float]] = defaultdict(list)
        for line in self.of_kind[kind]:
            found[line[field]].append(line["t"])
        return found
