"""What the console's client and the SCADA masters have in common."""

import asyncio
import csv
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from ..timeline import Json

# Takes an id, a point, and its value. None is unknown or invalid. With no id, `picture` says whether any value
# counts for now, and `dropped` voids them all.
Show = Callable[[str, str, str | bool | None], None]
# An outcome (done, refused, unknown, unanswered or unsent) and the words that came with it.
Ending = tuple[str, str]

SECTION_POINTS = ("live", "tagged")
# For each order, the gateway's control and whether it is turned on.
CONTROLS = {
    "open": ("command", False),
    "close": ("command", True),
    "release": ("release", True),
    "automation_off": ("automation", False),
    "automation_on": ("automation", True),
    "automation_advise": ("advise", True),
    "normalize": ("normalize", True),
    "tag": ("tag", True),
    "untag": ("tag", False),
}


class Client(Protocol):
    async def watch(self) -> None:
        """Runs until it is cancelled."""

    async def order(self, call: Json) -> Ending: ...


class Redialling:
    """A gateway drops a master that falls behind, as when a whole substation restarts. It then calls again."""

    def __init__(self, address: str, start: Callable[..., Client], show: Show) -> None:
        self._address, self._start, self._show = address.rsplit(":", 1), start, show
        self._master: Client | None = None

    async def watch(self) -> None:
        while True:
            reader, writer = await asyncio.open_connection(*self._address)
            self._master = self._start(reader, writer)
            try:
                await self._master.watch()
            except (ConnectionError, EOFError):
                self._master = None
                self._show("", "dropped", True)
            finally:
                writer.close()

    async def order(self, call: Json) -> Ending:
        return await self._master.order(call) if self._master else ("unsent", "not connected")


def read_points(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines()))
