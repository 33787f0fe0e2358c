"""Which controllers were up, and which links worked."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from heapq import heappop, heappush
from itertools import combinations
from math import inf

from .grid import Grid, Unusable
from .timeline import Json, Spells

READY_MS = 5000
SLOW_MS = 400
LOSS_WINDOW_MS = 400
FARTHEST_MS = 1200

Link = frozenset[str]


class Fleet:
    def __init__(self, grid: Grid, network: Json, trace: list[Json]) -> None:
        self.grid = grid
        self._longest_ms = {True: network.get("fiber_ms", [1, 3])[1], False: network.get("radio_ms", [10, 40])[1]}
        self.dead, self.paused, self.down, self.jammed = Spells[str](), Spells[str](), Spells[str](), Spells[str]()
        self.disk_lost, self.disk_bad, self.blind = Spells[str](), Spells[str](), Spells[str]()
        self.cut, self.poor = Spells[Link](), Spells[Link]()
        self._slow, self._lost = Spells[Link](), Spells[tuple[str, str]]()
        self._sluggish: dict[str, list[tuple[float, float, float]]] = defaultdict(list)
        self.ready: dict[str, list[float]] = defaultdict(list)
        ends: dict[str, list[float]] = defaultdict(list)
        for record in trace:
            if record["ev"] == "ready":
                self.ready[record["by"]].append(record["t"])
            elif record["ev"] == "end":
                ends[_identity(record)].append(record["t"])
            elif record["ev"] == "starved":
                self.down.add(record["switch"], record["since_ms"], record["t"])
            elif record["ev"] == "lost":
                (sender, receiver), since = record["between"], record["since_ms"]
                self.poor.add(Link((sender, receiver)), since, since + LOSS_WINDOW_MS)
                self._lost.add((sender, receiver), since, since + LOSS_WINDOW_MS)
        for event in (record for record in trace if record["ev"] == "event"):
            waiting = ends[_identity(event)]
            self._note(event, event["t"], waiting.pop(0) if waiting else inf)
        self._troubled = self.cut.spans.keys() | self.poor.spans.keys()
        self._recoveries: dict[frozenset[str], list[float]] = {}

    def _note(self, event: Json, start: float, end: float) -> None:
        match event["do"]:
            case "kill":
                name = event["switch"]
                self.dead.add(name, start, end)
                self.down.add(name, start, min(self.next_ready(name, end), end + READY_MS))
                if event.get("disk", "kept") != "kept":
                    self.disk_lost.add(name, start, end)
            case "pause":
                self.paused.add(event["switch"], start, end)
                self.down.add(event["switch"], start, end)
            case "disk":
                self.disk_bad.add(event["switch"], start, end)
            case "blind" if not event.get("known"):
                self.blind.add(event["switch"], start, end)
            case "sluggish":
                self._sluggish[event["switch"]].append((start, end, event["delay_ms"]))
                self.jammed.add(event["switch"], start, end + event["delay_ms"])
            case "jam" | "local" | "dead_voltage_sensor":
                self.jammed.add(event["switch"], start, end)
            case "cut":
                self.cut.add(Link(event["between"]), start, end)
            case "slow" if event["delay_ms"] > SLOW_MS:
                self.poor.add(Link(event["between"]), start, end)
                self._slow.add(Link(event["between"]), start, end)
            case "lossy":
                raise Unusable(f"the audit has no model of a {event['do']} event")

    def sluggish_ms(self, name: str, commanded: float) -> float:
        return max((ms for start, end, ms in self._sluggish[name] if start <= commanded < end), default=0)

    def next_ready(self, name: str, since: float) -> float:
        return next((t for t in self.ready[name] if t >= since), inf)

    def hop_ms(self, one: str, other: str) -> float:
        return float(self._longest_ms[self.grid.switches[one].fiber and self.grid.switches[other].fiber])

    def apart(self, nodes: Iterable[str], start: float, end: float) -> str | None:
        """Why one of these sections was not together for the whole time, or had a poor link."""
        poor = False
        for node in nodes:
            if self.grid.capacity_kw.get(node) == inf:
                continue
            boundary = self.grid.boundary[node]
            links = [link for link in map(Link, combinations(boundary, 2)) if link in self._troubled]
            if self.down.touches_any(boundary, start, end) or self.cut.touches_any(links, start, end):
                return "not together"
            poor = poor or self.poor.touches_any(links, start, end)
        return "slow or losing link" if poor else None

    def is_stopped(self, name: str, t: float) -> bool:
        """Dead, or frozen since before it could restart."""
        frozen_since = [start for start, end in self.paused.of(name) if start <= t < end]
        return self.dead.touches(name, min([t, *frozen_since]), t)

    def is_silent(self, name: str, start: float, end: float) -> bool:
        """Whether it was down, or cut off from a neighbour."""
        links = (Link((name, other)) for other in self.grid.neighbours(name))
        return self.down.touches(name, start, end) or self.cut.touches_any(links, start, end)

    def reached(
        self, owner: str, among: frozenset[str], start: float, end: float, knows: Callable[[str, float], bool]
    ) -> set[str]:
        """Those with a route from the owner that worked for the whole time, and was short enough.

        Lost datagrams count only if they went from a controller that knew of the switch to one that did not.
        """
        seen: set[str] = set()
        frontier = [(0.0, owner)]
        while frontier:
            delay, name = heappop(frontier)
            if name in seen or delay > FARTHEST_MS or self.down.touches(name, start, end):
                continue
            seen.add(name)
            for other in among.intersection(self.grid.neighbours(name)) - seen:
                link = Link((name, other))
                losses = (span for span in self._lost.of((name, other)) if span[0] <= end and start < span[1])
                needed = any(knows(name, last) and not knows(other, max(first, start)) for first, last in losses)
                if not (needed or self.cut.touches(link, start, end) or self._slow.touches(link, start, end)):
                    heappush(frontier, (delay + self.hop_ms(name, other), other))
        return seen

    def recoveries(self, among: frozenset[str]) -> list[float]:
        """When a controller came up or a link healed."""
        if among not in self._recoveries:
            spans = [span for name in among for span in self.down.of(name)]
            for link in (link for link in self._troubled if link <= among):
                spans += self.cut.of(link) + self.poor.of(link)
            self._recoveries[among] = sorted({end for _, end in spans})
        return self._recoveries[among]


def _identity(event: Json) -> str:
    return repr(sorted((key, value) for key, value in event.items() if key not in ("t", "ev")))
