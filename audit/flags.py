"""Fault flags that were wrong: blind without saying so."""

from collections.abc import Iterable

from .fleet import Fleet
from .plant import Plant

# The longest that one outage's trips and closes may follow each other.
OUTAGE_MS = 6000


class WrongFlags:
    def __init__(self, plant: Plant, fleet: Fleet) -> None:
        self._plant = plant
        # When the current flowed that each should have shown, and the sections of that feeder then.
        self._wrong: list[tuple[str, float, set[str]]] = []
        for name in fleet.blind.spans:
            for start, end, flowing in plant.fault_current[name].pieces():
                if flowing and fleet.blind.touches(name, start, end):
                    self._wrong.append((name, start, self._feeder(name, start)))

    def _feeder(self, name: str, t: float) -> set[str]:
        breaker = self._plant.supply(self._plant.last_fed(name, t)[0], t)[1][-1]
        return set(self._plant.last_fed(breaker, t))

    def count(self, section: str, start: float, end: float) -> int:
        return len({name for name, t, feeder in self._wrong if start <= t <= end and section in feeder})

    def of_outage(self, section: str, went_dark: float, end: float) -> bool:
        return self.count(section, went_dark - OUTAGE_MS, end) > 0

    def any_of(self, switches: Iterable[str], end: float) -> bool:
        return not {name for name, t, _ in self._wrong if t <= end}.isdisjoint(switches)
