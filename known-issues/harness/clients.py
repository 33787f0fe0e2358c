"""A small DNP3 master, and other clients of a cluster or a site."""

import csv
import io
import json
import os
import socket
import struct
import subprocess
from pathlib import Path

from .case import need
from .gateway import Gateway


class Through:
    """A cluster as the control room reaches it, by a `Link`."""

    def __init__(self, c, link):
        self.exe, self.path, self.children, self.dir = c.exe, c.path, c.children, link.folder


def crc(data):
    value = 0
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0xA6BC if value & 1 else value >> 1
    return data + struct.pack("<H", value ^ 0xFFFF)


def frame(control, data=b""):
    head = crc(struct.pack("<BBBBHH", 5, 0x64, 5 + len(data), control, 10, 1))
    return head + b"".join(crc(data[at : at + 16]) for at in range(0, len(data), 16))


SIZES = {(1, 2): 1, (2, 2): 7, (2, 3): 3, (10, 2): 1, (30, 1): 5, (32, 1): 5, (51, 1): 6, (51, 2): 6}


class Dnp3:
    """It polls when told to. `now` has each point's value, or None if it is not ONLINE. `events` has (point, value, time or None)."""

    EVENTS, INTEGRITY = bytes([60, 2, 6, 60, 3, 6]), bytes([60, 2, 6, 60, 3, 6, 60, 1, 6])

    def __init__(self, gateway, source="127.0.0.1"):
        rows = list(csv.DictReader(Path(gateway.csv).read_text().splitlines()))
        self.names = {(row["type"], int(row["address"])): (row["id"], row["point"]) for row in rows}
        self.address, self.now, self.events, self.sequence, self.iin = gateway.address, {}, [], 0, 0
        self.s = socket.create_connection(("127.0.0.1", gateway.port), 15, source_address=(source, 0))
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.f = self.s.makefile("rb")

    def send(self, function, body=b""):
        self.sequence += bool(function)
        self.s.sendall(frame(0xC4, bytes([0xC0, 0xC0 | self.sequence & 15, function]) + body))

    def answer(self):
        answer, fragment, self.iin = b"", b"", 0
        while True:
            head = self.f.read(10)
            if len(head) < 10:
                raise ConnectionError("the gateway hung up")
            sizes = [min(16, head[2] - 5 - at) for at in range(0, head[2] - 5, 16)]
            data = b"".join(self.f.read(size + 2)[:size] for size in sizes)
            if head[3] & 0x4F == 0x49:
                self.s.sendall(frame(0x8B))
            fragment += data[1:]
            if data and data[0] & 0x80:
                control, self.iin = fragment[0], self.iin | int.from_bytes(fragment[2:4], "little")
                answer, fragment, self.sequence = answer + fragment[4:], b"", control & 15
                if control & 0x20:
                    self.send(0)
                if control & 0x40:
                    return answer

    def take(self, answer):
        body = io.BytesIO(answer)
        number = lambda width: int.from_bytes(body.read(width), "little")
        while head := body.read(3):
            group, variation, prefix, code = head[0], head[1], head[2] >> 4, head[2] & 15
            for index in range(number(code + 1), number(code + 1) + 1) if code < 2 else range(number(code - 6)):
                index, d = number(prefix) if prefix else index, body.read(SIZES[group, variation])
                if group in (1, 2, 30, 32):
                    value = d[0] >> 7 if group < 30 else int.from_bytes(d[1:5], "little")
                    point = self.names["binary_input" if group < 30 else "analog_input", index]
                    self.now[point] = value if d[0] & 1 else None
                    if group in (2, 32):
                        tag = int.from_bytes(d[1:], "little") / 1000 if (group, variation) == (2, 2) else None
                        self.events.append((point, self.now[point], tag))

    def poll(self, what=EVENTS):
        self.send(1, what)
        self.take(self.answer())
        if self.iin & 0x80:
            self.send(2, bytes([80, 1, 0, 7, 7, 0]))
            self.answer()
        return self.now

    def command(self, id, control, on=True):
        """The status of the select, or else of the operate."""
        block = struct.pack("<BBBHHBBIIB", 12, 1, 0x28, 1, self.address[id, control], 3 if on else 4, 1, 0, 0, 0)
        for function in (3, 4):
            self.send(function, block)
            if status := self.answer()[-1]:
                break
        return status


async def report(site, folder, *options):
    """`report --json` from that folder of a site: its exit status and its JSON."""
    status, text = await site.run("ask", folder, "report", *options, "--json")
    need(status in (0, 1), "report failed: " + text)
    return status, json.loads(text)


async def push(site, section, **figures):
    """Edits one section in the site's grid file, and pushes it. Returns the exit status."""
    path = site.folder / "grid.json"
    grid = json.loads(path.read_text())
    next(it for it in grid["sections"] if it["id"] == section).update(figures)
    path.write_text(json.dumps(grid))
    return (await site.run("provision", "grid.json", "addresses.csv", "--out", "fleet", "--push"))[0]


def gateway_on_disk(c, sync_ms, source, *options):
    """A gateway whose disk takes this long to sync."""
    shim = Path(__file__).with_name("disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.path("disk.so"), shim], check=True)
    Path(c.path("disk.state")).write_text(f"{sync_ms} 0 0 0 0")
    disk = {"LD_PRELOAD": c.path("disk.so"), "DISK_STATE": c.path("disk.state"), "DISK_UNDER": c.tmp}
    os.environ.update(disk)
    try:
        return Gateway(c, source, *options)
    finally:
        for name in disk:
            del os.environ[name]
