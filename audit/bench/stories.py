"""What people and the weather do in a round. Each story draws from its own seed, and many run at once."""

import asyncio
import time
from random import Random

from .asker import Request
from .mishaps import MISHAPS, befall
from .room import INTERFACES, ControlRoom
from .utility import draw_rating


class Story:
    def __init__(self, room: ControlRoom, rng: Random, is_rough: bool) -> None:
        self.room, self.field, self.grid = room, room.field, room.grid
        self.rng, self.is_rough = Random(rng.random()), is_rough
        self.feeder = room.focus if self.rng.random() < 0.6 else self.rng.choice(self.grid.breakers)
        self.section = self.rng.choice(self.grid.sections_of[self.feeder])
        self.switch = self.rng.choice(self.grid.boundary[self.section])
        self.mishaps: list[asyncio.Task[None]] = []

    async def play(self, name: str, after_s: float) -> None:
        await asyncio.sleep(after_s)
        await getattr(self, name)()
        await asyncio.gather(*self.mishaps)

    async def _wait(self, most_s: float) -> None:
        await asyncio.sleep(self.rng.uniform(0, most_s))

    async def _maybe_strike(self, at: str, chance: float) -> None:
        """Aims a mishap at this place, from just before what comes next to just after it."""
        rng = Random(self.rng.random())
        if not self.is_rough or rng.random() > chance:
            return
        near = [at, at, *self.grid.neighbours(at)] if at in self.grid.switches else self.grid.boundary[at]

        async def strike() -> None:
            await asyncio.sleep(rng.uniform(0, rng.choice([0.6, 2.5])))
            for_s = rng.choice([0.1, 0.5, 1.5, 3, 6, 12])
            await befall(self.field, rng, rng.choice(MISHAPS), rng.choice([*near, self.feeder]), for_s)

        self.mishaps.append(asyncio.create_task(strike()))
        await asyncio.sleep(0.2)

    async def _order(self, verb: str, at: str, holder: str = "", via: str = "", id: str = "") -> None:
        await self._maybe_strike(at, 0.2)
        await self.room.order(via or self.rng.choice(INTERFACES), Request(verb, at, holder, id))

    async def _at_bench(self, verb: str, at: str) -> None:
        await self._maybe_strike(at, 0.7)
        self.field.relays.tell(verb, at)

    def _new_id(self) -> str:
        return f"{int(time.time() * 1000)}{self.rng.getrandbits(52):020}"

    async def fault(self) -> None:
        await self._at_bench(self.rng.choice(["fault", "fault", "fault", "temporary"]), self.section)

    async def lost_source(self) -> None:
        source = self.grid.switches[self.feeder].ends[0]
        self.field.relays.tell("source_off", source)
        await asyncio.sleep(self.rng.choice([0.5, 9, 9]))
        self.field.relays.tell("source_on", source)

    async def mishap(self) -> None:
        await self._maybe_strike(self.switch, 1)

    async def blind_section(self) -> None:
        """Every controller round a section goes silent, and its feeder then faults."""
        for switch in self.grid.boundary[self.section]:
            mishap = self.rng.choice(["controller killed", "controller paused", "radio dead", "driver killed"])
            self.mishaps.append(asyncio.create_task(befall(self.field, Random(self.rng.random()), mishap, switch, 14)))
        await self._wait(5)
        self.field.relays.tell("fault", self.rng.choice(self.grid.sections_of[self.feeder]))

    async def repair(self) -> None:
        """A crew reports its repair in the middle of the storm, and the line may fault again at once."""
        await self._at_bench("fault", self.section)
        await asyncio.sleep(self.rng.uniform(3, 6))
        await self._maybe_strike(self.section, 0.5)
        # The id dates the report from before the repair, so it is true of every fault that is older than it.
        report = Request("repaired", self.section, id=self._new_id())
        self.field.relays.tell("repair", self.section)
        await self.room.order("ask", report)
        if self.rng.random() < 0.4:
            await self._wait(3)
            self.field.relays.tell("fault", self.section)

    async def person_at_switch(self) -> None:
        verb = self.rng.choice(["panel_open", "handle_down"])
        if self.switch not in self.field.bypassed:
            await self._at_bench(verb, self.switch)
            await self._wait(8)
            self.field.relays.tell("handle_up", self.switch)

    async def two_crews(self) -> None:
        """One crew leaves, and a dispatcher then tries to energize the other's section."""
        crews = [(f"crew{self.rng.getrandbits(24)}", self.rng.choice(INTERFACES)) for _ in range(2)]
        if self.rng.random() < 0.7:
            await self._order("open", self.grid.boundary[self.section][0])
        await asyncio.gather(*(self._order("tag", self.section, *crew) for crew in crews))
        await self._maybe_strike(self.section, 0.7)
        await self._wait(3)
        await self._order("untag", self.section, *crews[0])
        await self._order(self.rng.choice(["close", "release"]), self.switch)

    async def live_work(self) -> None:
        await self._order("tag", self.section, f"crew{self.rng.getrandbits(24)}")
        await self._wait(self.rng.choice([0, 3]))
        await self._at_bench("temporary", self.section)

    async def setting(self) -> None:
        await self._order(self.rng.choice(["off", "advise"]), self.feeder)
        await self.fault()
        await self._wait(8)
        await self._order(self.rng.choice(["approve", "on", "normalize"]), self.feeder)

    async def scramble(self) -> None:
        """Several dispatchers work one switch at once."""

        async def one(after_s: float, verb: str, via: str) -> None:
            await asyncio.sleep(after_s)
            await self.room.order(via, Request(verb, self.switch))

        await self._maybe_strike(self.switch, 0.7)
        verbs = self.rng.choices(["open", "open", "close", "close", "release"], k=8)
        vias = self.rng.choices([*INTERFACES, "viewer"], k=8)
        await asyncio.gather(*(one(self.rng.uniform(0, 3), *pair) for pair in zip(verbs, vias, strict=True)))

    async def repeats(self) -> None:
        """An order is repeated with its id, after another has undone it."""
        tagging = ("tag", "untag", self.section, f"crew{self.rng.getrandbits(24)}")
        protect, lift, at, holder = self.rng.choice([("open", "close", self.switch, ""), tagging])
        ids = {}
        for verb in protect, lift:
            ids[verb] = self._new_id()
            await self._order(verb, at, holder, "ask", ids[verb])
            await asyncio.sleep(1)
        await self._order(protect, at, holder, "ask", ids[protect])
        await self.room.viewer.ask("why", self.section)
        await self._order(protect, at, holder, "ask")
        await self._order(lift, at, holder, "ask", ids[lift])

    async def room_trouble(self) -> None:
        station, for_s = self.rng.choice(self.room.stations), self.rng.uniform(1, 8)
        await asyncio.gather(
            station.interrupt(for_s, restart=self.rng.random() < 0.4),
            self.room.console.restart(for_s) if self.rng.random() < 0.3 else asyncio.sleep(0),
        )

    async def push(self) -> None:
        breakers = [switch for switch in self.field.grid_file["switches"] if switch["kind"] == "breaker"]
        for breaker in breakers:
            breaker["rating_kw"] = draw_rating(self.rng, self.field.grid_file, breaker)
        await self._maybe_strike(self.switch, 1)
        await self.field.push()
