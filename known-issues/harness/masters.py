"""A gateway on a site of bench relays, with a master in either protocol."""

import asyncio
import calendar
import csv
import io
import struct
import time
from asyncio import sleep

import dnp3_relay

from .case import BIN
from .relays import now
from .site import Service


class Master:
    """`now` has each point's value, or None if it is invalid. `events` has (when it came, point, value, time tag or None)."""

    @classmethod
    async def of(cls, site, source="North", *options):
        self, name = cls(), f"{source}.{cls.protocol}"
        self.at, points = site.address(), site.folder / f"{name}.csv"
        words = [
            BIN / "larkspur",
            "gateway",
            site.folder / "fleet",
            source,
            "--points",
            points,
            "--protocol",
            cls.protocol,
        ]
        words += ["--listen", "{}:{}".format(*self.at), "--commands-from", site.host, *options]
        self.service = site.nodes[name] = Service(site.folder / f"{name}.log", words)
        await site.need(points.exists, "the gateway starts")
        self.rows = list(csv.DictReader(points.open()))
        self.address = {(row["id"], row["point"]): int(row["address"]) for row in self.rows}
        self.now, self.events = {}, []
        await sleep(0.5)
        await self.connect()
        await site.need(lambda: len(self.now) > 20, "the master has the points")
        await sleep(0.3)
        return self

    async def connect(self):
        self.reader, self.writer = await asyncio.open_connection(*self.at, local_addr=(self.at[0], 0))
        self.task = asyncio.create_task(self.listen())

    def take(self, point, value, is_event, tag=None):
        self.now[point] = value
        if is_event:
            self.events.append((now(), point, value, tag and tag - time.time() + now()))


class Iec104(Master):
    protocol, SIZES = "iec104", {1: 1, 3: 1, 11: 3, 13: 5, 30: 8, 31: 8, 35: 10, 36: 12}

    def send(self, kind, address, data):
        unit = bytes([kind, 1, 6, 0, 1, 0]) + address.to_bytes(3, "little") + data
        self.writer.write(
            struct.pack("<BBHH", 0x68, 4 + len(unit), self.sent << 1 & 0xFFFF, self.got << 1 & 0xFFFF) + unit
        )
        self.sent += 1

    async def listen(self):
        self.sent, self.got, self.answers = 0, 0, []
        names = {address: point for point, address in self.address.items()}
        self.writer.write(b"\x68\x04\x07\0\0\0")
        self.send(100, 0, b"\x14")
        while True:
            body = await self.reader.readexactly((await self.reader.readexactly(2))[1])
            if body[0] == 0x43:
                self.writer.write(b"\x68\x04\x83\0\0\0")
            if body[0] & 1:
                continue
            kind, size = body[4], 3 + self.SIZES.get(body[4], 1)
            for at in range(10, len(body), size):
                point, d = names.get(int.from_bytes(body[at : at + 3], "little")), body[at + 3 : at + size]
                if kind == 46:
                    self.answers.append((point, body[6] & 63, not body[6] & 64))
                if kind in self.SIZES:
                    value, quality = (
                        (d[0] & 3, d[0])
                        if kind in (1, 3, 30, 31)
                        else struct.unpack_from("<hB" if kind in (11, 35) else "<fB", d)
                    )
                    t, tag = d[-7:], None
                    if kind >= 30 and not t[2] & 128:
                        tag = (
                            calendar.timegm((2000 + t[6], t[5], t[4] & 31, t[3] & 31, t[2] & 63, 0))
                            + (t[0] | t[1] << 8) / 1000
                        )
                    self.take(point, None if quality & 128 else value, kind >= 30, tag)
            self.got += 1
            self.writer.write(struct.pack("<BBHH", 0x68, 4, 1, self.got << 1 & 0xFFFF))

    async def step(self, id, control, on, selects):
        first = len(self.answers)
        self.send(46, self.address[id, control], bytes([1 + on | 128 * selects]))
        while True:
            for point, cause, is_positive in self.answers[first:]:
                if point == (id, control) and (selects or cause == 10 or not is_positive):
                    return is_positive
            await sleep(0.005)

    async def command(self, id, control, on=True):
        """Whether it was done."""
        return await self.step(id, control, on, True) and await self.step(id, control, on, False)


class Dnp3Master(Master):
    protocol, SIZES = (
        "dnp3",
        {(1, 2): 1, (2, 2): 7, (2, 3): 3, (10, 2): 1, (30, 1): 5, (32, 1): 5, (51, 1): 6, (51, 2): 6},
    )

    def send(self, function, body=b""):
        data = bytes([0xC0, 0xC0 | self.sequence & 15, function]) + body
        self.writer.write(dnp3_relay.link.build(0xC4, 10, 1, data))

    async def request(self, function, body):
        self.sequence, answer, fragment = self.sequence + 1, b"", b""
        self.send(function, body)
        while True:
            length = (await self.reader.readexactly(10))[2] - 5
            sizes = [min(16, length - at) for at in range(0, length, 16)]
            data = b"".join([(await self.reader.readexactly(size + 2))[:size] for size in sizes])
            fragment += data[1:]
            if data and data[0] & 0x80:
                head, answer, fragment = fragment[0], answer + fragment[4:], b""
                self.sequence = head & 15
                if head & 0x20:
                    self.send(0)
                if head & 0x40:
                    return answer

    async def listen(self):
        self.sequence, self.line, statics = 0, asyncio.Lock(), bytes([60, 1, 6])
        names = {(row["type"], int(row["address"])): (row["id"], row["point"]) for row in self.rows}
        while True:
            async with self.line:
                body = io.BytesIO(await self.request(1, bytes([60, 2, 6, 60, 3, 6]) + statics))
            number, statics = lambda width, body=body: int.from_bytes(body.read(width), "little"), b""
            while head := body.read(3):
                group, variation, prefix, code = head[0], head[1], head[2] >> 4, head[2] & 15
                for index in range(number(code + 1), number(code + 1) + 1) if code < 2 else range(number(code - 6)):
                    index, d = number(prefix) if prefix else index, body.read(self.SIZES[group, variation])
                    if group in (1, 2, 30, 32):
                        value = d[0] >> 7 if group < 30 else int.from_bytes(d[1:5], "little")
                        tag = int.from_bytes(d[1:], "little") / 1000 if (group, variation) == (2, 2) else None
                        point = names["binary_input" if group < 30 else "analog_input", index]
                        self.take(point, value if d[0] & 1 else None, group in (2, 32), tag)
            await sleep(0.1)

    async def command(self, id, control, on=True):
        block = struct.pack("<BBBHHBBIIB", 12, 1, 0x28, 1, self.address[id, control], 3 if on else 4, 1, 0, 0, 0)
        outcome = id, f"{control}_outcome"
        async with self.line:
            if (await self.request(3, block))[-1] or (await self.request(4, block))[-1]:
                return False
            self.now[outcome] = None
        while self.now[outcome] not in (2, 3, 4):
            await sleep(0.01)
        return self.now[outcome] == 2
