"""The control room: every interface at once, with each order, answer and picture put in the record."""

import asyncio
import time
from collections.abc import Coroutine
from dataclasses import asdict, replace
from random import Random

from ..timeline import Json
from .asker import Asker, Request, Watcher, picture_of
from .child import report_stalls
from .console import Console
from .field import Field
from .scada import Dnp3Station, Iec104Station, Station

INTERFACES = ["ask", "ask", "console", "dnp3", "iec104"]
QUESTIONS = {"why": 4, "switch": 3, "view": 2, "tags": 1, "status": 1}


class ControlRoom:
    def __init__(self, field: Field) -> None:
        self.field, self.grid = field, field.grid
        # The feeder where most happens, and most questions go.
        self.focus = self.grid.breakers[0]

    async def open(self) -> None:
        field = self.field
        self.asker = Asker(field, await field.key("dispatcher"))
        self.viewer = Asker(field, await field.key("viewer", "viewer"))
        self.watcher = Watcher(field, self.viewer.key)
        self.console = Console(field, await field.key("console"))
        key = await field.key("gateways")
        self.stations: list[Station] = [Dnp3Station(field, key, source) for source in self.grid.capacity_kw]
        self.stations += [Iec104Station(field, key, source) for source in self.grid.capacity_kw]

    def duties(self, rng: Random) -> list[Coroutine[None, None, None]]:
        """None of these ends, unless it fails."""
        duties = [self._keep_asking(it, Random(rng.random())) for it, count in QUESTIONS.items() for _ in range(count)]
        duties += [station.follow() for station in self.stations]
        return [*duties, self.console.follow(), self._keep_looking(), report_stalls("room", self.field.note)]

    async def _keep_asking(self, question: str, rng: Random) -> None:
        while True:
            feeder = rng.choice([self.focus, rng.choice(self.grid.breakers)])
            if question in ("tags", "status"):
                sent = time.time()
                if (reply := await self.viewer.ask(question)) and question == "status":
                    shows = picture_of(self.field, reply["conditions"])
                    self.field.note("picture", via="status", sent=sent, shows=shows)
                await asyncio.sleep(0.5)
            else:
                names = self.grid.sections_of[feeder] if question == "why" else sorted(self.grid.switches_of[feeder])
                await self.viewer.ask(question, rng.choice(names), "--wait-ms", "1500")
            await asyncio.sleep(rng.uniform(0.1, 0.5))

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            pictures = {"watch": self.watcher.picture(), "console": self.console.picture()}
            for via, shows in (pictures | {station.via: station.picture() for station in self.stations}).items():
                if shows:
                    self.field.note("picture", via=via, sent=time.time(), shows=shows)

    async def order(self, via: str, request: Request) -> Json:
        client: Asker | Console | Station = self.console if via == "console" else self.asker
        if via == "viewer":
            client = self.viewer
        elif via in ("dnp3", "iec104"):
            stations = [station for station in self.stations if station.protocol == via]
            client = max(stations, key=lambda station: station.address(request) is not None)
            request = replace(request, holder=request.holder and via)
        sent = time.time()
        answer = await client.order(request)
        self.field.note("order", via=via, sent=sent, **asdict(request), **answer)
        return answer
