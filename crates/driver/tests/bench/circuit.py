"""Switches and their relays on a small circuit of their own. Each protocol adds a way to reach a relay."""

import asyncio
import time
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import Any

EXAMPLES = Path(__file__).parents[4] / "examples"
# No switch measures more than this.
MOST_KW = 600
# At the default voltage, which makes a power factor of 0.93.
DEFAULT_KV, KW_PER_AMP = 12.47, 20
TRIP_S = 0.08
# The auxiliary contacts report a little after the voltages do.
CONTACT_LAG_S = 0.04
# The settings group for feeding each terminal, and how long a change takes.
GROUPS = {"towards_source": 2, "towards_load": 1}
GROUP_CHANGE_S = 0.3


class Log(ABC):
    """A relay's dated log."""

    def __init__(self, statuses: dict[str, bool]) -> None:
        self.last = statuses
        self.clock_ahead_s = 1_800_000_000 - time.monotonic()
        # Points that were left out of the relay's list of events.
        self.omits: set[str] = set()

    @abstractmethod
    def record(self, name: str, value: bool, clock_s: float) -> None: ...

    def clock_s(self) -> float:
        return time.monotonic() + self.clock_ahead_s

    def add(self, name: str) -> None:
        """Something that is no status: trip, panel_open, start, or any other event."""
        if name not in self.omits:
            self.record(name, True, self.clock_s())

    def follow(self, statuses: dict[str, bool]) -> None:
        clock_s = self.clock_s()
        for name, value in statuses.items():
            if value != self.last[name] and name not in self.omits:
                self.record(name, value, clock_s)
        self.last = statuses


class Relay(ABC):
    """One switch and its control. Terminal 0 is the source terminal."""

    # The command that drives it.
    protocol: str
    log: Log
    address: str

    def __init__(self, circuit: "Circuit", spec: dict[str, Any], crossed: bool) -> None:
        self.circuit, self.id, self.kind = circuit, str(spec["id"]), str(spec["kind"])
        self.serial = zlib.crc32(self.id.encode())
        self.ends: list[str] = spec["ends"][::-1] if crossed else spec["ends"]
        self.operate_ms: float = spec.get("operate_ms", 400 if self.kind == "switch" else 60)
        self.reclose_ms: list[float] = spec.get("reclose_ms", [])
        self.closed = self.shows_closed = spec["normal"] == "closed"
        self.live, self.changes, self.indicator = [True, True], [65_535, 7], [False, False]
        self.openings = self.trips = self.panel_opens = self.store_count = self.shots = 0
        self.local = self.refuses = self.frozen = self.cut = self.blocked = self.moving = False
        self.ignores_controls = self.tagged = self.fault_at_loss = self.hangs_up = self.battery_low = False
        self.current_towards: int | None = None
        self.tripping: asyncio.TimerHandle | None = None
        self.reclosing: asyncio.TimerHandle | None = None
        self.moves: list[str] = []
        # Called with a move that is on the wire. It may cut the connection before or after the relay has it.
        self.on_move: Callable[[str, bool], None] = lambda move, delivered: None
        self.wires: set[asyncio.StreamWriter] = set()
        # The power towards its load terminal, if that is not what the circuit gives.
        self.kw: int | None = None
        self.sagged = [False, False]
        self.ignores_counts = False
        self.handle_down = False
        # Neither auxiliary contact is made from a command until the move has landed.
        self.shows_travel = self.is_between = False
        self.group, self.ignores_groups = GROUPS["towards_load"], False
        # How long its voltage and overcurrent elements take to pick up and to drop out.
        self.voltage_lag_s = self.current_lag_s = 0.0
        self.carries_fault = False

    @abstractmethod
    async def serve(self, port: int = 0) -> None:
        """Listens on loopback, behind a wire that a test can cut."""

    def line_words(self) -> list[str]:
        """The options by which a driver reaches it."""
        return ["--relay", self.address]

    def statuses(self) -> dict[str, bool]:
        return {
            "closed": self.shows_closed and not self.is_between,
            "open": not self.shows_closed and not self.is_between,
            "handle_down": self.handle_down,
            "local": self.local,
            "reclosing": bool(self.reclosing),
            "hot_line": self.tagged,
            "source_live": self.live[0],
            "load_live": self.live[1],
            "source_sagged": self.sagged[0],
            "load_sagged": self.sagged[1],
            "fault_current": self.current_towards is not None,
            "fault_towards_source": self.indicator[0],
            "fault_towards_load": self.indicator[1],
        }

    def show_contacts(self, closed: bool) -> None:
        self.shows_closed, self.is_between = closed, self.shows_travel and self.moving
        self.log.follow(self.statuses())

    def sense(self, live: list[bool], sagged: list[bool], current_towards: int | None) -> None:
        """The line has changed. Its elements show that, each after its own delay."""
        self.carries_fault = current_towards is not None
        self.after(self.voltage_lag_s, lambda: self.show_voltage(live, sagged))
        self.after(self.current_lag_s, lambda: self.show_current(current_towards))
        self.log.follow(self.statuses())

    def after(self, lag_s: float, show: Callable[[], None]) -> None:
        def show_and_log() -> None:
            show()
            self.log.follow(self.statuses())

        if lag_s:
            later(lag_s, show_and_log)
        else:
            show()

    def show_voltage(self, live: list[bool], sagged: list[bool]) -> None:
        for terminal, is_live in enumerate(live):
            if self.live[terminal] and not is_live:
                self.fault_at_loss = self.current_towards is not None
            self.changes[terminal] += self.live[terminal] != is_live
        self.live, self.sagged = live, sagged

    def show_current(self, towards: int | None) -> None:
        self.current_towards = towards
        if towards is not None:
            self.indicator[towards] = True

    def measure_kw(self) -> int:
        feeds = {node: fed for node, path in self.circuit.paths.items() for relay, fed in path if relay is self}
        if not feeds:
            return 0
        if self.kw is not None:
            return self.kw
        kw = int(min(MOST_KW, sum(self.circuit.loads_kw.get(node, 0) for node in feeds)))
        return kw if next(iter(feeds.values())) else -kw

    def measure_deciamps(self) -> int:
        path = max((self.circuit.paths.get(end, []) for end in self.ends), key=len)
        if not path:
            return 0
        breaker, fed = path[-1]
        kv = self.circuit.kvs.get(breaker.ends[1 - fed], DEFAULT_KV)
        return round(10 * abs(self.measure_kw()) / KW_PER_AMP * DEFAULT_KV / kv)

    def place(self, closed: bool) -> None:
        self.openings += self.closed and not closed
        self.closed, self.moving = closed, False
        later(CONTACT_LAG_S, lambda: self.show_contacts(closed))
        self.circuit.settle()

    def trip(self) -> None:
        self.trips, self.tripping = self.trips + 1, None
        self.log.add("trip")
        if self.shots < len(self.reclose_ms) and not self.blocked:
            self.reclosing = later(self.reclose_ms[self.shots] / 1000, self.reclose)
        else:
            self.shots = 0
        self.circuit.faults -= self.circuit.temporary
        self.place(False)

    def reclose(self) -> None:
        self.shots, self.reclosing = self.shots + 1, None
        self.place(True)
        self.shots *= self.tripping is not None

    def lock_out(self) -> None:
        if self.reclosing:
            self.reclosing.cancel()
        self.shots, self.reclosing = 0, None
        self.log.follow(self.statuses())

    def command(self, move: str) -> None:
        self.moves.append(move)
        self.lock_out()
        if move == "open" and self.kind == "switch" and self.carries_fault:
            self.circuit.hazards.append(f"{self.id} was told to open under fault current")
        if not self.moving and self.closed != (move == "close"):
            self.moving, self.is_between = True, self.shows_travel
            later(self.operate_ms / 1000, lambda: self.land(move == "close"))

    def land(self, closed: bool) -> None:
        was_live = set(self.circuit.paths) - self.circuit.faults
        self.place(closed and not self.handle_down)
        self.circuit.dropped += [f"{self.id} darkened {section}" for section in was_live - set(self.circuit.paths)]
        feeds = [path[0] for section, path in self.circuit.paths.items() if section not in was_live]
        self.circuit.in_wrong_group += [relay.id for relay, fed in feeds if relay.group != group_for(fed)]
        if self.carries_fault:
            self.circuit.hazards.append(f"{self.id} closed onto a fault")

    def open_at_panel(self) -> None:
        self.panel_opens += 1
        self.log.add("panel_open")
        self.lock_out()
        self.place(False)

    def set_local(self, local: bool) -> None:
        self.local = local
        self.log.follow(self.statuses())

    def hang_tag(self) -> None:
        self.tagged = True
        self.lock_out()

    def pull_handle(self) -> None:
        self.handle_down = True
        self.lock_out()
        self.place(False)

    def raise_handle(self) -> None:
        self.handle_down = False
        self.log.follow(self.statuses())

    def cut_wires(self) -> None:
        for wire in list(self.wires):
            wire.transport.abort()

    def obey(self, control: str) -> None:
        """The control has its name in a point map."""
        if control.startswith("do_"):
            self.command(control.removeprefix("do_"))
        elif control.startswith("group_"):
            if not self.ignores_groups:
                later(GROUP_CHANGE_S, lambda: setattr(self, "group", GROUPS[control.removeprefix("group_")]))
        elif control == "count_store":
            self.store_count += not self.ignores_counts
        elif control == "reset_flags":
            self.indicator = [False, False]
        else:
            self.blocked = control == "block_reclosing"
            if self.blocked:
                self.lock_out()
        self.log.follow(self.statuses())


class Circuit:
    def __init__(self, grid: dict[str, Any], crossed: set[str], make: type[Relay]) -> None:
        self.relays = {spec["id"]: make(self, spec, spec["id"] in crossed) for spec in grid["switches"]}
        self.sources: list[str] = [source["id"] for source in grid["sources"]]
        self.kvs: dict[str, float] = {source["id"]: source.get("kv", DEFAULT_KV) for source in grid["sources"]}
        self.loads_kw: dict[str, float] = {section["id"]: section["load_kw"] for section in grid["sections"]}
        self.faults: set[str] = set()
        self.temporary: set[str] = set()
        self.hazards: list[str] = []
        # Each healthy, live section that a command has darkened.
        self.dropped: list[str] = []
        # The sections that generation keeps live, at a sagging voltage, while they have no supply.
        self.held_up: set[str] = set()
        # Each relay that a command has energized in the wrong settings group, as it may where the map has none.
        self.in_wrong_group: list[str] = []
        self.settle()
        for relay, fed in (path[0] for path in self.paths.values() if path):
            relay.group = group_for(fed)

    def fault(self, section: str, temporary: bool = False) -> None:
        self.faults.add(section)
        self.temporary = {section} if temporary else set()
        self.settle()

    def settle(self) -> None:
        # For each live node, the switches between it and its source, nearest first, each with the terminal it feeds.
        self.paths: dict[str, list[tuple[Relay, int]]] = {source: [] for source in self.sources}
        unused = [relay for relay in self.relays.values() if relay.closed]
        while reached := [relay for relay in unused if set(relay.ends) & set(self.paths)]:
            relay = reached[0]
            unused.remove(relay)
            fed = int(relay.ends[0] in self.paths)
            if relay.ends[fed] in self.paths:
                self.hazards.append(f"{relay.id} joins two feeds")
            self.paths[relay.ends[fed]] = [(relay, fed), *self.paths[relay.ends[1 - fed]]]
        currents = [self.paths[fault] for fault in self.faults if fault in self.paths]
        # A fault takes all the current from those beyond it.
        currents = [path for path in currents if not any(it.ends[fed] in self.faults for it, fed in path[1:])]
        for relay in self.relays.values():
            sagged = [end in self.held_up and end not in self.paths for end in relay.ends]
            live = [end in self.paths or end in self.held_up for end in relay.ends]
            relay.sense(live, sagged, next((fed for path in currents for on, fed in path if on is relay), None))
        for path in currents:
            protector = next(relay for relay, _ in path if relay.kind != "switch")
            protector.tripping = protector.tripping or later(TRIP_S, protector.trip)


def group_for(terminal: int) -> int:
    return list(GROUPS.values())[terminal]


def later(seconds: float, action: Callable[[], None]) -> asyncio.TimerHandle:
    return asyncio.get_running_loop().call_later(seconds, action)
