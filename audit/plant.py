"""The electrical truth at every instant, worked out from the positions and the faults alone."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf

from .grid import Grid
from .timeline import Json, Spells, Timeline
from .verdicts import Verdicts

# The plant's latch may be recorded a moment after the move that set it.
LATCH_MS = 20
# A reclose that lasts longer has held.
TRIP_MS = 140


@dataclass
class Fault:
    section: str
    struck: float
    # The trips that a temporary fault has left.
    trips: float = inf
    first_current: float = inf
    # When its deadlines start: at its first current, or at lockout where protection recloses.
    clock: float = inf
    # Also when a temporary fault went by itself.
    repaired: float = inf
    # Until then nobody can tell that it has gone: a temporary fault that no reclose has tested looks like any other.
    doubted: float = inf
    # The device that last had its current to break.
    protector: str = ""


@dataclass(frozen=True)
class Ride:
    """Load that is dark but counts as live: below a reclosing device, or in a lost source's ride-through."""

    start: float
    end: float
    sections: frozenset[str]
    # The device, or the source.
    cause: str


@dataclass(frozen=True)
class Move:
    t: float
    switch: str
    to: str
    cause: str
    commanded: float
    energized: frozenset[str]
    darkened: frozenset[str]


class Plant:
    """Replaying the trace also judges One source, at every layout."""

    def __init__(self, grid: Grid, trace: list[Json], verdicts: Verdicts) -> None:
        self.grid = grid
        self.position = {name: Timeline(switch.normal) for name, switch in grid.switches.items()}
        self.fed_by = {section: Timeline[str | None](None) for section in grid.load_kw}
        self.live = {section: Timeline(False) for section in grid.load_kw}
        self.flow_kw = {name: Timeline(0.0) for name in grid.switches}
        self.source_kw = {source: Timeline(0.0) for source in grid.capacity_kw}
        self.fault_current = {name: Timeline(False) for name in grid.switches}
        self.load_kw = {section: Timeline(kw) for section, kw in grid.load_kw.items()}
        self.source_on = {source: Timeline(True) for source in grid.capacity_kw}
        self.reclosing = _dead_times(trace)
        self.rides: list[Ride] = []
        self.riding = Spells[str]()
        self.faults: list[Fault] = []
        self._source_losses: Counter[str] = Counter()
        self.moves: list[Move] = []
        self.moves_of: dict[str, list[Move]] = defaultdict(list)
        self._verdicts = verdicts
        self._present: dict[str, Fault] = {}
        self._trees: dict[str, dict[str, str]] = {breaker: {} for breaker in grid.breakers}
        self._breaker_of: dict[str, str] = {}
        self._tangled: set[str] = set()
        self._retrace(-inf, set(grid.breakers))
        self._replay(trace)
        self.faulted = Spells[str]()
        for fault in self.faults:
            spells = self.live[fault.section].pieces()
            tests = (start for start, end, live in spells if live and start >= fault.repaired and end > start + TRIP_MS)
            relit = next(tests, inf)
            repairs = (line["t"] for line in trace if line.get("do") == "repair" and line["section"] == fault.section)
            untested = min([relit, *(t for t in repairs if t >= fault.repaired)]) if not fault.trips else -inf
            fault.doubted = max(fault.repaired, untested)
            self.faulted.add(fault.section, fault.struck, fault.doubted)
        for ride in self.rides:
            for section in ride.sections:
                relit = min(self.live[section].changes(ride.start, inf), default=inf)
                self.riding.add(section, ride.start, min(ride.end, relit))

    def _replay(self, trace: list[Json]) -> None:
        commands: dict[tuple[str, str], list[float]] = defaultdict(list)
        for record in trace:
            t, what = record["t"], record.get("do") if record["ev"] == "event" else record["ev"]
            if what == "command":
                commands[record["switch"], record["to"]].append(t)
            elif what == "position":
                name, to = record["switch"], record["to"]
                due = t - self.grid.switches[name].operate_ms
                commanded = min(commands[name, to], key=lambda given: abs(given - due), default=-inf)
                self._move(t, name, to, record["cause"], commanded)
            elif what == "latch" and record["latch"] == "reclosing" and not record["set"]:
                if self.position[record["switch"]].now == "open":
                    self._lock_out(t, record["switch"])
            elif record.get("do") == "source_off":
                self._switch_source(t, record["source"], lost=record["ev"] == "event")
            elif what in ("fault", "repair", "load"):
                section = record["section"]
                if what == "load":
                    self.load_kw[section].set(t, record["kw"])
                elif what == "fault" and section not in self._present:
                    self._present[section] = Fault(section, t, record.get("trips") or inf)
                    self.faults.append(self._present[section])
                elif what == "repair" and section in self._present:
                    self._present.pop(section).repaired = t
                self._retrace(t, self._breakers_at((section,), ""))

    def _move(self, t: float, name: str, to: str, cause: str, commanded: float) -> None:
        self.position[name].set(t, to)
        energized, darkened = self._retrace(t, self._breakers_at(self.grid.switches[name].ends, name))
        self.moves.append(Move(t, name, to, cause, commanded, energized, darkened))
        self.moves_of[name].append(self.moves[-1])
        if cause != "trip":
            return
        dead_until = next((end for start, end in self.reclosing.of(name) if abs(start - t) <= LATCH_MS), None)
        if dead_until is None:
            return self._lock_out(t, name)
        self.rides.append(Ride(t, dead_until, darkened, name))
        for fault in [one for one in self._present.values() if one.protector == name and one.section in darkened]:
            fault.trips -= 1
            if not fault.trips:
                self._present.pop(fault.section).repaired = t

    def _lock_out(self, t: float, name: str) -> None:
        for fault in (one for one in self._present.values() if one.protector == name):
            fault.trips, fault.clock = inf, min(t, fault.clock)

    def _switch_source(self, t: float, source: str, lost: bool) -> None:
        self._source_losses[source] += 1 if lost else -1
        self.source_on[source].set(t, not self._source_losses[source])
        _, darkened = self._retrace(t, set(self.grid.boundary[source]))
        if darkened:
            self.rides.append(Ride(t, t + self.grid.ride_through_ms, darkened, source))

    def _breakers_at(self, ends: tuple[str, ...], switch: str) -> set[str]:
        return {self._breaker_of[end] for end in ends if end in self._breaker_of} | ({switch} & self._trees.keys())

    def _retrace(self, t: float, breakers: set[str]) -> tuple[frozenset[str], frozenset[str]]:
        breakers, was_tangled, self._tangled = breakers | self._tangled, bool(self._tangled), set()
        before = {section: via for breaker in breakers for section, via in self._trees[breaker].items()}
        for section in before:
            del self._breaker_of[section]
        after: dict[str, str] = {}
        for breaker in sorted(breakers):
            self._trees[breaker] = self._grow(breaker)
            after |= self._trees[breaker]
        for section in before.keys() | after.keys():
            self.fed_by[section].set(t, after.get(section))
            self.live[section].set(t, section in after)
        if not self._tangled:
            self._verdicts.hold("One source")
        elif not was_tangled:
            self._verdicts.fail("One source", t, f"a loop or two feeds on {' and '.join(sorted(self._tangled))}")
        self._carry(t, after, set(before.values()) - set(after.values()), breakers)
        return frozenset(after.keys() - before.keys()), frozenset(before.keys() - after.keys())

    def _grow(self, breaker: str) -> dict[str, str]:
        """Each section that the breaker feeds, parents first, with the switch that feeds it."""
        tree: dict[str, str] = {}
        source = self.source_of(breaker)
        frontier = [(breaker, source)] if self.source_on[source].now else []
        for name, near in frontier:
            if self.position[name].now == "open":
                continue
            far = self.grid.switches[name].other(near)
            if far in self.grid.capacity_kw or far in self._breaker_of:
                self._tangled |= {breaker, self._breaker_of.get(far, name)}
                continue
            tree[far], self._breaker_of[far] = name, breaker
            frontier += [(other, far) for other in self.grid.boundary[far] if other != name]
        return tree

    def _carry(self, t: float, feeds: dict[str, str], idle: set[str], breakers: set[str]) -> None:
        grid = self.grid
        below_kw: dict[str, float] = defaultdict(float)
        drawing: set[str] = set()
        for section, name in reversed(feeds.items()):
            flow_kw = below_kw[section] + self.load_kw[section].now
            below_kw[grid.switches[name].other(section)] += flow_kw
            self.flow_kw[name].set(t, flow_kw)
        for fault in (self._present[section] for section in feeds.keys() & self._present.keys()):
            sections, switches = self.supply(fault.section, inf)
            if not any(above in self._present for above in sections[1:]):
                drawing.update(switches)
                fault.first_current = min(t, fault.first_current)
                fault.protector = next(name for name in switches if grid.switches[name].kind != "switch")
                if not grid.switches[fault.protector].recloses:
                    fault.clock = min(t, fault.clock)
        for name in idle:
            self.flow_kw[name].set(t, 0.0)
        for name in idle.union(feeds.values()):
            self.fault_current[name].set(t, name in drawing)
        for source in {self.source_of(breaker) for breaker in breakers}:
            self.source_kw[source].set(t, sum(self.flow_kw[breaker].now for breaker in grid.boundary[source]))

    def source_of(self, breaker: str) -> str:
        return next(end for end in self.grid.switches[breaker].ends if end in self.grid.capacity_kw)

    def is_live(self, node: str, t: float) -> bool:
        return (self.live.get(node) or self.source_on[node]).at(t)

    def supply(self, node: str, t: float) -> tuple[list[str], list[str]]:
        """The sections from a live node up to and including its source, and the switches between them."""
        nodes, switches = [node], []
        while nodes[-1] in self.fed_by and (name := self.fed_by[nodes[-1]].at(t)):
            switches.append(name)
            nodes.append(self.grid.switches[name].other(nodes[-1]))
        return nodes, switches

    def last_fed(self, switch: str, t: float) -> list[str]:
        """The sections below a switch when it last carried supply, at or before t."""
        ends = (end for end in self.grid.switches[switch].ends if end in self.fed_by)
        spells = [(start, stop, end) for end in ends for start, stop, via in self.fed_by[end].pieces() if via == switch]
        _, stop, first = max((spell for spell in spells if spell[0] <= t), default=(t, t, ""))
        when, found = min(t, stop - 1e-3), [first] if first else []
        for section in found:
            across = ((name, self.grid.switches[name].other(section)) for name in self.grid.boundary[section])
            found += [far for name, far in across if far in self.fed_by and self.fed_by[far].at(when) == name]
        return found


def _dead_times(trace: list[Json]) -> Spells[str]:
    dead_times, since = Spells[str](), dict[str, float]()
    for line in (line for line in trace if line["ev"] == "latch" and line["latch"] == "reclosing"):
        if line["set"]:
            since[line["switch"]] = line["t"]
        else:
            dead_times.add(line["switch"], since.pop(line["switch"]), line["t"])
    for name, start in since.items():
        dead_times.add(name, start, inf)
    return dead_times
