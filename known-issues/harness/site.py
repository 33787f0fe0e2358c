"""Real controllers and drivers on the bench relays, each restarted as its unit would be.

A case is `async def case(site, control)`, and returns whether it saw the bug, and a sentence.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from asyncio import sleep
from pathlib import Path

import dnp3_relay
import modbus_relay
from circuit import EXAMPLES

from .case import BIN, CONTROL, Harness, judge
from .grids import feeders, for_bench
from .ports import free_port
from .relays import Dnp3, Modbus, Plant, PlantWithSensors, now


class Service:
    def __init__(self, log, words, disk=None):
        self.log, self.words, self.disk = log, [str(word) for word in words], disk
        self.wanted, self.restart_s, self.starts, self.process, self.exits = True, 0.5, 0, None, []
        self.task = asyncio.create_task(self.keep_up())

    def spawn(self):
        with self.log.open("a") as log:
            return subprocess.Popen(self.words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    async def keep_up(self):
        while True:
            if self.wanted:
                self.process = self.disk.spawn(self.spawn) if self.disk else self.spawn()
                self.starts += 1
                while self.process.poll() is None:
                    await sleep(0.01)
                self.exits.append(self.process.returncode)
            await sleep(self.restart_s if self.wanted else 0.005)

    def signal(self, number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(number)

    def stop(self):
        self.wanted = False
        self.signal()

    def start(self):
        self.wanted = True


class Site:
    make_plant = Plant

    def __init__(self, folder):
        self.folder, self.grid, self.protocol, self.protocols = folder, feeders(), "modbus", {}
        self.drivers, self.nodes, self.maps, self.options, self.driver_disks, self.node_disks = {}, {}, {}, {}, {}, {}
        self.host = "127.0.0.1"

    def address(self):
        return self.host, free_port()

    def kind(self, switch):
        return self.protocols.get(switch, self.protocol)

    def build(self):
        """Makes the relays and their maps, which a case may then change."""
        self.plant = self.make_plant(
            self.grid, lambda *it: {"modbus": Modbus, "dnp3": Dnp3}[self.kind(it[1]["id"])](*it)
        )
        self.relays = self.plant.relays
        self.maps = {it: json.loads((EXAMPLES / f"recloser.{self.kind(it)}.json").read_text()) for it in self.relays}

    def poll_only(self, *switches):
        for switch in switches or self.relays:
            del self.maps[switch]["log"]
            self.maps[switch]["accept"] = ["no_log"]

    async def run(self, *words):
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            BIN / "larkspur", *map(str, words), cwd=self.folder, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe
        )
        try:
            out, error = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        return process.returncode, (out or error).decode()

    async def must(self, *words):
        status, text = await self.run(*words)
        if status:
            raise Harness(f"{words[:2]} failed: {text}")

    async def up(self, automation=True):
        if not self.maps:
            self.build()
        folder = self.folder
        rows = ["{},{}:{}\n".format(switch, *self.address()) for switch in self.relays]
        (folder / "addresses.csv").write_text("switch,address\n" + "".join(rows))
        (folder / "grid.json").write_text(json.dumps(for_bench(self.grid)))
        await self.must("provision", "grid.json", "addresses.csv", "--out", "fleet")
        for switch, relay in self.relays.items():
            await relay.serve(self.address())
            place = [folder / "fleet/controllers" / switch, "--state", folder / f"{switch}.state"]
            await self.must(self.kind(switch), "commission", *place)
            (folder / f"{switch}.map.json").write_text(json.dumps(self.maps[switch]))
            words = [BIN / "larkspur", self.kind(switch), "run", *place, "--switchgear", folder / f"{switch}.page"]
            words += ["--map", folder / f"{switch}.map.json", *relay.line_words(), *self.options.get(switch, [])]
            words += ["--serial", relay.serial, "--source-side", relay.ends[0]]
            self.drivers[switch] = Service(folder / f"{switch}.driver.log", words, self.driver_disks.get(switch))
        await self.need(
            lambda: all((folder / f"{it}.page").exists() for it in self.relays), "each driver opens its port", 20
        )
        for switch in self.relays:
            words = [
                BIN / "larkspur-node",
                folder / "fleet/controllers" / switch,
                "--switchgear",
                folder / f"{switch}.page",
            ]
            self.nodes[switch] = Service(folder / f"{switch}.node.log", words, self.node_disks.get(switch))
        await self.all_ready()
        for switch in self.relays:
            await self.answers(f"switch {switch}", "advise_only", True)
        for switch, relay in self.relays.items():
            if automation and relay.kind == "breaker":
                await self.done(f"automation on {switch}")
        await self.lift_first_tags()
        reclosers = [relay for relay in self.relays.values() if relay.reclose_ms]
        await self.need(lambda: not any(relay.blocked for relay in reclosers), "reclosing is allowed")

    async def lift_first_tags(self):
        """Here they are left to the case."""

    async def ask(self, question, wait_ms=10000):
        _, text = await self.run("ask", "fleet", *question.split(), "--json", "--wait-ms", wait_ms)
        return json.loads(text) if text.startswith("{") else {}

    async def say(self, question):
        return " ".join((await self.run("ask", "fleet", *question.split()))[1].split())

    async def order(self, order):
        """Returns whether it was done, and what was said."""
        answer = await self.ask(order)
        detail = " ".join(part.get("detail") or "" for part in answer.get("orders", [])).strip()
        return bool(answer.get("done")), detail

    async def done(self, order):
        for _ in range(3):
            is_done, detail = await self.order(order)
            if is_done:
                return
            await sleep(0.5)
        raise Harness(f"`{order}` was not done: {detail}")

    async def answers(self, question, field, value, seconds=20):
        end = now() + seconds
        while (await self.ask(question, 1000)).get(field) != value:
            if now() > end:
                raise Harness(f"`{question}` never had {field} = {value}")
            await sleep(0.1)

    async def all_ready(self):
        for switch in self.relays:
            await self.answers(f"switch {switch}", "ready", True)

    async def until(self, condition, seconds):
        end = now() + seconds
        while not condition() and now() < end:
            await sleep(0.005)
        return bool(condition())

    async def need(self, condition, what, seconds=12):
        if not await self.until(condition, seconds):
            raise Harness(f"never: {what}")

    async def halt(self, switch):
        """Stops that switch's whole computer."""
        for service in (self.nodes[switch], self.drivers[switch]):
            service.stop()
        await self.need(
            lambda: all(it[switch].process.poll() is not None for it in (self.nodes, self.drivers)), "it stops"
        )

    def boot(self, switch):
        for service in (self.drivers[switch], self.nodes[switch]):
            service.restart_s = 0.1
            service.start()

    def files(self, switch):
        return {"disk": self.folder / "fleet/controllers" / switch, "store": self.folder / f"{switch}.state"}

    def take_image(self, switch):
        for name, path in self.files(switch).items():
            shutil.copytree(path, self.folder / f"image.{switch}.{name}")

    def restore_image(self, switch):
        for name, path in self.files(switch).items():
            shutil.rmtree(path)
            shutil.copytree(self.folder / f"image.{switch}.{name}", path)

    def is_live(self, section):
        return section in self.plant.paths

    def printed(self):
        services = [*self.drivers.values(), *self.nodes.values()]
        logs = [it.log for it in services if it.log.exists()]
        return "\n".join(
            f"  {log.stem}: {line}"
            for log in logs
            for line in dict.fromkeys(log.read_text().splitlines())
            if line.strip()
        )

    def down(self):
        services = [*self.drivers.values(), *self.nodes.values()]
        for service in services:
            service.task.cancel()
            service.stop()
        for service in services:
            if service.process:
                service.process.wait()


class SiteWithSensors(Site):
    """Its sensors can fail, and its feeders can end in a section with one controller."""

    make_plant = PlantWithSensors

    async def lift_first_tags(self):
        # A new store tags a section that no neighbour vouches for.
        for section in self.grid["sections"]:
            if sum(section["id"] in it["ends"] for it in self.grid["switches"]) == 1:
                await self.order(f"untag {section['id']} --unknown-holders")


def add_groups(site, *switches):
    for switch in switches or site.relays:
        site.maps[switch]["groups"] = {"towards_load": 1, "towards_source": 2}
        site.maps[switch]["points"] |= (dnp3_relay if site.kind(switch) == "dnp3" else modbus_relay).GROUP_POINTS


@contextlib.contextmanager
def new_site(kind=Site):
    site = kind(Path(tempfile.mkdtemp(prefix="relays-")))
    try:
        yield site
    finally:
        site.down()
        if os.environ.get("VERBOSE"):
            print(site.printed())
        if site.maps and site.plant.story:
            print(site.plant.told())
        shutil.rmtree(site.folder, ignore_errors=True)


def on_site(case, tries=1, kind=Site):
    """Plays the case up to `tries` times, each on a new site, until it shows the bug."""

    async def play():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        began = now()
        for attempt in range(tries):
            with new_site(kind) as site:
                site.attempt = attempt
                is_bug, words = await asyncio.wait_for(case(site, CONTROL), 85 - (now() - began))
            if is_bug or now() - began > 55:
                break
        return is_bug, words

    judge(lambda: asyncio.new_event_loop().run_until_complete(play()))
