"""A substation's gateway with its master: opendnp3 for DNP3, and a small one from the standard for IEC 104."""

import asyncio
import re
import struct
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, cast

import opendnp3 as dnp  # type: ignore[import-untyped]
from outstation import DONE, REFUSED, UNDER_WAY, UNKNOWN, Room, Tap
from scada_master import CODES, Master, Name, read_points

from ..program import LARKSPUR
from ..timeline import Json
from .asker import Picture, Request
from .field import Field

# Each order's control, and whether it is given as "on".
CONTROLS = {"open": ("command", False), "close": ("command", True), "untag": ("tag", False)}
CONTROLS |= {"on": ("automation", True), "off": ("automation", False)}
PATIENCE_S = 47
ENDINGS = {UNDER_WAY: "under way", DONE: "done", REFUSED: "not confirmed", UNKNOWN: "not confirmed"}


class Station(ABC):
    protocol: str

    def __init__(self, field: Field, key: Path, source: str) -> None:
        self.field, self.via = field, f"{self.protocol} {source}"
        self.points = field.folder / f"{self.protocol}-{source}.csv"
        self.port, self.is_connected = 0, False
        self.names: dict[tuple[str, int], Name] = {}
        self.values: dict[Name, int | None] = {}
        self.replies: dict[Name, asyncio.Queue[str]] = defaultdict(asyncio.Queue)
        self.busy: set[Name] = set()
        # A tap needs only `port` and `traffic` of its room.
        self.traffic: list[object] = []
        self.tap = Tap(cast(Room, self), 1)
        self.tap.is_up = False
        words = ["gateway", key, source, "--protocol", self.protocol, "--points", self.points]
        words += ["--listen", "127.0.0.1:0", "--commands-from", "127.0.0.1", "--tag-holder", self.protocol]
        self.service = field.serve("gateway", self.via, LARKSPUR, *words)
        self.service.hear = self._hear

    def _hear(self, text: str) -> None:
        self.field.note("printed", role="gateway", at=self.via, text=text)
        if address := re.match(r"Serving .*:(\d+)$", text):
            self.names.update(read_points(self.points))
            self.port, self.tap.is_up = int(address[1]), True

    async def follow(self) -> None:
        while not self.port:
            await asyncio.sleep(0.1)
        line = await asyncio.start_server(self.tap.serve, "127.0.0.1", 0)
        self.field.stack.callback(line.close)
        await self._follow(line.sockets[0].getsockname()[1])

    async def interrupt(self, for_s: float, restart: bool) -> None:
        """Cuts the master's line, and may kill the gateway too."""
        self.field.note("master_away", via=self.via, restart=restart)
        self.tap.cut()
        self._disconnected()
        if restart:
            await self.service.stop()
        await asyncio.sleep(for_s)
        self.service.wanted, self.tap.is_up = True, not restart

    def _disconnected(self) -> None:
        self.is_connected = False
        for name in self.busy:
            self.replies[name].put_nowait("lost")

    def _take(self, name: Name, value: int | None, is_event: bool, stamp: float | None) -> None:
        if name[1] != "current" and (is_event or self.values.get(name, -1) != value):
            self.field.note("point", via=self.via, at=name[0], point=name[1], value=value, event=is_event, stamp=stamp)
        self.values[name] = value

    def picture(self) -> Picture:
        picture: Picture = defaultdict(dict)
        for (name, point), value in self.values.items() if self.is_connected else []:
            if point in ("held", "live", "tagged", "faulted"):
                picture[point][name] = None if value is None else bool(value)
            elif point == "position":
                picture["closed"][name] = value == 2 if value in (1, 2) else None
            elif point == "closed":
                picture["closed"][name] = bool(value) if {value, self.values.get((name, "open"))} == {0, 1} else None
        return picture

    def address(self, request: Request) -> int | None:
        name = request.at, CONTROLS.get(request.verb, (request.verb,))[0]
        return next((address for (_, address), listed in self.names.items() if listed == name), None)

    async def order(self, request: Request) -> Json:
        control, on = CONTROLS.get(request.verb, (request.verb, True))
        name, address = (request.at, control), self.address(request)
        if not self.is_connected or name in self.busy or address is None:
            return {"outcome": "unsent"}
        self.busy.add(name)
        self.replies[name] = asyncio.Queue()
        try:
            ending = await asyncio.wait_for(self._command(address, on, self.replies[name]), PATIENCE_S)
        except TimeoutError:
            ending = "never ended"
        self.busy.remove(name)
        return {"outcome": {"done": "done", "rejected": "unsent"}.get(ending, "unknown"), "detail": ending}

    @abstractmethod
    async def _follow(self, port: int) -> None: ...

    @abstractmethod
    async def _command(self, address: int, on: bool, replies: asyncio.Queue[str]) -> str: ...


class Dnp3Station(Station):
    protocol = "dnp3"

    async def _follow(self, port: int) -> None:
        master = self.master = Master(port, self.points, poll_ms=100)
        self.field.stack.push_async_callback(asyncio.to_thread, master.stop)
        master.names = self.names
        while True:
            await asyncio.sleep(0.05)
            reports = [(master.events.pop(0), True) for _ in range(len(master.events))]
            reports += [(master.statics.pop(0), False) for _ in range(len(master.statics))]
            for report, is_event in sorted(reports, key=lambda pair: pair[0].heard):
                self._take(report.name, report.value, is_event, report.stamp_ms / 1000 if report.is_timed else None)
                self.is_connected |= not is_event and self.tap.is_up
                if is_event and report.name[1].endswith("_outcome") and report.value:
                    word = ENDINGS[report.value]
                    self.replies[report.name[0], report.name[1].removesuffix("_outcome")].put_nowait(word)
            while master.indications:
                self.field.note("told_of_loss", via=self.via, by=master.indications.pop())

    async def _command(self, address: int, on: bool, replies: asyncio.Queue[str]) -> str:
        loop = asyncio.get_running_loop()

        def answered(result: Any) -> None:
            for point in result.to_list():
                if point.status.name not in ("SUCCESS", "UNDEFINED"):
                    loop.call_soon_threadsafe(replies.put_nowait, "rejected")

        self.master.stack.SelectAndOperate(
            dnp.ControlRelayOutputBlock(*CODES["on" if on else "off"]), address, answered
        )
        # An ending that comes before "under way" is an earlier command's.
        while (word := await replies.get()) in ("done", "not confirmed"):
            pass
        return await replies.get() if word == "under way" else word


START, TEST, TESTED = 0x07, 0x43, 0x83
SINGLE, DOUBLE, SCALED, COMMAND, INITIALIZED, INTERROGATION = (1, 30), (3, 31), (11, 35), 46, 70, 100
ACTIVATE, CONFIRMED, TERMINATED, NEGATIVE = 6, 7, 10, 0x40
SELECT = INVALID = IN_SEQUENCE = 0x80
# The bytes of one value, by its type. Those from 30 to 36 end with a time.
SIZES = {1: 1, 3: 1, 11: 3, 13: 5, 30: 8, 31: 8, 35: 10, 36: 12, COMMAND: 1, INITIALIZED: 1, INTERROGATION: 1}


class Iec104Station(Station):
    protocol = "iec104"

    async def _follow(self, port: int) -> None:
        while True:
            reader, self.writer = await asyncio.open_connection("127.0.0.1", port)
            self.sent = self.received = 0
            self._frame(bytes([START, 0, 0, 0]))
            with suppress(OSError, asyncio.IncompleteReadError):
                while True:
                    self._read(await reader.readexactly((await reader.readexactly(2))[1]))
            self.writer.close()
            self._disconnected()
            await asyncio.sleep(0.2)

    def _frame(self, body: bytes) -> None:
        self.writer.write(bytes([0x68, len(body)]) + body)

    def _activate(self, kind: int, address: int, value: int) -> None:
        head = struct.pack("<HHBBHH", self.sent, self.received, kind, 1, ACTIVATE, 1)
        self._frame(head + address.to_bytes(3, "little") + bytes([value]))
        self.sent = (self.sent + 2) & 0xFFFF

    def _read(self, frame: bytes) -> None:
        if frame[0] == TEST:
            self._frame(bytes([TESTED, 0, 0, 0]))
        elif frame[0] == START + 4:
            self._activate(INTERROGATION, 0, 20)
        if frame[0] & 1:
            return
        self.received = (self.received + 2) & 0xFFFF
        self._frame(struct.pack("<HH", 1, self.received))
        kind, count, cause, rest = frame[4], frame[5], frame[6], frame[10:]
        names, address = {address: name for (_, address), name in self.names.items()}, 0
        for index in range(count & ~IN_SEQUENCE):
            address += 1
            if not (index and count & IN_SEQUENCE):
                address, rest = int.from_bytes(rest[:3], "little"), rest[3:]
            self._object(kind, cause, names.get(address, ("", "")), rest[: SIZES[kind]])
            rest = rest[SIZES[kind] :]

    def _object(self, kind: int, cause: int, name: Name, data: bytes) -> None:
        if kind == INITIALIZED or (name[1] == "events_lost" and data[0] == 1):
            self.field.note("told_of_loss", via=self.via, by=name[1] or "end of initialization")
        elif kind == INTERROGATION:
            self.is_connected = cause == TERMINATED
        elif kind == COMMAND:
            words = {CONFIRMED: "accepted", TERMINATED: "done", TERMINATED | NEGATIVE: "not confirmed"}
            self.replies[name].put_nowait(words.get(cause, "rejected"))
        elif kind in SINGLE + DOUBLE + SCALED:
            value, quality = (data[0], data[2]) if kind in SCALED else (data[0] & 3, data[0])
            is_event = kind >= 30
            self._take(name, None if quality & INVALID else value, is_event, _time(data[-7:]) if is_event else None)

    async def _command(self, address: int, on: bool, replies: asyncio.Queue[str]) -> str:
        for step in SELECT, 0:
            self._activate(COMMAND, address, step | 1 + on)
            # An ending that comes before the confirmation is an earlier command's.
            while (word := await replies.get()) in ("done", "not confirmed"):
                pass
            if word != "accepted":
                return word
        return await replies.get()


def _time(tag: bytes) -> float | None:
    ms, minute, hour, day, month, year = struct.unpack("<H5B", tag)
    if minute & INVALID:
        return None
    century = time.gmtime().tm_year // 100 * 100
    return datetime(century + year, month, day & 31, hour & 31, minute & 63, tzinfo=UTC).timestamp() + int(ms) / 1000
