"""Commissions the fleet as docs/developers/bench.md says, and keeps the record."""

import asyncio
import json
import re
import time
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from ..grid import Grid, Unusable
from ..program import LARKSPUR
from ..timeline import Json
from .child import Child
from .service import Service


class Field:
    def __init__(self, folder: Path, grid_file: Json, stack: AsyncExitStack) -> None:
        self.folder, self.fleet, self.stack = folder, folder / "fleet", stack
        self.grid_file, self.grid = grid_file, Grid(grid_file)
        self.record = stack.enter_context((folder / "record.jsonl").open("w", buffering=1))
        self.relays, self.radios = Child(), Child()
        self.controllers: dict[str, Service] = {}
        self.drivers: dict[str, Service] = {}
        self.closed = {name: switch.normal == "closed" for name, switch in self.grid.switches.items()}
        self.normal = dict(self.closed)
        # The switches at which a mishap is under way.
        self.struck: set[str] = set()
        self.bypassed: set[str] = set()

    def note(self, ev: str, **fields: object) -> None:
        self._keep({"t": time.time(), "ev": ev, **fields})

    def _keep(self, line: Json) -> None:
        if line["ev"] == "position":
            self.closed[line["switch"]] = line["closed"]
        if not self.record.closed:
            self.record.write(json.dumps(line) + "\n")

    def serve(self, role: str, at: str, *words: object) -> Service:
        service = Service(self.note, role, at, *words)
        self.stack.push_async_callback(service.end)
        return service

    async def run(self, *words: object) -> tuple[int, str, str]:
        pipe, nothing = asyncio.subprocess.PIPE, asyncio.subprocess.DEVNULL
        command = map(str, words)
        process = await asyncio.create_subprocess_exec(LARKSPUR, *command, stdin=nothing, stdout=pipe, stderr=pipe)
        try:
            out, error = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
            status = await process.wait()
        return status, out.decode(), " ".join(error.decode().replace("│", "").split())

    async def must(self, *words: object) -> None:
        status, out, error = await self.run(*words)
        if status:
            raise Unusable(f"`larkspur {' '.join(map(str, words))}` failed: {out} {error}")

    def provisioning(self) -> list[object]:
        (self.folder / "next.grid.json").write_text(json.dumps(self.grid_file))
        return ["provision", self.folder / "next.grid.json", self.folder / "addresses.csv", "--out", self.fleet]

    async def push(self) -> None:
        ratings = {it["id"]: it["rating_kw"] for it in self.grid_file["switches"] if "rating_kw" in it}
        sent = time.time()
        status, out, error = await self.run(*self.provisioning(), "--push")
        self.note("push", sent=sent, ratings=ratings, status=status, text=out + error)

    def home(self, switch: str) -> Path:
        return self.fleet / "controllers" / switch

    def store(self, switch: str) -> Path:
        return self.folder / "drivers" / switch

    async def commission(self, switch: str) -> None:
        await self.must("dnp3", "commission", self.home(switch), "--state", self.store(switch))

    async def install(self, seed: int, point_map: Path) -> None:
        (self.folder / "grid.json").write_text(json.dumps(self.grid_file))
        (self.folder / "drivers").mkdir()
        relays = await self.relays.start("relays", self._keep, self.folder / "grid.json", seed)
        self.stack.push_async_callback(self.relays.stop)
        radios = await self.radios.start("radios", self._keep, seed, *self.grid.switches)
        self.stack.push_async_callback(self.radios.stop)
        rows = [f"{switch},{address}\n" for switch, address in radios["fronts"].items()]
        (self.folder / "addresses.csv").write_text("switch,address\n" + "".join(rows))
        await self.must(*self.provisioning())
        wirings = {
            switch: [self.home(switch), "--state", self.store(switch), "--map", point_map, *options]
            for switch, options in relays["options"].items()
        }
        await asyncio.gather(*map(self.commission, wirings))
        await asyncio.gather(*(self.must("dnp3", "check", *wiring) for wiring in wirings.values()))
        for switch, wiring in wirings.items():
            page = ["--switchgear", self.store(switch).with_suffix(".page")]
            node = [LARKSPUR.with_name("larkspur-node"), self.home(switch), "--listen", radios["backs"][switch]]
            self.drivers[switch] = self.serve("driver", switch, LARKSPUR, "dnp3", "run", *wiring, *page)
            self.controllers[switch] = self.serve("controller", switch, *node, *page)
            self.drivers[switch].hear = partial(self._hear_driver, switch)

    def _hear_driver(self, switch: str, text: str) -> None:
        """The unit is corrected when the driver asks for that, as it does after a bypass."""
        self.note("printed", role="driver", at=switch, text=text)
        if renamed := re.search(r'is now called "(\w+)". Correct --source-side', text):
            words = self.drivers[switch].words
            words[words.index("--source-side") + 1] = renamed[1]

    async def key(self, name: str, role: str = "operator") -> Path:
        await self.must("keys", self.fleet, "issue", name, "--role", role)
        return self.fleet / "operators" / name
