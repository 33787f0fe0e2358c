"""What was really so at each time of a record: on the line, and at each pole."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from math import inf

from ...grid import Grid
from ...timeline import INSTANT, Json, Spells, Timeline

# The promised Restart, with the pauses before a driver and then its controller are started again.
RECOVERY_S = 6
# A controller may show a move this late.
OWN_SWITCH_S = 0.5
LOSES_DISK = ("disk emptied", "disk old", "disk corrupt")
FAILS_TO_SAVE = ("disk full", "disk read_only", "disk hung")
# A part of the bench that is held up for this long makes the product late through no fault of its own.
LONG_STALL_S = 0.25
# A driver gives its relay up after 0.4 s, of which an ordinary answer takes a little.
DRIVER_WAITS_S = 0.38


@dataclass(frozen=True)
class Layout:
    closed: frozenset[str]
    sources: frozenset[str]
    # For each live section or source, the switches between it and its source.
    paths: dict[str, tuple[str, ...]]
    is_radial: bool


def lay_out(grid: Grid, closed: frozenset[str], sources: frozenset[str]) -> Layout:
    paths: dict[str, tuple[str, ...]] = dict.fromkeys(sources, ())
    reached, is_radial = sorted(sources), True
    for node in reached:
        for switch in sorted(closed.intersection(grid.boundary[node]) - set(paths[node])):
            beyond = grid.switches[switch].other(node)
            if beyond in paths or beyond in grid.capacity_kw:
                is_radial = False
            else:
                paths[beyond] = (*paths[node], switch)
                reached.append(beyond)
    return Layout(closed, sources, paths, is_radial)


@dataclass(frozen=True)
class Move:
    t: float
    switch: str
    closed: bool
    cause: str
    # When the relay was told to, if it was.
    begun: float
    energized: set[str]
    darkened: set[str]


class Truth:
    def __init__(self, grid: Grid, lines: list[Json]) -> None:
        self.grid, self.lines = grid, sorted(lines, key=lambda line: line["t"])
        self.zero, self.end = self.lines[0]["t"], self.lines[-1]["t"]
        self.of_kind: dict[str, list[Json]] = defaultdict(list)
        for line in self.lines:
            self.of_kind[line["ev"]].append(line)
        self.commissioned: float = self.of_kind["commissioned"][0]["t"]
        self.normal = frozenset(name for name, switch in grid.switches.items() if switch.normal == "closed")
        self.layout = Timeline(lay_out(grid, self.normal, frozenset(grid.capacity_kw)))
        self.faults = Timeline(frozenset[str]())
        # The faults that have drawn current.
        self.felt = Timeline(frozenset[str]())
        self.moves: list[Move] = []
        self._replay()
        self.mishaps = Spells[tuple[str, str]]()
        self.troubles = Spells[str]()
        self.down = Spells[str]()
        self._find_troubles()
        # From the first try of a bypass to the last of its undoing, and the part of that in which it has settled.
        self.bypassed, self.settled_bypass = Spells[str](), Spells[str]()
        for line in self.of_kind["bypass"]:
            over = next((it["t"] for it in self.after("mended", line) if it["at"] == line["at"]), inf)
            self.bypassed.add(line["at"], line["sent"], over + RECOVERY_S)
            if line["status"] == 0:
                woke = next((it["t"] for it in self.after("start", line) if it["at"] == line["at"]), inf)
                self.settled_bypass.add(line["at"], line["t"] + 10, woke)

    def after(self, kind: str, line: Json) -> list[Json]:
        return [later for later in self.of_kind[kind] if later["t"] >= line["t"]]

    def _replay(self) -> None:
        commanded: dict[tuple[str, bool], float] = {}
        for line in self.lines:
            t, kind, before = float(line["t"]), line["ev"], self.layout.now
            if kind == "control" and line["control"].startswith("do_"):
                commanded[line["switch"], line["control"] == "do_close"] = t
            elif kind == "position":
                switch, closed = line["switch"], line["closed"]
                now = lay_out(self.grid, before.closed ^ {switch}, before.sources)
                self.layout.set(t, now)
                begun = commanded.get((switch, closed), t) if line["cause"] == "command" else t
                gained, lost = set(now.paths) - set(before.paths), set(before.paths) - set(now.paths)
                self.moves.append(Move(t, switch, closed, line["cause"], begun, gained, lost))
            elif kind in ("source_off", "source_on"):
                self.layout.set(t, lay_out(self.grid, before.closed, before.sources ^ {line["at"]}))
            elif kind in ("fault", "temporary"):
                self.faults.set(t, self.faults.now | {line["at"]})
            elif kind == "repair":
                self.faults.set(t, self.faults.now - {line["at"]})
            else:
                continue
            self.felt.set(t, self.felt.now & self.faults.now | self.drawing(t))

    def drawing(self, t: float) -> set[str]:
        """The faults that draw current. A nearer one takes it all from those beyond."""
        paths = self.layout.at(t).paths
        live = {fault: set(paths[fault]) for fault in self.faults.at(t) if fault in paths}
        return {fault for fault, path in live.items() if not any(other < path for other in live.values())}

    def _find_troubles(self) -> None:
        for line in self.of_kind["mishap"]:
            end = next((it["t"] for it in self.after("mended", line) if it["at"] == line["at"]), inf)
            self.mishaps.add((line["at"], line["what"]), line["t"], end)
            self.troubles.add(line["at"], line["t"], end + RECOVERY_S)
        for line in self.of_kind["exit"]:
            if line["role"] == "controller":
                starts = (
                    it for it in self.after("start", line) if (it["role"], it["at"]) == ("controller", line["at"])
                )
                self.down.add(line["at"], line["t"], next((it["t"] for it in starts), inf))
        # A bypass restarts the controllers round it.
        for line in self.of_kind["bypass"] + self.of_kind["unbypass"]:
            for switch in self.grid.neighbours(line["at"]):
                self.troubles.add(switch, line["sent"], line["t"] + RECOVERY_S)
        self._find_stalls()

    def _find_stalls(self) -> None:
        """Relays that are held up for longer than their drivers wait have been cut off, each as by a mishap."""
        self.stalls = Spells[None]()
        of_relays = [(it["t"] - it["for_s"], it["t"]) for it in self.of_kind["stall"] if it["part"] == "relays"]
        for line in self.of_kind["stall"]:
            if line["for_s"] > LONG_STALL_S:
                breaks_links = line["part"] != "relays" and line["for_s"] > 0.9
                self.stalls.add(None, line["t"] - line["for_s"], line["t"] + RECOVERY_S * breaks_links)
        for line in (it for it in self.of_kind["printed"] if it["role"] == "driver" and " is lost: " in it["text"]):
            t = line["t"]
            follows = any(end - start > LONG_STALL_S and start <= t < end + LONG_STALL_S for start, end in of_relays)
            # The driver may have been held up too, and so have told of the loss late.
            since = t - LONG_STALL_S - DRIVER_WAITS_S
            if follows and sum(max(0.0, min(end, t) - max(start, since)) for start, end in of_relays) >= DRIVER_WAITS_S:
                self.mishaps.add((line["at"], "relay cut"), t - LONG_STALL_S, t)
                self.troubles.add(line["at"], t - LONG_STALL_S, t + RECOVERY_S)

    def had_mishap(self, switches: Iterable[str], start: float, end: float) -> bool:
        counted = (it for it in switches if not all(self.settled_bypass.touches(it, t, t) for t in (start, end)))
        return self.troubles.touches_any(counted, start, end)

    def is_troubled(self, switches: Iterable[str], start: float, end: float) -> bool:
        return self.had_mishap(switches, start, end) or self.stalls.touches(None, start, end)

    def excuse(self, switches: Iterable[str], start: float, end: float) -> str | None:
        if self.stalls.touches(None, start, end):
            return "the bench fell behind"
        return "a mishap on the way" if self.is_troubled(switches, start, end) else None

    def befell(self, switches: Iterable[str], mishaps: Iterable[str], start: float, end: float) -> bool:
        return self.mishaps.touches_any([(switch, what) for switch in switches for what in mishaps], start, end)

    def parts(self, section: str, start: float, end: float) -> set[str]:
        """The section, with any that a bypass may have merged it with."""
        across = [it for it in self.grid.boundary[section] if self.bypassed.touches(it, start, end)]
        return {section}.union(*(self.grid.switches[switch].ends for switch in across))

    def around(self, sections: Iterable[str]) -> set[str]:
        return {switch for section in sections for switch in self.grid.boundary[section]}

    def domain(self, name: str) -> frozenset[str]:
        return self.grid.domain(self.grid.feeder_of.get(name, name))

    def way_to(self, node: str, t: float) -> set[str]:
        """The switches round each section between this one and its source."""
        ends = {end for switch in self.layout.at(t).paths.get(node, ()) for end in self.grid.switches[switch].ends}
        return self.around(ends.intersection(self.grid.load_kw))

    def was_closed(self, switch: str, start: float, end: float) -> set[bool]:
        return {switch in layout.closed for layout in self.layout.during(start, end)}

    def was_live(self, section: str, start: float, end: float) -> set[bool]:
        return {section in layout.paths for layout in self.layout.during(start, end)}

    def dark_since(self, section: str, t: float) -> float:
        """A second of voltage or less doesn't end an outage."""
        times = reversed([*self.layout.changes(-inf, t), t])
        return next((it for it in times if self.was_live(section, it - 1, it - INSTANT) == {True}), self.zero)

    def answers(self, question: str) -> list[Json]:
        return [line for line in self.of_kind["answer"] if line["question"] == question and line["reply"]]
