"""Random faults and mishaps on real controllers, drivers and bench relays. See docs/developers/bench.md."""

import argparse
import asyncio
import random
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from circuit import Relay, later
from dnp3_relay import Dnp3Relay
from makes import MAKES
from site_under_test import Site

SECTIONS = ["a1", "a2", "a3", "b1", "b2", "c1"]
# Each has its ends, its kind and its dead times. Those whose names begin with T are ties.
SWITCHES: dict[str, tuple[str, str, list[int]]] = {
    "BA": ("A a1", "breaker", [300, 1000]),
    "A1": ("a1 a2", "switch", []),
    "A2": ("a2 a3", "recloser", [500]),
    "T": ("a3 b2", "recloser", []),
    "N1": ("b1 b2", "switch", []),
    "BB": ("B b1", "breaker", [300]),
    "TC": ("a2 c1", "switch", []),
    "BC": ("C c1", "breaker", []),
}
BREAKERS = [name for name, (_, kind, _) in SWITCHES.items() if kind == "breaker"]
MISHAPS = ["driver killed", "controller killed", "line cut", "relay restart", "overflow", "clock step"]
# A mishap comes within this of the fault, before or after.
BEFORE_S, AFTER_S = 0.5, 2.5


def make_grid() -> dict[str, Any]:
    switches = [
        {"id": name, "ends": ends.split(), "kind": kind, "normal": "open" if name[0] == "T" else "closed", "flag_ms": 0}
        | ({"reclose_ms": dead_times} if dead_times else {})
        | ({"rating_kw": 8000} if kind == "breaker" else {})
        for name, (ends, kind, dead_times) in SWITCHES.items()
    ]
    sections = [{"id": name, "load_kw": 600} for name in SECTIONS]
    return {"format": 1, "name": "soak", "sources": [{"id": it} for it in "ABC"], "sections": sections, "switches": switches}


class Soak:
    """One site, which takes fault after fault for as long as an operator can put it back to normal."""

    def __init__(self, site: Site, rng: random.Random, tally: Counter[str]) -> None:
        self.site, self.rng, self.tally = site, rng, tally
        self.story: list[str] = []

    async def start(self) -> None:
        self.site.grid = make_grid()
        await self.site.install()
        for relay in self.site.relays.values():
            if isinstance(relay, Dnp3Relay):
                # A third of the points are on time, and a third take all that the map allows.
                for name in [*relay.statuses(), "trip"]:
                    relay.log.lags_s[name] = 0.1 * min(1, max(0, self.rng.uniform(-1, 2)))
        await self.site.start_advising()
        for breaker in BREAKERS:
            assert await self.site.order(f"automation on {breaker}") == "done"
        assert await self.is_ready(), "reclosing stays blocked"

    async def is_ready(self) -> bool:
        await self.site.all_ready()
        await asyncio.sleep(1)
        return await within(10, lambda: not any(it.blocked for it in self.site.relays.values() if it.reclose_ms))

    def befall(self, mishap: str, relay: Relay) -> None:
        match mishap:
            case "driver killed":
                self.site.drivers[relay.id].signal()
            case "controller killed":
                self.site.nodes[relay.id].signal()
            case "line cut":
                relay.cut = True
                later(self.rng.uniform(0.1, 1.5), lambda: setattr(relay, "cut", False))
            case "relay restart":
                relay.indicator = [relay.current_towards == terminal for terminal in range(2)]
                relay.log.follow(relay.statuses())
                relay.log.add("start")
            case "overflow":
                for _ in range(600):
                    relay.log.add("other")
            case "clock step":
                relay.log.clock_ahead_s += self.rng.choice([-1, 1]) * 10 ** self.rng.uniform(-2, 3)

    def restorable(self, faulted: str) -> set[str]:
        reached = set(self.site.circuit.sources)
        for _ in SWITCHES:
            reached |= {end for it in self.site.relays.values() if reached & set(it.ends) for end in it.ends} - {faulted}
        return reached

    async def fault(self) -> None:
        site, circuit, rng = self.site, self.site.circuit, self.rng
        section, is_temporary = rng.choice(SECTIONS), rng.random() < 0.25
        mishap = rng.choice(["none", "none", *MISHAPS])
        # Most fall on the fault's own path, where they matter.
        near = [it for it, _ in circuit.paths[section]] + [it for it in site.relays.values() if section in it.ends]
        relay = rng.choice(near if rng.random() < 0.75 else list(site.relays.values()))
        at_s = rng.uniform(-BEFORE_S, AFTER_S) if rng.random() < 0.7 else rng.uniform(0, 0.2)
        self.story.append(f"{'temporary' if is_temporary else 'lasting'} on {section}; {mishap}, {relay.id}, {at_s:.3f} s")
        for each in site.relays.values():
            each.moves.clear()
        circuit.dropped.clear()
        later(BEFORE_S + at_s, lambda: self.befall(mishap, relay))
        await asyncio.sleep(BEFORE_S)
        circuit.fault(section, is_temporary)
        await asyncio.sleep(AFTER_S + 1)
        is_healed = await within(30 if mishap == "none" else 10, lambda: self.restorable(section) <= set(circuit.paths))
        await site.all_ready()
        for other in SECTIONS:
            answer = await site.ask(f"why {other}")
            assert other == section or answer["state"] != "faulted", f"wrong verdict: {answer}"
            if other not in circuit.paths and not is_healed:
                self.story[-1] += f"\n    {answer}"
        assert not circuit.hazards, f"unsafe move: {circuit.hazards}"
        assert not circuit.dropped, f"live load dropped: {circuit.dropped}"
        assert is_healed or mishap != "none", "not healed"
        self.tally[f"{mishap}: {'healed' if is_healed else 'left for an operator'}"] += 1
        if not is_healed:
            print(f"left    {self.story[-1]}\n{site.account()}", flush=True)
        self.faulted = section

    async def put_back(self) -> bool:
        site, circuit = self.site, self.site.circuit
        circuit.faults.clear()
        await site.ask(f"repaired {self.faulted}")
        await within(3, lambda: set(SECTIONS) <= set(circuit.paths))
        for relay in [*site.relays.values()] * 2:
            if relay.id[0] != "T" and not relay.closed and sum(end in circuit.paths for end in relay.ends) == 1:
                await site.ask(f"close {relay.id}")
        for name in SWITCHES:
            if (await site.ask(f"switch {name}")).get("held"):
                await site.ask(f"release {name}")
        for breaker in BREAKERS:
            await site.ask(f"normalize {breaker}")
        assert not circuit.hazards, f"unsafe move: {circuit.hazards}"
        is_normal = all(relay.closed == (name[0] != "T") for name, relay in site.relays.items())
        return is_normal and await self.is_ready()


async def within(seconds: float, condition: Callable[[], bool]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.05)
    return condition()


async def soak_site(site: Site, rng: random.Random, tally: Counter[str], faults: int) -> None:
    soak = Soak(site, rng, tally)
    try:
        await soak.start()
        while True:
            await soak.fault()
            if tally.total() >= faults or not await soak.put_back():
                return
    except (AssertionError, KeyError) as error:
        tally["FAILED"] += 1
        print("\n".join([f"FAILED  {error!r}", *soak.story, site.account()]), flush=True)
    finally:
        await site.down()


def soak_sites(given: argparse.Namespace, network: str, number: int) -> Counter[str]:
    rng, tally = random.Random(f"{given.seed}.{number}"), Counter[str]()
    faults = len(range(number, given.faults, given.sites))
    while tally.total() < faults:
        with tempfile.TemporaryDirectory() as folder:
            site = Site(given.larkspur.resolve(), Path(folder), f"{network}.{number}", MAKES[given.protocol])
            asyncio.run(soak_site(site, rng, tally, faults))
    return tally


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("protocol", choices=MAKES)
    parser.add_argument("--faults", type=int, default=500)
    parser.add_argument("--sites", type=int, default=4, help="how many run at once; each needs half a core")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    given, network = parser.parse_args(), f"127.{random.randrange(128, 255)}"
    print(f"seed {given.seed}", flush=True)
    with ProcessPoolExecutor(given.sites) as pool:
        tallies = [pool.submit(soak_sites, given, network, number) for number in range(given.sites)]
        tally = sum((each.result() for each in tallies), Counter[str]())
    print("\n".join(f"{count:5} {outcome}" for outcome, count in sorted(tally.items())))
    return int(tally["FAILED"] > 0)


if __name__ == "__main__":
    sys.exit(main())
