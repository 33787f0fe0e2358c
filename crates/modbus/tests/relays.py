"""Relays for examples/recloser.modbus.json, served by pymodbus, on a small circuit of their own."""

import asyncio
import contextlib
import time
import zlib
from collections.abc import Callable
from typing import Any

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice
from relay_log import CLOCK, SELECTION, Log

TRIP_S = 0.08
# The auxiliary contacts report a little after the voltages do.
CONTACT_LAG_S = 0.04
WRITE_COIL, READ_INPUTS, READ_REGISTERS, WRITE_REGISTER = 5, 2, 4, 6
WRITE_COILS, WRITE_REGISTERS, READ_HOLDING = 15, 16, 3
# Where the two undervoltage elements are, which the example leaves out.
SAG_BIT = 9
MOVES = ["open", "close"]


class Relay:
    """One switch and its control. Terminal 0 is the source terminal."""

    def __init__(self, circuit: "Circuit", spec: dict[str, Any], crossed: bool) -> None:
        self.circuit, self.id, self.kind = circuit, str(spec["id"]), str(spec["kind"])
        self.serial = zlib.crc32(self.id.encode())
        self.ends: list[str] = spec["ends"][::-1] if crossed else spec["ends"]
        self.operate_ms: float = spec.get("operate_ms", 400 if self.kind == "switch" else 60)
        self.reclose_ms: list[float] = spec.get("reclose_ms", [])
        self.closed = self.shows_closed = spec["normal"] == "closed"
        self.live, self.changes, self.indicator = [True, True], [65_535, 7], [False, False]
        self.openings = self.trips = self.panel_opens = self.shots = 0
        self.local = self.refuses = self.frozen = self.cut = self.blocked = self.moving = False
        self.ignores_controls = self.lacks_single_writes = self.tagged = self.fault_at_loss = self.hangs_up = False
        self.answer_s, self.unit = 0.0, 1
        # Changes an answer on the wire.
        self.garble: Callable[[bytes], bytes] = lambda answer: answer
        self.busy_every = self.reads = 0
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
        self.log = Log(self.statuses())

    def statuses(self) -> dict[str, bool]:
        return {
            "closed": self.shows_closed,
            "open": not self.shows_closed,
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
        self.shows_closed = closed
        self.log.follow(self.statuses())

    def measure_kw(self) -> int:
        feeds = [fed for path in self.circuit.paths.values() for relay, fed in path if relay is self]
        return 0 if not feeds else self.kw if self.kw is not None else [-600, 600][feeds[0]]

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
        if move == "open" and self.kind == "switch" and self.current_towards is not None:
            self.circuit.hazards.append(f"{self.id} was told to open under fault current")
        if not self.moving and self.closed != (move == "close"):
            self.moving = True
            later(self.operate_ms / 1000, lambda: self.land(move == "close"))

    def land(self, closed: bool) -> None:
        self.place(closed)
        if self.current_towards is not None:
            self.circuit.hazards.append(f"{self.id} closed onto a fault")

    def open_at_panel(self) -> None:
        self.panel_opens += 1
        self.log.add("panel_open")
        self.lock_out()
        self.place(False)

    def cut_wires(self) -> None:
        for wire in list(self.wires):
            wire.transport.abort()

    async def access(
        self, function: int, _start: int, address: int, _count: int, words: list[int], written: Any
    ) -> ExcCodes | None:
        await asyncio.sleep(self.answer_s)
        if function in (WRITE_COIL, WRITE_REGISTER) and self.lacks_single_writes:
            return ExcCodes.ILLEGAL_FUNCTION
        function = {WRITE_COILS: WRITE_COIL, WRITE_REGISTERS: WRITE_REGISTER}.get(function, function)
        self.reads += function == READ_INPUTS
        if function == READ_INPUTS and self.busy_every and self.reads % self.busy_every == 0:
            return ExcCodes.DEVICE_BUSY
        self.log.follow(self.statuses())
        if written and address == SELECTION:
            self.log.select(written[0])
            return None
        if written and self.ignores_controls:
            return None
        if written and (self.local or self.refuses):
            return ExcCodes.ILLEGAL_VALUE
        if function == WRITE_COIL and written and address < 2:
            self.command(MOVES[address])
        elif function == WRITE_COIL and written:
            self.indicator = [False, False]
            self.log.follow(self.statuses())
        elif function == WRITE_REGISTER and written:
            self.blocked = written[0] == 1
            if self.blocked:
                self.lock_out()
        elif function == READ_HOLDING:
            words[0] = self.blocked
            words[SELECTION + 1 : SELECTION + 12], words[CLOCK : CLOCK + 7] = self.log.record, self.log.clock()
        elif function == READ_INPUTS and not self.frozen:
            contacts = self.shows_closed, not self.shows_closed
            words[0] = bits(*contacts, self.local, False, bool(self.reclosing), self.tagged)
        elif function == READ_REGISTERS and not self.frozen:
            status = bits(*self.live, self.current_towards is not None, *self.indicator) | self.fault_at_loss << 8
            status |= bits(*self.sagged) << SAG_BIT
            counters = [int(time.monotonic() * 10), *self.changes, self.openings, self.trips]
            kw = self.measure_kw()
            numbers = [abs(kw) // 2, kw >> 16, kw, self.serial >> 16, self.serial, self.panel_opens]
            words[:12] = [word & 0xFFFF for word in [status, *counters, *numbers]]
        return None

    async def serve(self) -> None:
        """The driver connects through a wire that the test can cut."""
        flags = [[SimData(0, values=[False] * 16, datatype=DataType.BITS)] for _ in range(2)]
        holding, inputs = ([SimData(0, count=count, datatype=DataType.REGISTERS)] for count in (CLOCK + 7, 12))
        device = SimDevice(self.unit, (flags[0], flags[1], holding, inputs), action=self.access)
        self.server = ModbusTcpServer(device, address=("127.0.0.1", 0))
        await self.server.serve_forever(background=True)
        self.wire = await asyncio.start_server(self.carry, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{self.wire.sockets[0].getsockname()[1]}"

    async def carry(self, requests: asyncio.StreamReader, driver: asyncio.StreamWriter) -> None:
        listener: Any = self.server.transport
        answers, relay = await asyncio.open_connection(*listener.sockets[0].getsockname())
        self.wires.add(driver)
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while request := await frame(requests):
                move = MOVES[request[9]] if request[7] == WRITE_COIL and request[9] < 2 else None
                if move:
                    self.on_move(move, False)
                if self.cut:
                    continue
                if self.hangs_up:
                    break
                relay.write(request)
                answer = await frame(answers)
                if move:
                    self.on_move(move, True)
                if not self.cut:
                    driver.write(self.garble(answer))
        self.wires.remove(driver)
        driver.close()
        relay.close()


class Circuit:
    def __init__(self, grid: dict[str, Any], crossed: set[str]) -> None:
        self.relays = {spec["id"]: Relay(self, spec, spec["id"] in crossed) for spec in grid["switches"]}
        self.sources: list[str] = [source["id"] for source in grid["sources"]]
        self.faults: set[str] = set()
        self.temporary: set[str] = set()
        self.hazards: list[str] = []
        # The sections that generation keeps live, at a sagging voltage, while they have no supply.
        self.held_up: set[str] = set()
        self.settle()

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
            if any(was_live and end not in self.paths for was_live, end in zip(relay.live, relay.ends, strict=True)):
                relay.fault_at_loss = relay.current_towards is not None
            relay.current_towards = next((fed for path in currents for on, fed in path if on is relay), None)
            if relay.current_towards is not None:
                relay.indicator[relay.current_towards] = True
            for terminal, end in enumerate(relay.ends):
                relay.sagged[terminal] = end in self.held_up and end not in self.paths
                is_live = end in self.paths or relay.sagged[terminal]
                relay.changes[terminal] += relay.live[terminal] != is_live
                relay.live[terminal] = is_live
            relay.log.follow(relay.statuses())
        for path in currents:
            protector = next(relay for relay, _ in path if relay.kind != "switch")
            protector.tripping = protector.tripping or later(TRIP_S, protector.trip)


def later(seconds: float, action: Callable[[], None]) -> asyncio.TimerHandle:
    return asyncio.get_running_loop().call_later(seconds, action)


def bits(*flags: bool) -> int:
    return sum(flag << place for place, flag in enumerate(flags))


async def frame(stream: asyncio.StreamReader) -> bytes:
    header = await stream.readexactly(6)
    return header + await stream.readexactly(int.from_bytes(header[4:], "big"))
