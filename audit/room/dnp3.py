"""As much of a DNP3 master as the audit needs. It polls."""

import asyncio
import struct
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from ..timeline import Json
from .client import CONTROLS, SECTION_POINTS, Ending, Show, read_points

POLL_S = 0.1
MASTER, OUTSTATION = 1, 10
CONFIRM, READ, SELECT, OPERATE = 0, 1, 3, 4
EVENTS, STATICS = bytes([60, 2, 6]), bytes([60, 1, 6])
REQUEST_LINK_STATUS, LINK_STATUS = 0x49, 0x8B
LATCH_ON, LATCH_OFF = 3, 4
ONLINE, DONE, REFUSED, UNKNOWN = 1, 2, 3, 4
TYPES = {1: "binary_input", 2: "binary_input", 30: "analog_input", 32: "analog_input"}
STATIC_GROUPS = (1, 30)
SIZES = {(1, 2): 1, (2, 2): 7, (2, 3): 3, (10, 2): 1, (30, 1): 5, (32, 1): 5, (51, 1): 6, (51, 2): 6}


def _checked(block: bytes) -> bytes:
    crc = 0
    for byte in block:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xA6BC * (crc & 1)
    return block + struct.pack("<H", crc ^ 0xFFFF)


def _objects(body: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Each object's group, index and bytes."""
    at = 0

    def take(count: int) -> bytes:
        nonlocal at
        at += count
        return body[at - count : at]

    def number(width: int) -> int:
        return int.from_bytes(take(width), "little")

    while at < len(body):
        group, variation, qualifier = take(3)
        prefix, code = qualifier >> 4, qualifier & 15
        indexes = range(number(code + 1), number(code + 1) + 1) if code < 2 else range(number(code - 6))
        for index in indexes:
            yield group, number(prefix) if prefix else index, take(SIZES[group, variation])


class Dnp3:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, points: Path, show: Show) -> None:
        self._reader, self._writer, self._show = reader, writer, show
        self._names = {(row["type"], int(row["address"])): (row["id"], row["point"]) for row in read_points(points)}
        self._indexes = {name: index for (_, index), name in self._names.items()}
        self._values: dict[tuple[str, str], int | None] = {}
        self._segment = self._sequence = 0
        # An operate must be the next request after its select.
        self._line = asyncio.Lock()
        self._turns: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    def _send(self, sequence: int, function: int, body: bytes = b"") -> None:
        self._segment += 1
        data = bytes([0xC0 | self._segment & 63, 0xC0 | sequence & 15, function]) + body
        blocks = [struct.pack("<BBBBHH", 5, 0x64, 5 + len(data), 0xC4, OUTSTATION, MASTER)]
        blocks += [data[at : at + 16] for at in range(0, len(data), 16)]
        self._writer.write(b"".join(map(_checked, blocks)))

    async def _fragment(self) -> bytes:
        fragment = b""
        while True:
            head = await self._reader.readexactly(10)
            if head[3] == REQUEST_LINK_STATUS:
                self._writer.write(_checked(struct.pack("<BBBBHH", 5, 0x64, 5, LINK_STATUS, OUTSTATION, MASTER)))
            length = head[2] - 5
            sizes = (min(16, length - at) for at in range(0, length, 16))
            data = b"".join([(await self._reader.readexactly(size + 2))[:size] for size in sizes])
            fragment += data[1:]
            if data and data[0] & 0x80:
                return fragment

    async def _request(self, function: int, body: bytes) -> bytes:
        self._sequence, answer = self._sequence + 1, b""
        self._send(self._sequence, function, body)
        while True:
            fragment = await self._fragment()
            self._sequence, answer = fragment[0] & 15, answer + fragment[4:]
            if fragment[0] & 0x20:
                self._send(self._sequence, CONFIRM)
            if fragment[0] & 0x40:
                return answer

    async def watch(self) -> None:
        classes = EVENTS + STATICS
        while True:
            async with self._line:
                answer = await self._request(READ, classes)
            for group, index, data in _objects(answer):
                # The first answer's events are those that it missed.
                if group in TYPES and (classes == EVENTS or group in STATIC_GROUPS):
                    value = data[0] >> 7 if group < 30 else int.from_bytes(data[1:5], "little")
                    self._take(*self._names[TYPES[group], index], value if data[0] & ONLINE else None)
            classes = EVENTS
            await asyncio.sleep(POLL_S)

    def _take(self, name: str, point: str, value: int | None) -> None:
        self._values[name, point] = value
        if point in ("open", "closed"):
            on = [position for position in ("open", "closed") if self._values.get((name, position))]
            self._show(name, "position", on[0] if len(on) == 1 else None)
        elif point in SECTION_POINTS:
            self._show(name, point, None if value is None else bool(value))

    async def order(self, call: Json) -> Ending:
        name, (control, on) = call["section"] or call["switch"], CONTROLS[call["ask"]]
        index, outcome = self._indexes[name, control], (name, f"{control}_outcome")
        block = struct.pack("<BBBHHBBIIB", 12, 1, 0x28, 1, index, LATCH_ON if on else LATCH_OFF, 1, 0, 0, 0)
        if self._turns[index].locked():
            return "unsent", "its last command is under way"
        async with self._turns[index]:
            async with self._line:
                for function in (SELECT, OPERATE):
                    if status := (await self._request(function, block))[-1]:
                        return "unsent", f"status {status}"
                self._values[outcome] = None
            while self._values[outcome] not in (DONE, REFUSED, UNKNOWN):
                await asyncio.sleep(POLL_S / 10)
            return ("done", "") if self._values[outcome] == DONE else ("unknown", "not confirmed")
