"""The DNP3 bench relays, with true loads, a lockout handle and sources that fail. It prints all that they do."""

import asyncio
import json
import sys
from collections import deque
from pathlib import Path
from random import Random

from circuit import CONTACT_LAG_S, Circuit
from dnp3_relay import Dnp3Relay
from py1815 import link

from ..timeline import Json
from .child import obey_input, say


class RecordedRelay(Dnp3Relay):
    circuit: "RecordedCircuit"
    handle_down = False
    cause = ""

    def __init__(self, circuit: Circuit, spec: Json, crossed: bool) -> None:
        super().__init__(circuit, spec, crossed)
        # When the auxiliary contacts follow each move, by the relay's clock.
        self.contacts_due = deque[tuple[float, bool]]()

    def statuses(self) -> dict[str, bool]:
        return super().statuses() | {"handle_down": self.handle_down}

    def measure_kw(self) -> int:
        return self.circuit.flow_kw.get(self.id, 0)

    def place(self, closed: bool) -> None:
        if closed != self.closed:
            say("position", switch=self.id, closed=closed, cause=self.cause)
        self.contacts_due.append((self.log.clock_s() + CONTACT_LAG_S, closed))
        super().place(closed)

    def show_contacts(self, closed: bool) -> None:
        self._catch_up()

    def answer(self, frame: link.LinkFrame) -> bytes:
        self._catch_up()
        return super().answer(frame)

    def _catch_up(self) -> None:
        """docs/relays.md lets the contacts be 100 ms out. So they keep their lag, however late this process is."""
        while self.contacts_due and self.contacts_due[0][0] <= self.log.clock_s():
            due, self.shows_closed = self.contacts_due.popleft()
            for name in ("closed", "open"):
                if (value := self.statuses()[name]) != self.log.last[name]:
                    self.log.record(name, value, due)
                    self.log.last[name] = value

    def trip(self) -> None:
        self.cause = "trip"
        was_live = set(self.circuit.paths)
        super().trip()
        for section in self.circuit.fleeting & (was_live - set(self.circuit.paths)):
            self.circuit.obey("repair", section)

    def reclose(self) -> None:
        self.cause = "reclose"
        super().reclose()

    def land(self, closed: bool) -> None:
        self.cause = "command"
        super().land(closed and not self.handle_down)

    def obey(self, control: str) -> None:
        say("control", switch=self.id, control=control)
        super().obey(control)


class RecordedCircuit(Circuit):
    def __init__(self, grid: Json, crossed: set[str]) -> None:
        self.load_kw = {section["id"]: section["load_kw"] for section in grid["sections"]}
        # Temporary faults. The bench's own end at a trip on any feeder.
        self.fleeting: set[str] = set()
        super().__init__(grid, crossed, RecordedRelay)

    def settle(self) -> None:
        super().settle()
        self.flow_kw = dict.fromkeys(self.relays, 0)
        for section, path in self.paths.items():
            for relay, fed in path:
                self.flow_kw[relay.id] += self.load_kw[section] * (1 if fed else -1)
        # docs/what-holds.md assumes that a relay trips only while fault current flows through it.
        for relay in self.relays.values():
            if relay.tripping and relay.current_towards is None:
                relay.tripping.cancel()
                relay.tripping, relay.shots = None, 0

    def obey(self, verb: str, name: str) -> None:
        relay = self.relays.get(name)
        # The bench would let a move that is under way undo the person's.
        if relay and relay.moving and verb == "panel_open":
            return
        say(verb, at=name)
        if isinstance(relay, RecordedRelay):
            work_at(relay, verb)
        elif verb == "repair":
            self.faults.discard(name)
            self.fleeting.discard(name)
        elif verb == "source_off":
            self.sources.remove(name)
        elif verb == "source_on":
            self.sources.append(name)
        else:
            if verb == "temporary" and name not in self.faults:
                self.fleeting.add(name)
            self.faults.add(name)
        self.settle()


def work_at(relay: RecordedRelay, verb: str) -> None:
    relay.cause = verb
    match verb:
        case "panel_open":
            relay.open_at_panel()
        case "handle_down":
            relay.handle_down = True
            relay.lock_out()
            relay.place(False)
        case "handle_up":
            relay.handle_down = False
        case "wire_cut" | "wire_mended":
            relay.cut = verb == "wire_cut"
        case "relay_restart":
            relay.log.add("start")
        case _:
            raise ValueError(verb)


async def serve(grid: Json, rng: Random) -> None:
    circuit = RecordedCircuit(grid, {switch["id"] for switch in grid["switches"] if rng.random() < 0.3})
    options = {}
    for name, relay in circuit.relays.items():
        await relay.serve()
        options[name] = [*relay.line_words(), "--serial", str(relay.serial), "--source-side", relay.ends[0]]
    say("relays", options=options)
    await obey_input("relays", circuit.obey)


if __name__ == "__main__":
    asyncio.run(serve(json.loads(Path(sys.argv[1]).read_text()), Random(sys.argv[2])))
