"""Adds the control room's work to a plan. A call with a `via` is made through that client."""

from collections import Counter
from random import Random

from ..grid import Grid
from ..orders import KIND_OF_CALL
from ..plan import STORM, SWEEP, Plan
from ..timeline import Json
from .client import CONTROLS

# Before the storm, dead controllers are bypassed, and then the console and the gateways start.
PRELUDE_MS = 30_000
# A large lab's plant stands still while it revises the grid, so each waits until the last has settled.
BYPASSES_MS = (3000, 10_000, 17_000)
# A push takes this long to gather speed.
PUSH_LEAD_MS = 5000
LAST_SWEEP = (SWEEP[1], SWEEP[1] + 6000)
PROTOCOLS = ("iec104", "dnp3")
MOST_SUBSTATIONS, CONTROLLERS_PER_TAG = 4, 20


class RoomPlan(Plan):
    def __init__(self, grid: Grid, storm: Json, seed: int) -> None:
        super().__init__(grid, storm, seed)
        self._random = Random(f"room {seed}")
        struck = Counter(self._source(fault["section"]) for fault in self._faults)
        self.substations = [source for source, _ in struck.most_common(MOST_SUBSTATIONS)]
        self._share_out_orders()
        self._tag_all_over()
        for name in grid.switches:
            self._call(self._random.uniform(*LAST_SWEEP), "switch", name)
        self.bypassed = self._choose_bypasses()
        # The audit has no model of merged sections, so clients leave them alone.
        gone = {part for name in self.bypassed for part in (name, *grid.switches[name].ends)}
        self.calls, events = (
            [one | {"at_ms": one["at_ms"] + PRELUDE_MS} for one in some if gone.isdisjoint(_parts(one))]
            for some in (self.calls, self._events)
        )
        events += [{"at_ms": 100, "do": "kill", "switch": name} for name in self.bypassed]
        self.push_ms = PRELUDE_MS + STORM[0] - PUSH_LEAD_MS
        self.scenario |= {"duration_ms": PRELUDE_MS + LAST_SWEEP[1], "events": events}

    def _source(self, node: str) -> str:
        grid = self._grid
        ends = grid.switches[grid.feeder_of[node]].ends if node in grid.feeder_of else (node,)
        return next(end for end in ends if end in grid.capacity_kw)

    def _ways(self, node: str) -> list[str]:
        """The clients that can give an order there, beside `ask`."""
        source = self._source(node)
        return ["console", *(f"{protocol} {source}" for protocol in PROTOCOLS if source in self.substations)]

    def _share_out_orders(self) -> None:
        """Only `ask` can repeat an order's id."""
        uses = Counter(call["id"] for call in self.calls)
        for call in self.calls:
            if call["ask"] in CONTROLS and not call["section"] and uses[call["id"]] == 1:
                via = self._random.choice(["", *self._ways(self._grid.switches[call["switch"]].ends[0])])
                call.update({"via": via} if via else {})

    def _tag_all_over(self) -> None:
        """Half of them are never lifted."""
        random, grid = self._random, self._grid
        tagged = {one["section"] for one in self.calls if one["ask"] == "tag"}
        free = [name for name in grid.load_kw if name not in tagged and self._scripted.isdisjoint(grid.boundary[name])]
        for section in random.sample(free, min(len(free), len(grid.switches) // CONTROLLERS_PER_TAG)):
            via, start = random.choice(["", *self._ways(section)]), random.uniform(*STORM)
            at = random.choice(grid.boundary[section])
            for at_ms, ask in [(start, "tag"), (start + random.uniform(3000, 9000), "untag")][: random.randint(1, 2)]:
                self._call(at_ms, ask, at, section).update({"via": via} if via else {})

    def _choose_bypasses(self) -> list[str]:
        """On feeders that will be struck, switches that nobody operates, and that have no fault or tag beside them."""
        grid, chosen = self._grid, list[str]()
        acts = [one for one in self._events if one["do"] in ("fault", "trip")]
        acts += [one for one in self.calls if one["ask"] in KIND_OF_CALL]
        busy = self._scripted.union(*map(_parts, acts))
        for breaker in sorted({grid.feeder_of[fault["section"]] for fault in self._faults})[::2]:
            line = {name: grid.switches[name] for name in sorted(grid.switches_of[breaker])}
            closed = (name for name, one in line.items() if (one.kind, one.normal) == ("switch", "closed"))
            if idle := [name for name in closed if busy.isdisjoint((name, *line[name].ends))]:
                chosen.append(self._random.choice(idle))
        return chosen[: len(BYPASSES_MS)]


def _parts(one: Json) -> list[str]:
    """What a call or an event names."""
    return [one.get("switch", ""), one.get("section", ""), *one.get("between", ())]
