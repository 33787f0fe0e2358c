"""A radio between one watcher and a cluster's controllers. It delays, loses and counts their datagrams, on loopback.

A relay that can't keep up looks like a slow watcher. So the controllers are shared out among several processes, and
each counts what it has delayed or lost by accident.
"""

import heapq
import json
import multiprocessing
import random
import select
import shutil
import socket
import struct
import time
from pathlib import Path
from typing import Any, Self

HEADER_BYTES = 28
CONTROLLERS_PER_PROCESS = 1000
LATE_S = 0.1
# Linux's numbers, which Python doesn't name.
SO_TIMESTAMP, SO_RXQ_OVFL = 29, 40
COUNTS = ("datagrams", "bytes", "late", "overflowed")
DATAGRAMS, BYTES, LATE, OVERFLOWED = range(len(COUNTS))
Address = tuple[str, int]


def forward(relay: socket.socket, controllers: dict[bytes, Address], loss: float, counts: Any) -> None:
    callers: dict[bytes, Address] = {}
    on_air: list[tuple[float, bytes, Address]] = []
    while True:
        while on_air and on_air[0][0] <= time.time():
            due, data, to = heapq.heappop(on_air)
            relay.sendto(data, to)
            counts[LATE] += time.time() - due > LATE_S
        try:
            data, ancillary, _, sender = relay.recvmsg(2048, 128, socket.MSG_DONTWAIT)
        except BlockingIOError:
            select.select([relay], [], [], max(0, on_air[0][0] - time.time()) if on_air else None)
            continue
        notes = {kind: note for _, kind, note in ancillary}
        seconds, micros = struct.unpack("ll", notes[SO_TIMESTAMP])
        (counts[OVERFLOWED],) = struct.unpack("I", notes.get(SO_RXQ_OVFL, bytes(4)))
        counts[DATAGRAMS] += 1
        counts[BYTES] += len(data) + HEADER_BYTES
        key = data[1:7]
        is_call = sender != controllers[key]
        if is_call:
            callers[key] = sender
        if random.random() >= loss:
            due = seconds + micros / 1e6 + random.uniform(0.01, 0.05)
            heapq.heappush(on_air, (due, data, (controllers if is_call else callers)[key]))


class Relay:
    def __init__(self, cluster: Path, copy: Path, loss: float) -> None:
        """Writes the directory `copy`, whose roster leads here. It forks, so make it before any thread."""
        roster = json.loads((cluster / "operator.json").read_text())
        processes = 1 + len(roster["controllers"]) // CONTROLLERS_PER_PROCESS
        self.shares = [multiprocessing.RawArray("q", len(COUNTS)) for _ in range(processes)]
        self.processes = []
        for first, counts in enumerate(self.shares):
            with socket.socket(type=socket.SOCK_DGRAM) as relay:
                for option, value in {socket.SO_RCVBUF: 1 << 24, SO_TIMESTAMP: 1, SO_RXQ_OVFL: 1}.items():
                    relay.setsockopt(socket.SOL_SOCKET, option, value)
                relay.bind(("127.0.0.1", 0))
                controllers = {}
                for contact in roster["controllers"][first::processes]:
                    host, port = contact["address"].rsplit(":", 1)
                    controllers[bytes(contact["key"])] = (host, int(port))
                    contact["address"] = f"127.0.0.1:{relay.getsockname()[1]}"
                args = (relay, controllers, loss, counts)
                self.processes.append(multiprocessing.get_context("fork").Process(target=forward, args=args))
                self.processes[-1].start()
        copy.mkdir(mode=0o700)
        (copy / "operator.json").touch(mode=0o600)
        (copy / "operator.json").write_text(json.dumps(roster))
        shutil.copy(cluster / "fleet.grid.json", copy)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.join()

    def counts(self) -> dict[str, int]:
        return {name: sum(share[place] for share in self.shares) for place, name in enumerate(COUNTS)}
