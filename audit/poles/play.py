"""Plays one site: real controllers and drivers on bench relays, with clients and mishaps. It writes record.jsonl.

Usage: play.py BINARIES FOLDER SEED SECONDS FIRST_PORT
"""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from asyncio import gather, sleep
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from random import Random
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness.case import BIN, REPO
from harness.grids import grid_of
from harness.relays import Plant
from harness.site import Site

Json = dict[str, Any]
Address = tuple[str, int]
BRIEF = ["kill", "kill_driver", "power", "pause", "pause_driver", "pause_both", "cut", "deaf", "mute", "link", "wire"]
DISKS = ["empty_disk", "old_disk"]
STORES = ["new_store", "new_computer", "old_image"]
AILING = ["slow_disk", "slow_store", "slow_both", "full_disk", "failing_disk"]
STYLES = {
    "restarts": ["kill", "kill_driver", "power", "power", "blackout"],
    "brief": BRIEF,
    "disks": [*DISKS, *DISKS, "corrupt_disk", "kill", "power", "cut", "link", "pause"],
    "stores": [*STORES, "kill", "cut", "link", "pause"],
    "all": [*BRIEF, *DISKS, *DISKS, *STORES, *AILING, "blackout"],
    "ailing": [*AILING, *AILING, "power", "link"],
    "mechanisms": ["refuses", "refuses", "sluggish", "sluggish", "local", "kill", "power", "link"],
    "relays": ["local", "local", "relay_restart", "wire", "kill_driver", "kill", "pause_driver"],
    "pauses": ["pause", "pause_driver", "pause_both", "cut", "link", "deaf", "mute"],
}
OWN_CLOCKS = ["unshare", "--map-current-user", "--time"]
TROUBLE_S, REST_S = 16, 7


def make_grid(dice: Random) -> Json:
    def shots() -> Json:
        return {"reclose_ms": dice.choice([[], [500], [500], [300, 1000], [2000]])}

    def either() -> tuple[str, Json]:
        return dice.choice([("switch", {}), ("switch", {}), ("recloser", shots())])

    rows = [
        ("BN", "North", "n1", "breaker", shots()),
        ("N1", "n1", "n2", *either()),
        ("N2", "n2", "n3", *either()),
        ("BS", "South", "s1", "breaker", shots() | {"rating_kw": dice.choice([2500, 3200, 6000])}),
        ("S1", "s1", "s2", *either()),
        ("T", "n3", "s2", dice.choice(["switch", "recloser"])),
    ]
    rows += dice.choice([[], [("T2", "n2", "s1", "switch")], [("N3", "n2", "n4", "switch")]])
    grid: Json = grid_of(*rows) | {"reach": dice.choice([1, 1, 2])}
    for switch in grid["switches"]:
        if switch["kind"] == "switch":
            switch["operate_ms"] = dice.choice([150, 400, 1000])
    return grid


class Disk:
    """One program's disk, through the known issues' disk.c."""

    def __init__(self, library: Path, under: Path, state: Path) -> None:
        self.settings = {"LD_PRELOAD": str(library), "DISK_UNDER": str(under), "DISK_STATE": str(state)}
        self.state = state

    def spawn(self, start: Callable[[], subprocess.Popen[bytes]]) -> subprocess.Popen[bytes]:
        os.environ.update(self.settings)
        try:
            return start()
        finally:
            for name in self.settings:
                del os.environ[name]

    def set(self, sync_ms: int = 0, writes: int = 0) -> None:
        self.state.with_suffix(".new").write_text(f"{sync_ms} 0 {writes} 0 0")
        self.state.with_suffix(".new").replace(self.state)


class Radios:
    """Each controller is provisioned with an address here, and listens on another."""

    def __init__(self, dice: Random) -> None:
        self.dice, self.loop, self.cuts = dice, asyncio.get_running_loop(), Counter[tuple[str, str]]()
        self.fronts, self.backs = dict[str, socket.socket](), dict[str, Address]()
        self.names, self.clients = dict[Address, str](), dict[Address, socket.socket]()
        self.loss = dice.choice([0, 0.03])

    def bind(self, address: Address) -> socket.socket:
        port = socket.socket(type=socket.SOCK_DGRAM)
        port.setblocking(False)
        port.bind(address)
        return port

    def add(self, switch: str, front: Address, back: Address) -> None:
        self.fronts[switch], self.backs[switch], self.names[back] = self.bind(front), back, switch
        self.loop.add_reader(self.fronts[switch], self.inward, switch)

    def send(self, port: socket.socket, data: bytes, to: Address) -> None:
        with contextlib.suppress(OSError):
            port.sendto(data, to)

    def inward(self, switch: str) -> None:
        data, origin = self.fronts[switch].recvfrom(65536)
        if sender := self.names.get(origin):
            if not self.cuts[sender, switch] and self.dice.random() >= self.loss:
                delay = self.dice.uniform(0.005, 0.8 if self.dice.random() < self.loss else 0.04)
                self.loop.call_later(delay, self.send, self.fronts[sender], data, self.backs[switch])
            return
        if origin not in self.clients:
            self.clients[origin] = self.bind(("127.0.0.1", 0))
            self.loop.add_reader(self.clients[origin], self.outward, self.clients[origin], origin)
            self.loop.call_later(40, self.forget, origin)
        # Some calls come again much later.
        for delay in [0, self.dice.uniform(0, 9)][: 1 + (self.dice.random() < 0.1)]:
            if delay or not self.cuts["room", switch]:
                self.loop.call_later(delay, self.send, self.clients[origin], data, self.backs[switch])

    def outward(self, port: socket.socket, client: Address) -> None:
        data, origin = port.recvfrom(65536)
        if origin in self.names and not self.cuts[self.names[origin], "room"]:
            self.send(self.fronts[self.names[origin]], data, client)

    def forget(self, origin: Address) -> None:
        self.loop.remove_reader(self.clients[origin])
        self.clients.pop(origin).close()


class RecordedPlant(Plant):
    keep: Callable[..., None] | None = None
    on_note: Callable[[str], None]
    last: Json | None = None
    cause: tuple[str | None, str | None] = (None, None)

    def note(self, name: str, what: str) -> None:
        self.cause = (name, what)
        if self.keep:
            self.keep("plant", at=name, what=what)
            self.on_note(name)

    def settle(self) -> None:
        super().settle()
        state = {
            "closed": sorted(it.id for it in self.relays.values() if it.closed),
            "faults": sorted(self.faults),
            "sources": sorted(self.sources),
        }
        if self.keep and state != self.last:
            self.last = state
            self.keep("state", by=self.cause[0], what=self.cause[1], **state)


class Poles(Site):
    make_plant = RecordedPlant
    plant: RecordedPlant
    # The clients of every episode.
    always: tuple[str, ...] = ("asker", "asker", "archivist")

    def __init__(self, folder: Path, seed: int, first_port: int) -> None:
        super().__init__(folder)
        self.seed, self.dice, self.ports = seed, Random(seed), itertools.count(first_port)
        self.grid, self.record = make_grid(self.dice), (folder / "record.jsonl").open("w", buffering=1)
        self.ends = {it["id"]: it["ends"] for it in self.grid["switches"]}
        self.sections = [it["id"] for it in self.grid["sections"]]
        self.protocols = {it: self.dice.choice(["modbus", "dnp3", "dnp3"]) for it in self.ends}
        self.radios, self.busy, self.owned = Radios(Random(seed)), set[str](), set[object]()
        self.began, self.tasks, self.until_s = time.monotonic(), list[asyncio.Task[None]](), 0.0
        self.given: list[tuple[str, str, str | None, str, Sequence[str]]] = []
        self.hung = set[tuple[str, str]]()

    def now(self) -> float:
        return round(time.monotonic() - self.began, 4)

    def keep(self, ev: str, **fields: object) -> None:
        self.record.write(json.dumps({"t": self.now(), "ev": ev, **fields}) + "\n")

    def address(self) -> Address:
        return self.host, next(self.ports)

    def round(self, *nodes: str) -> list[str]:
        return [it for it, ends in self.ends.items() if set(ends) & set(nodes)]

    async def must(self, *words: object) -> None:
        if words[0] == "provision":
            for row in (self.folder / "addresses.csv").read_text().split()[1:]:
                self.radios.add(row.split(",")[0], (self.host, int(row.split(":")[1])), self.address())
        await super().must(*words)

    async def all_ready(self) -> None:
        for switch, node in self.nodes.items():
            if "--listen" not in node.words:
                node.words += ["--listen", "{}:{}".format(*self.radios.backs[switch])]
        await super().all_ready()

    async def call(
        self, verb: str, at: str = "", holder: str | None = None, id: str | None = None, more: Sequence[str] = ()
    ) -> Json:
        words = [*verb.split(), *[at] * bool(at), *more, "--json", *["--id", id] * bool(id)]
        words += [] if not holder else ["--unknown-holders"] if holder == "?" else ["--holder", holder]
        sent = self.now()
        status, text = await self.run("ask", "fleet", *words)
        reply = json.loads(text) if text.startswith("{") else None
        error = None if reply else " ".join(text.split())
        self.keep("call", sent=sent, verb=verb, at=at, holder=holder, id=id, status=status, reply=reply, error=error)
        return reply or {}

    async def give(self, verb: str, at: str, holder: str | None = None, more: Sequence[str] = ()) -> bool | None:
        id = f"{int(time.time() * 1000)}{self.dice.getrandbits(50):020}"
        if self.now() < self.until_s and self.dice.random() < self.aim:
            self.strike_near(at)
            await sleep(self.dice.choice([0, 0, 0.15]))
        reply = await self.call(verb, at, holder, id, more)
        if verb != "repaired":
            self.given.append((verb, at, holder, id, more))
        return reply.get("done")

    # Mishaps.

    def strike_near(self, at: str) -> None:
        near = [at, at, *self.round(*self.ends[at])] if at in self.ends else self.round(at)
        after = self.dice.uniform(0, self.dice.choice([0.1, 0.6, 2]))
        self.tasks.append(asyncio.create_task(self.befall(self.dice.choice(near), after)))

    def strike_at_move(self, name: str) -> None:
        """Aims a brief mishap at the moment of a command, a trip or a reclose."""
        if name in self.ends and self.now() < self.until_s and self.dice.random() < self.aim_at_moves:
            victim = self.dice.choice([name, *self.round(*self.ends[name])])
            after, for_s = self.dice.uniform(0, self.dice.choice([0.02, 0.3])), self.dice.choice([0.05, 0.3, 1.5])
            self.tasks.append(asyncio.create_task(self.befall(victim, after, None, for_s)))

    async def befall(self, switch: str, after: float = 0, what: str | None = None, for_s: float | None = None) -> None:
        await sleep(after)
        what, for_s = what or self.dice.choice(self.mishaps), for_s or self.dice.choice([0.05, 0.3, 1, 2.5, 5])
        if what == "blackout":
            group = self.dice.choice([list(self.ends), self.round(*self.ends[switch])])
            await gather(*(self.befall(it, 0, "power", for_s + self.dice.random()) for it in group))
            return
        if switch in self.busy or (what in STORES and (self.has_lost_store or self.relays[switch].moving)):
            return
        self.has_lost_store |= what in STORES
        self.busy.add(switch)
        self.keep("mishap", at=switch, what=what)
        node, driver = self.nodes[switch], self.drivers[switch]
        others = [it for it in self.ends if it != switch] + ["room"] * (self.dice.random() < 0.4)
        if what in ("cut", "deaf", "mute", "link"):
            if what == "link":
                others = [self.dice.choice([it for it in self.round(*self.ends[switch]) if it != switch])]
            links = [(it, switch) for it in others if what != "mute"]
            links += [(switch, it) for it in others if what != "deaf"]
            self.radios.cuts.update(links)
            await sleep(for_s)
            self.radios.cuts.subtract(links)
        elif what in ("wire", "relay_restart"):
            self.relays[switch].cut = True
            if what == "relay_restart":
                self.relays[switch].log.add("start")
            # docs/what-holds.md assumes that a relay's restart takes over 2 s.
            await sleep(for_s + 2.2 * (what == "relay_restart"))
            self.relays[switch].cut = False
        elif what == "local":
            self.relays[switch].set_local(True)
            await sleep(for_s)
            self.relays[switch].set_local(False)
        elif what == "refuses":
            self.relays[switch].refuses = True
            await sleep(for_s + 1)
            self.relays[switch].refuses = False
        elif what == "sluggish":
            usual_ms, self.relays[switch].operate_ms = self.relays[switch].operate_ms, self.dice.choice([1500, 4000])
            await sleep(for_s + 1)
            self.relays[switch].operate_ms = usual_ms
        elif what in AILING:
            await self.ail(switch, what, for_s)
        elif what.startswith("pause"):
            victims = {"pause": [node], "pause_driver": [driver], "pause_both": [node, driver]}[what]
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for it in victims:
                    it.signal(number)
                await sleep(for_s * (number == signal.SIGSTOP))
        else:
            victims = (
                [node]
                if what in ("kill", "corrupt_disk", *DISKS)
                else [driver]
                if what == "kill_driver"
                else [node, driver]
            )
            for it in victims:
                it.stop()
            await self.until(lambda: all(it.process.poll() is not None for it in victims), 5)
            await self.damage(switch, what)
            await sleep(for_s)
            for it in victims:
                it.start()
        self.keep("mended", at=switch, what=what)
        await sleep(self.dice.choice([0.1, 0.7, 1.5]))
        self.busy.remove(switch)

    async def ail(self, switch: str, what: str, for_s: float) -> None:
        disk, store = self.node_disks[switch], self.driver_disks[switch]
        for it in {"slow_store": [store], "slow_both": [disk, store]}.get(what, [disk]):
            writes = {"full_disk": 1, "failing_disk": 2}.get(what, 0)
            it.set(0 if writes else self.dice.choice([100, 400, 5000]), writes)
        await sleep(for_s + 1)
        victims = self.dice.choice([[], [self.nodes], [self.nodes, self.drivers]])
        if victims:
            self.keep("mishap", at=switch, what=(end := "kill" if len(victims) == 1 else "power"))
            for it in victims:
                it[switch].signal()
            await sleep(self.dice.choice([0.1, 0.1, 2]))
            self.keep("mended", at=switch, what=end)
        disk.set()
        store.set()

    async def damage(self, switch: str, what: str) -> None:
        home, store = self.files(switch).values()
        image = self.dice.choice(sorted(self.folder.glob(f"images/{switch}/*")))
        if what in (*DISKS, "new_computer", "old_image"):
            shutil.rmtree(home / "disk")
            (home / "disk").mkdir()
        for file in sorted((home / "disk").iterdir()) if what == "corrupt_disk" else ():
            data = bytearray(file.read_bytes())
            used = len(data.rstrip(b"\0"))
            for _ in range(self.dice.choice([0, 1, 20]) if used else 0):
                data[self.dice.randrange(used)] ^= self.dice.randrange(1, 256)
            file.write_bytes(data)
        if what in ("old_disk", "old_image"):
            shutil.copytree(image / "disk", home / "disk", dirs_exist_ok=True)
            self.keep("image", at=switch, name=image.name)
        if what in STORES:
            shutil.rmtree(store)
            if what == "old_image":
                # As docs/relays.md says.
                shutil.copytree(image / "store", store, ignore=shutil.ignore_patterns("events.json"))
            else:
                await self.must(self.kind(switch), "commission", home, "--state", store)
        if what in ("power", *STORES):
            (self.folder / f"{switch}.page").unlink(missing_ok=True)
            self.reset_uptime(switch)

    def reset_uptime(self, switch: str) -> None:
        """After a real loss of power the computer's clocks begin again. A time namespace gives that."""
        offset = str(2 - int(time.monotonic()))
        for service in (self.nodes[switch], self.drivers[switch]) if self.resets_uptime else ():
            first = next(place for place, word in enumerate(service.words) if word.startswith(str(BIN)))
            service.words[:first] = [*OWN_CLOCKS, "--boottime", offset, "--monotonic", offset]

    async def archivist(self) -> None:
        await self.nap(4, 8)
        await self.take_images()

    async def take_images(self) -> None:
        for switch in (it for it in self.ends if it not in self.busy):
            self.busy.add(switch)
            home, store = self.files(switch).values()
            image = self.folder / "images" / switch / f"{self.now():09.3f}"
            for old in sorted(image.parent.glob("*"))[:-3]:
                shutil.rmtree(old)
            with contextlib.suppress(shutil.Error):
                await asyncio.to_thread(shutil.copytree, home / "disk", image / "disk")
            with contextlib.suppress(shutil.Error):
                await asyncio.to_thread(shutil.copytree, store, image / "store")
            self.busy.remove(switch)

    # Clients. One at a time works each protection, so the record shows what must stand.

    async def nap(self, *choices: float) -> None:
        await sleep(max(0, min(self.dice.choice(choices) * self.dice.uniform(0.6, 1.4), self.until_s - self.now())))

    async def own(self, name: object, work: Coroutine[Any, Any, object]) -> None:
        if name in self.owned:
            work.close()
        else:
            self.owned.add(name)
            await work
            self.owned.remove(name)

    async def switcher(self) -> None:
        await self.nap(0.2, 1, 4)
        switch = self.dice.choice([self.hot, *self.ends, self.hot, self.hot])
        verbs = ["open", "open", "close"] if self.relays[switch].closed else ["open", "close", "close", "release"]
        await self.own(switch, self.give(self.dice.choice(verbs), switch))

    async def crew(self) -> None:
        await self.nap(0.2, 1, 4)
        sections = [it for it in self.ends[self.hot] if it in self.sections]
        tag = self.dice.choice(self.dice.choice([sections, self.sections])), self.dice.choice("ab")
        if self.hung and self.dice.random() < 0.5:
            tag = self.dice.choice(sorted(self.hung))
        verb = "untag" if tag in self.hung else "tag"
        self.hung ^= {tag}
        more = ["--at", self.dice.choice(self.round(tag[0]))] * (verb == "tag" and self.dice.random() < 0.5)
        await self.own(tag, self.give(verb, *tag, more))

    async def dispatcher(self) -> None:
        await self.nap(1, 3, 6)
        breaker = self.dice.choice(["BN", "BS"])
        verb = self.dice.choice([*["automation on"] * 3, "automation off", "automation advise", "normalize", "approve"])
        if verb.startswith("automation") and self.dice.random() < 0.4:
            await self.own("modes", self.call(verb, "--all"))
        else:
            await self.own("modes", self.give(verb, breaker))

    async def normalizer(self) -> None:
        await self.nap(1, 3)
        await self.give("normalize", self.dice.choice(["BN", "BS"]))

    async def weather(self) -> None:
        await self.nap(1, 3, 6)
        section = self.dice.choice(self.sections)
        if self.now() >= self.until_s:
            return
        if self.plant.faults and self.dice.random() < 0.6:
            section = self.dice.choice(sorted(self.plant.faults))
            self.repair(section)
            await self.give("repaired", section)
        elif self.is_live(section) and not self.plant.faults - self.plant.temporary - self.drawn():
            if self.dice.random() < 2 * self.aim:
                self.strike_near(section)
            await sleep(self.dice.choice([0, 0.2]))
            self.plant.fault(section, self.dice.random() < 0.25)

    def drawn(self) -> set[str]:
        return {it for it in self.plant.faults if not self.is_live(it)}

    def repair(self, section: str) -> None:
        self.plant.note(section, "is repaired")
        self.plant.faults.discard(section)
        self.plant.settle()

    async def person(self) -> None:
        await self.nap(3, 6, 12)
        relay = self.relays[self.dice.choice([self.hot, *self.ends])]
        if self.now() >= self.until_s or relay.moving or relay.handle_down:
            return
        self.strike_near(relay.id)
        await sleep(self.dice.choice([0, 0.3]))
        if relay.moving:
            return
        if self.dice.random() < 0.5 and relay.closed:
            relay.open_at_panel()
        else:
            relay.pull_handle()
            await self.nap(0.5, 2, 5)
            relay.raise_handle()

    async def supply(self) -> None:
        await self.nap(4, 8, 16)
        source = self.dice.choice(["North", "South"])
        if self.now() < self.until_s:
            for what, change in (("is off", self.plant.sources.remove), ("is on", self.plant.sources.append)):
                self.plant.note(source, what)
                change(source)
                self.plant.settle()
                await self.nap(0.5, 2, 8)

    async def repeater(self) -> None:
        await self.nap(1, 3)
        if self.given and self.now() < self.until_s:
            await self.call(*self.dice.choice(self.given[-12:]))

    async def asker(self) -> None:
        verb = self.dice.choice(["switch"] * 4 + ["view", "view", "why", "why", "tags"])
        await self.call(
            verb, "" if verb == "tags" else self.dice.choice(self.sections if verb == "why" else [*self.ends])
        )
        await self.nap(0.3)

    async def gremlin(self) -> None:
        await self.nap(1, 3)
        if self.now() < self.until_s:
            self.strike_near(self.dice.choice([self.hot, *self.ends]))

    async def look(self, name: str) -> None:
        self.keep(name)
        await gather(*(self.call(verb, it) for it in self.ends for verb in ("switch",)))
        await gather(*(self.call("why", it) for it in self.sections), self.call("tags"), self.call("status"))
        await gather(*(self.call("view", it) for it in self.ends))
        await gather(*(self.call("log", it, more=["--last", "60"]) for it in self.ends))
        self.keep("looked")

    def off_normal(self) -> list[str]:
        return [it for it, relay in self.relays.items() if relay.closed == it.startswith("T")]

    async def trust_log(self, switch: str) -> None:
        if (await self.call("switch", switch)).get("unfit_to_close"):
            self.keep("mishap", at=switch, what="kill_driver")
            self.keep("unfit", at=switch)
            await self.halt(switch)
            home, store = self.files(switch).values()
            await self.run(self.kind(switch), "trust-log", home, "--state", store)
            self.boot(switch)
            self.keep("mended", at=switch, what="kill_driver")
            await sleep(3)

    async def put_back(self) -> bool:
        """The steps of docs/dispatch.md, and `close` only if they fail."""
        self.keep("putting_back")
        for section in sorted(self.plant.faults):
            self.repair(section)
        self.hung.clear()
        for attempt in range(6):
            conditions = (await self.call("status")).get("conditions", [])
            # Only the switch's next move ends this one.
            conditions = [it for it in conditions if not it["detail"].startswith("The last move failed")]
            if attempt == 5 or not (conditions or self.off_normal()):
                break
            for switch in self.ends if any("not fit" in it["detail"] for it in conditions) else []:
                await self.trust_log(switch)
            for relay in (self.relays[it["id"]] for it in conditions if it["kind"] == "switch_stuck"):
                relay.pull_handle()
                await sleep(0.5)
                relay.raise_handle()
            tags = {(tag["section"], tag["holder"] or "?") for it in conditions for tag in it.get("tags", [])}
            await gather(
                *(self.give("untag", *it) for it in tags), *(self.give("automation on", it) for it in ("BN", "BS"))
            )
            await gather(*(self.give("repaired", it["id"]) for it in conditions if it["kind"] == "dark"))
            await gather(*(self.give("release", it["id"]) for it in conditions if it["kind"] == "held"))
            if not await self.until(lambda: all(map(self.is_live, self.sections)), 6):
                self.keep("still_dark", attempt=attempt)
                await gather(*(self.call("why", it) for it in self.sections if not self.is_live(it)))
            for breaker in ("BN", "BS"):
                if self.off_normal():
                    await self.give("normalize", breaker)
            for switch in self.off_normal() if attempt else []:
                await self.give("open" if switch.startswith("T") else "close", switch)
            await sleep(0.5)
        self.keep("put_back", left=conditions, off_normal=self.off_normal())
        return not conditions

    async def episode(self) -> None:
        style = self.dice.choice(sorted(STYLES))
        self.mishaps, self.has_lost_store, self.aim = STYLES[style], False, self.dice.choice([0.2, 0.5, 0.8])
        self.hot, self.until_s = self.dice.choice([*self.ends]), self.now() + TROUBLE_S
        kinds = self.dice.sample(["switcher", "switcher", "crew", "crew", "dispatcher", "weather", "weather"], 3)
        self.aim_at_moves = self.dice.choice([0, 0.3, 0.7])
        if self.aim_at_moves:
            kinds, self.aim = ["weather", "weather", self.dice.choice(["switcher", "normalizer"])], 0.1
        elif self.dice.random() < 0.8:
            kinds = [*self.dice.choice([["crew", "crew"], ["dispatcher"] * 3 + ["weather"]]), "gremlin", "gremlin"]
        kinds += self.dice.sample(["person", "supply", "repeater", "gremlin", "gremlin", "weather"], 2)
        self.keep("episode", style=style, kinds=kinds, hot=self.hot)

        async def work(kind: str) -> None:
            while self.now() < self.until_s:
                await getattr(self, kind)()

        await gather(*map(work, [*kinds, *self.always]))
        while self.tasks:
            await self.tasks.pop()
        self.keep("calm")
        await sleep(REST_S)
        await self.look("settled")
        await self.take_images()
        if self.dice.random() < 0.75 and await self.put_back() and self.dice.random() < 0.3:
            await sleep(2.5)
            section = self.dice.choice(self.sections)
            self.keep("probe", at=section)
            self.plant.fault(section)
            await sleep(6.6)
            self.keep("probed", at=section, why=await self.call("why", section))

    async def watch_stalls(self) -> None:
        last = None
        while True:
            armed = [it.id for it in self.relays.values() if it.reclose_ms and not (it.blocked or it.tagged)]
            if armed != last:
                self.keep("armed", reclosers=(last := armed))
            before = self.now()
            await sleep(0.02)
            if self.now() - before > 0.08:
                self.keep("stall", since=before)

    async def play(self, seconds: int) -> None:
        probe = await asyncio.create_subprocess_exec(*OWN_CLOCKS, "true")
        self.resets_uptime = await probe.wait() == 0
        self.build()
        library = self.folder / "disk.so"
        words = ["cc", "-shared", "-fPIC", "-o", library, REPO / "known-issues/harness/disk.c", "-ldl"]
        await asyncio.to_thread(subprocess.run, words, check=True)
        for switch, relay in self.relays.items():
            relay.shows_travel = self.dice.random() < 0.3
            for disks, (name, under) in zip(
                (self.node_disks, self.driver_disks), self.files(switch).items(), strict=True
            ):
                disks[switch] = Disk(library, under, self.folder / f"{switch}.{name}.health")
        await self.up()
        await self.order("untag n4 --unknown-holders")
        self.plant.keep, self.plant.on_note = self.keep, self.strike_at_move
        self.keep("begin", seed=self.seed, protocols=self.protocols, loss=self.radios.loss, reboots=self.resets_uptime)
        self.plant.settle()
        watch = asyncio.create_task(self.watch_stalls())
        await self.take_images()
        while self.now() < seconds:
            await self.episode()
        watch.cancel()
        self.keep("done", exits={it.log.stem: it.exits for it in [*self.nodes.values(), *self.drivers.values()]})


async def main(kind: type[Poles], folder: str, seed: str, seconds: str, first_port: str) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    site = kind(Path(folder).resolve(), int(seed), int(first_port))
    try:
        await site.play(int(seconds))
    finally:
        site.down()
        shutil.rmtree(site.folder / "images", ignore_errors=True)


def run_site(kind: type[Poles]) -> None:
    asyncio.new_event_loop().run_until_complete(main(kind, *sys.argv[2:]))
    # The relays' tasks would fail noisily in an orderly exit.
    os._exit(0)


if __name__ == "__main__":
    run_site(Poles)
