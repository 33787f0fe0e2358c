"""As much of an IEC 60870-5-104 master as the audit needs."""

import asyncio
import struct
from collections import defaultdict
from pathlib import Path

from ..timeline import Json
from .client import CONTROLS, SECTION_POINTS, Ending, Show, read_points

START, STARTED, TEST, TESTED = 0x07, 0x0B, 0x43, 0x83
COMMAND, INTERROGATION = 46, 100
ACTIVATION, NEGATIVE, SELECT, INVALID = 6, 0x40, 0x80, 0x80
# The bytes of a single or a double point, without and with a time tag, and of a double command.
SIZES = {1: 1, 3: 1, 30: 8, 31: 8, COMMAND: 1}


class Iec104:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, points: Path, show: Show) -> None:
        self._reader, self._writer, self._show = reader, writer, show
        self._names = {int(row["address"]): (row["id"], row["point"]) for row in read_points(points)}
        self._addresses = {name: address for address, name in self._names.items()}
        self._sent = self._received = 0
        # Until then, the events are those that it missed.
        self._has_interrogated = False
        self._answers: dict[int, asyncio.Queue[bool]] = defaultdict(asyncio.Queue)
        self._turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    def _frame(self, first: int, second: int, asdu: bytes = b"") -> None:
        self._writer.write(struct.pack("<BBHH", 0x68, 4 + len(asdu), first & 0xFFFF, second & 0xFFFF) + asdu)

    def _activate(self, kind: int, address: int, qualifier: int) -> None:
        asdu = struct.pack("<BBHH", kind, 1, ACTIVATION, 1) + address.to_bytes(3, "little") + bytes([qualifier])
        self._frame(2 * self._sent, 2 * self._received, asdu)
        self._sent += 1

    async def watch(self) -> None:
        self._frame(START, 0)
        while True:
            frame = await self._reader.readexactly((await self._reader.readexactly(2))[1])
            if frame[0] == STARTED:
                self._activate(INTERROGATION, 0, 20)
            elif frame[0] == TEST:
                self._frame(TESTED, 0)
            elif not frame[0] & 1:
                self._received += 1
                self._frame(1, 2 * self._received)
                self._take(frame[4:])

    def _take(self, asdu: bytes) -> None:
        kind, count, is_run, body, address = asdu[0], asdu[1] & 0x7F, asdu[1] & 0x80, asdu[6:], 0
        self._has_interrogated |= kind == INTERROGATION
        for place in range(count if kind in SIZES and self._has_interrogated else 0):
            address, body = (address + 1, body) if is_run and place else (int.from_bytes(body[:3], "little"), body[3:])
            (name, point), value, body = self._names[address], body[0], body[SIZES[kind] :]
            if kind == COMMAND:
                self._answers[address].put_nowait(not asdu[2] & NEGATIVE)
            elif point == "position":
                self._show(name, point, {1: "open", 2: "closed"}.get(value & (INVALID | 3)))
            elif point in SECTION_POINTS:
                self._show(name, point, None if value & INVALID else bool(value & 1))

    async def order(self, call: Json) -> Ending:
        control, on = CONTROLS[call["ask"]]
        address = self._addresses[call["section"] or call["switch"], control]
        if self._turns[address].locked():
            return "unsent", "its last command is under way"
        async with self._turns[address]:
            for step in (SELECT, 0):
                self._activate(COMMAND, address, step | 1 + on)
                if not await self._answers[address].get():
                    return "unsent", "rejected"
            return ("done", "") if await self._answers[address].get() else ("unknown", "not confirmed")
