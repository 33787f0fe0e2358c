"""Plays one site as play.py does, with the same arguments, while holders also set and lift stops."""

import itertools
from pathlib import Path

from play import Poles, run_site

BREAKERS = ["BN", "BS"]


class StoppedPoles(Poles):
    always = (*Poles.always, "stopper", "stopper", "lister")

    def __init__(self, folder: Path, seed: int, first_port: int) -> None:
        super().__init__(folder, seed, first_port)
        self.numbers, self.stops = itertools.count(1), list[tuple[str, str]]()

    async def stopper(self) -> None:
        """Each stop has a holder of its own. Those whose names begin with "fire" block reclosing."""
        await self.nap(1, 3, 6)
        if self.stops and self.dice.random() < 0.45:
            await self.give("automation on", *self.stops.pop(self.dice.randrange(len(self.stops))))
        elif len(self.stops) < 4:
            kind = self.dice.choice(["fire", "fire", "shed"])
            stop = self.dice.choice(BREAKERS), f"{kind}{next(self.numbers)}"
            await self.give("automation off", *stop, ["--no-reclose"] * (kind == "fire"))
            self.stops.append(stop)

    async def lister(self) -> None:
        await self.call("stops")
        await self.nap(1)

    async def dispatcher(self) -> None:
        """Gives only the orders that must end no holder's stop."""
        await self.nap(1, 3, 6)
        if self.dice.random() < 0.4:
            await self.call("automation on", "--all")
        else:
            await self.give("automation on", self.dice.choice(BREAKERS))

    async def look(self, name: str) -> None:
        await self.call("stops")
        await super().look(name)

    async def put_back(self) -> bool:
        self.stops.clear()
        for _ in range(2):
            for stop in (await self.call("stops")).get("stops", []):
                await self.give("automation on", stop["breaker"], stop["holder"] or "?")
        return await super().put_back()


if __name__ == "__main__":
    run_site(StoppedPoles)
