"""Plays the control room's part of a plan on a running cluster, and records it. It judges nothing."""

import asyncio
import json
import subprocess
import time
from collections.abc import Coroutine
from functools import partial
from math import inf
from pathlib import Path
from typing import Any

from ..grid import Unusable
from ..program import LARKSPUR
from ..timeline import Json
from .client import Client, Redialling
from .console import Console
from .dnp3 import Dnp3
from .iec104 import Iec104
from .plan import BYPASSES_MS, PROTOCOLS, RoomPlan

CLOCK_SAMPLES = 20
# Longer than the console or a gateway waits for any order.
ORDER_WAIT_S = 40
# The checker goes by the first grid, whose figures are whole kW. A watt less changes every slice,
# and no fit or shortfall.
LOAD_CHANGE_KW = -0.001


class Shift:
    def __init__(self, folder: Path, cluster: Path, plan: RoomPlan) -> None:
        self._folder, self._cluster, self._plan = folder, cluster, plan
        self.lines: list[Json] = []
        self._shown: dict[tuple[str, str, str], object] = {}
        self._servers: list[asyncio.subprocess.Process] = []
        # Bounds on how far the trace's clock is ahead of this machine's.
        self._least, self._most = -inf, inf

    def _earliest(self) -> float:
        return 1000 * time.monotonic() + self._least

    def _latest(self) -> float:
        return 1000 * time.monotonic() + self._most

    async def _until(self, at_ms: float) -> None:
        await asyncio.sleep((at_ms - self._earliest()) / 1000)

    async def _run(self, *words: object) -> Json:
        command = [str(word) for word in (LARKSPUR, *words, "--json")]
        done = await asyncio.to_thread(lambda: subprocess.run(command, capture_output=True, check=False))
        if not done.stdout:
            raise Unusable(f"`larkspur {' '.join(map(str, words))}` failed: {done.stderr.decode()}")
        answer: Json = json.loads(done.stdout)
        return answer

    async def _serve(self, *words: object) -> str:
        """Starts a server, and returns the address that it prints."""
        with (self._folder / "servers.log").open("ab") as log:
            listening = *map(str, words), "--listen", "127.0.0.1:0"
            server = await asyncio.create_subprocess_exec(LARKSPUR, *listening, stdout=subprocess.PIPE, stderr=log)
        self._servers.append(server)
        if not (server.stdout and (line := await server.stdout.readline())):
            raise Unusable(f"`larkspur {words[0]}` did not start; see {log.name}")
        return line.decode().split()[-1]

    def _show(self, via: str, name: str, point: str, value: str | bool | None) -> None:
        if point == "dropped":
            for key in [key for key in self._shown if key[0] == via]:
                self._show(*key, None)
        elif self._shown.get((via, name, point)) != value:
            self._shown[via, name, point] = value
            self.lines.append({"got": self._latest(), "via": via, "id": name, "point": point, "value": value})

    async def _connect(self) -> dict[str, Client]:
        url = await self._serve("console", self._cluster)
        clients: dict[str, Client] = {"console": Console(url, partial(self._show, "console"))}
        for protocol, source in ((one, source) for one in PROTOCOLS for source in self._plan.substations):
            via, points = f"{protocol} {source}", self._folder / f"points-{len(clients)}.csv"
            points.unlink(missing_ok=True)
            options = "--protocol", protocol, "--points", points, "--commands-from", "127.0.0.1"
            address, show = await self._serve("gateway", self._cluster, source, *options), partial(self._show, via)
            start = partial(Iec104 if protocol == "iec104" else Dnp3, points=points, show=show)
            clients[via] = Redialling(address, start, show)
        return clients

    async def _change(self, call: Json, *words: object) -> None:
        sent, reply = self._earliest(), await self._run(*words)
        self.lines.append({"sent": sent, "got": self._latest(), "call": call, "reply": reply.get("pushed") or reply})

    async def _push(self, at_ms: float) -> None:
        await self._until(at_ms)
        await self._change({"ask": "push"}, "cluster", "push", self._cluster, self._folder / "loads.json")

    async def _order(self, client: Client, call: Json) -> None:
        await self._until(call["at_ms"])
        sent = self._earliest()
        try:
            outcome, detail = await asyncio.wait_for(client.order(call), ORDER_WAIT_S)
        except (asyncio.TimeoutError, ConnectionError, EOFError):  # noqa: UP041 (not the builtin in Python 3.10)
            outcome, detail = "unanswered", "no answer"
        reply = None if outcome == "unanswered" else {"orders": [{"outcome": outcome, "reason": "", "detail": detail}]}
        self.lines.append({"sent": sent, "got": self._latest(), "call": call, "reply": reply})

    async def prepare(self) -> None:
        """Reads the clock, writes the new loads, and makes the bypasses."""
        for _ in range(CLOCK_SAMPLES):
            before, status = 1000 * time.monotonic(), await self._run("cluster", "status", self._cluster)
            self._least = max(self._least, status["t_ms"] - 1000 * time.monotonic())
            self._most = min(self._most, status["t_ms"] - before)
        grid = json.loads((self._folder / "grid.json").read_bytes())
        for section in grid["sections"]:
            section["load_kw"] = max(0, round(section["load_kw"] + LOAD_CHANGE_KW, 3))
        (self._folder / "loads.json").write_text(json.dumps(grid), encoding="utf-8")
        for at_ms, name in zip(BYPASSES_MS, self._plan.bypassed, strict=False):
            await self._until(at_ms)
            await self._change({"ask": "bypass", "switch": name}, "ask", self._cluster, "bypass", name)

    async def work(self, others: Coroutine[Any, Any, None]) -> None:
        """Works beside the other clients. When all have finished, it pushes again for any that were left behind."""
        try:
            clients = await self._connect()
            watching = asyncio.gather(*(client.watch() for client in clients.values()))
            orders = (self._order(clients[call["via"]], call) for call in self._plan.calls if "via" in call)
            working = asyncio.gather(others, self._push(self._plan.push_ms), *orders)
            await next(asyncio.as_completed([watching, working]))
            watching.cancel()
            await asyncio.gather(watching, return_exceptions=True)
            for via in clients:
                self._show(via, "", "picture", False)
            await self._push(0)
        finally:
            for server in (server for server in self._servers if server.returncode is None):
                server.kill()
                await server.wait()
