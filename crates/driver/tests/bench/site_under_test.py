"""A provisioned fleet of real controllers and real drivers, each restarted as a service manager would."""

import asyncio
import json
import mmap
import os
import signal
import subprocess
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

from circuit import EXAMPLES, Circuit, Relay, later

Make = TypeVar("Make", bound=Relay)
Spawn = Callable[[], "subprocess.Popen[bytes]"]
Wrapper = Callable[[Spawn], "subprocess.Popen[bytes]"]


class Service:
    def __init__(self, log: Path, *words: str | Path, wrapper: Wrapper | None = None) -> None:
        self.log, self.words, self.starts, self.wanted = log, words, 0, True
        self.wrapper: Wrapper = wrapper or (lambda spawn: spawn())
        self.process: subprocess.Popen[bytes] | None = None
        self.task = asyncio.create_task(self.keep_up())

    def spawn(self) -> "subprocess.Popen[bytes]":
        with self.log.open("a") as log:
            return subprocess.Popen(self.words, stderr=log)

    async def ended(self) -> None:
        while self.process and self.process.poll() is None:
            await asyncio.sleep(0.01)

    async def keep_up(self) -> None:
        while True:
            if self.wanted:
                self.process = self.wrapper(self.spawn)
                self.starts += 1
                await self.ended()
            await asyncio.sleep(0.3)

    def signal(self, number: int = signal.SIGKILL) -> None:
        if self.process and self.process.returncode is None:
            self.process.send_signal(number)

    async def stop(self) -> None:
        self.wanted = False
        self.signal()
        await self.ended()


class Site:
    """North -BN- n1 -N1- n2 -T- s1 -BS- South. T and N1 have their relays' source terminals at the second end."""

    def __init__(self, larkspur: Path, folder: Path, network: str, make: type[Relay]) -> None:
        self.make, self.protocol = make, make.protocol
        self.larkspur, self.folder, self.network = larkspur, folder, network
        # The folder with the programs that the poles run, such as an installed package's.
        self.pole = Path(os.environ.get("LARKSPUR_POLE", larkspur.parent))
        self.driver = self.pole / larkspur.name
        self.grid = json.loads((EXAMPLES / "two-feeders.grid.json").read_text())
        self.map = json.loads((EXAMPLES / f"recloser.{self.protocol}.json").read_text())
        # Motors that are slower than the grid says.
        self.motor_ms: dict[str, float] = {}
        # More options for every driver.
        self.options: list[str] = []
        self.wrappers: dict[str, Wrapper] = {}
        self.node_wrappers: dict[str, Wrapper] = {}
        self.drivers: dict[str, Service] = {}
        self.nodes: dict[str, Service] = {}
        self.approver: asyncio.Task[None] | None = None

    def relay(self, switch: str, make: type[Make]) -> Make:
        relay = self.relays[switch]
        assert isinstance(relay, make)
        return relay

    def poll_only(self) -> None:
        """Takes the log out of the map. Its feeders then only advise, so an operator approves each plan."""
        del self.map["log"]

    def leave_out(self, *points: str) -> None:
        """Takes these points out of the map, with their events."""
        for point in points:
            del self.map["points"][point]
            self.map.get("log", {}).get("events", {}).pop(point, None)

    async def run(self, *words: str | Path) -> tuple[int, str]:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(self.larkspur, *words, cwd=self.folder, stdout=pipe, stderr=pipe)
        # A driver that should have refused to start would never end.
        limit = later(60, process.kill)
        out, error = await process.communicate()
        limit.cancel()
        return await process.wait(), (out or error).decode()

    async def install(self, *provision_options: str) -> None:
        self.circuit = Circuit(self.grid, crossed={"T", "N1"}, make=self.make)
        self.relays = self.circuit.relays
        rows = [f"{switch},{self.network}.{host}:7400\n" for host, switch in enumerate(self.relays, 1)]
        (self.folder / "addresses.csv").write_text("switch,address\n" + "".join(rows))
        for switch in self.grid["switches"]:
            switch.setdefault("reclose_ms", [])
        (self.folder / "grid.json").write_text(json.dumps(self.grid))
        (self.folder / "map.json").write_text(json.dumps(self.map))
        status, text = await self.run("provision", "grid.json", "addresses.csv", "--out", "fleet", *provision_options)
        assert status == 0, text
        for switch, relay in self.relays.items():
            relay.operate_ms = self.motor_ms.get(switch, relay.operate_ms)
            # So every case has relays of both sorts.
            relay.shows_travel = relay.kind != "breaker"
            await relay.serve()
            assert (await self.run(self.protocol, "commission", *self.place(switch)))[0] == 0

    def place(self, switch: str) -> list[str | Path]:
        return [self.folder / "fleet/controllers" / switch, "--state", self.folder / f"{switch}.state"]

    def page(self, switch: str) -> list[str | Path]:
        return ["--switchgear", self.folder / f"{switch}.page"]

    def driver_words(self, switch: str) -> list[str | Path]:
        relay = self.relays[switch]
        serial = ["--serial", str(relay.serial)] if "serial" in self.map["points"] else []
        wiring = [*relay.line_words(), *self.options, *serial, "--source-side", relay.ends[0]]
        return [self.protocol, "run", *self.place(switch), *self.page(switch), "--map", self.folder / "map.json", *wiring]

    async def up(self) -> None:
        await self.install()
        await self.start()

    def launch(self, switch: str) -> None:
        log, node = self.folder / f"{switch}.log", self.pole / "larkspur-node"
        self.drivers[switch] = Service(log, self.driver, *self.driver_words(switch), wrapper=self.wrappers.get(switch))
        words = [node, self.place(switch)[0], *self.page(switch)]
        self.nodes[switch] = Service(log.with_suffix(".node.log"), *words, wrapper=self.node_wrappers.get(switch))

    async def change_map(self, switch: str) -> None:
        """Restarts one driver with the map as it now is. The others keep the one that they have read."""
        await self.drivers[switch].stop()
        await self.nodes[switch].stop()
        (self.folder / "map.json").write_text(json.dumps(self.map))
        self.drivers[switch].words = (self.driver, *self.driver_words(switch))
        self.drivers[switch].wanted = self.nodes[switch].wanted = True
        await self.all_ready()

    async def start_advising(self) -> None:
        for switch in self.relays:
            self.launch(switch)
        await self.all_ready()
        for switch in self.relays:
            await self.answers(f"switch {switch}", "advise_only", True)

    async def start(self) -> None:
        await self.start_advising()
        if "log" not in self.map:
            self.approver = asyncio.create_task(self.keep_approving())
            return
        for breaker in ["BN", "BS"]:
            assert await self.order(f"automation on {breaker}") == "done"

    async def keep_approving(self) -> None:
        while self.approver:
            await asyncio.sleep(0.3)
            if any(section["id"] not in self.circuit.paths for section in self.grid["sections"]):
                await asyncio.gather(*(self.ask(f"approve {breaker}", 3000) for breaker in ["BS", "BN"]))

    async def down(self) -> None:
        approver, self.approver = self.approver, None
        if approver:
            await approver
        for service in [*self.drivers.values(), *self.nodes.values()]:
            await service.stop()
            service.task.cancel()

    async def take_over_port(self, switch: str) -> memoryview:
        """Stands in for the controller, with incarnation 1. Returns the page's words."""
        await self.nodes[switch].stop()
        with (self.folder / f"{switch}.page").open("r+b") as file:
            words = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        words[32] = 1
        await self.until(lambda: words[9] == 1, "the claim is granted")
        return words

    async def ask(self, question: str, wait_ms: int = 10_000) -> Any:
        _, text = await self.run("ask", "fleet", *question.split(), "--json", "--wait-ms", str(wait_ms))
        return json.loads(text) if text.startswith("{") else {}

    async def order(self, order: str) -> str:
        return str((await self.ask(order))["orders"][0]["outcome"])

    async def answers(self, question: str, field: str, value: object) -> None:
        async def holds() -> bool:
            return bool((await self.ask(question, 1000)).get(field) == value)

        await eventually(holds, f"`{question}` never had {field} = {value}")

    async def all_ready(self) -> None:
        for switch in self.relays:
            await self.answers(f"switch {switch}", "ready", True)
        tie = next((it["id"] for it in self.grid["switches"] if it["normal"] == "open"), next(iter(self.relays)))
        await self.answers(f"agree {tie}", "agrees", True)

    async def until(self, condition: Callable[[], object], what: str) -> None:
        async def holds() -> bool:
            return bool(condition())

        await eventually(holds, f"never: {what}")

    def account(self) -> str:
        """Its moves, and each different line that its programs have printed."""
        lines = [f"moves: {self.moves()}"]
        for switch, service in [*self.drivers.items(), *self.nodes.items()]:
            lines += [f"  {switch}: {line}" for line in dict.fromkeys(service.log.read_text().splitlines())]
        return "\n".join(lines)

    def moves(self) -> dict[str, list[str]]:
        return {switch: relay.moves for switch, relay in self.relays.items() if relay.moves}


async def eventually(holds: Callable[[], Awaitable[bool]], failure: str) -> None:
    """Waits far longer than anything takes, so that a slow machine fails nothing."""
    deadline = time.monotonic() + 30
    while not await holds():
        assert time.monotonic() < deadline, failure
        await asyncio.sleep(0.05)
