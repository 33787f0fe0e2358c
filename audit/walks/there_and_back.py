"""Upgrades a fleet by the changelog's steps with random protections standing, and perhaps goes back and up again.

Usage: there_and_back.py OLD_BINARIES NEW_BINARIES SEED

The plant is the judge: nothing feeds held or tagged line, no held switch closes, and no stopped feeder closes.
At the end all is lifted, and the line must come back and heal a new fault. It exits with 1 if anything was wrong.
"""

import json
import random
import shutil
import sys
from asyncio import sleep
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness import site as sites
from harness.grids import grid_of
from harness.relays import now, panel

OLD, NEW = (Path(it).resolve() for it in sys.argv[1:3])
DICE = random.Random(int(sys.argv[3]))
ROWS = [
    ("BN", "North", "n1", "breaker", {"reclose_ms": [500]}),
    ("N1", "n1", "n2", "switch"),
    ("N2", "n2", "n3", "recloser", {"reclose_ms": [400]}),
    ("N3", "n3", "n4", "switch"),
    ("T", "n4", "s1", "recloser"),
    ("BS", "South", "s1", "breaker", {"reclose_ms": [500]}),
]
SWITCHES, SECTIONS = [it[0] for it in ROWS], ["n1", "n2", "n3", "n4", "s1"]


class Walk:
    def __init__(self, site):
        self.site, self.began, self.wrong = site, now(), []
        self.holds, self.tags, self.modes = {}, set(), {"BN": "on", "BS": "on"}
        self.is_strict = False
        note = site.plant.note
        site.plant.note = lambda name, what: (note(name, what), self.log("   plant:", name, what))
        settle = site.plant.settle

        def watched():
            before = self.live()
            closed = dict(self.closed)
            settle()
            self.closed = {id: it.closed for id, it in site.relays.items()}
            self.judge(self.live() - before, [id for id in closed if self.closed[id] and not closed[id]])

        self.closed = {id: it.closed for id, it in site.relays.items()}
        site.plant.settle = watched
        self.ordered = None

    def log(self, *words):
        print(f"{now() - self.began:6.1f}", *words, flush=True)

    def bad(self, words):
        self.log("BAD" if self.is_strict else "old bad", words)
        self.wrong += [words] * self.is_strict

    def live(self):
        return {it for it in SECTIONS if self.site.is_live(it)}

    def judge(self, fed, closed):
        for id in closed:
            is_reclose = self.site.plant.story[-1][1:] == (id, "recloses")
            if id in self.holds and id != self.ordered:
                self.bad(f"held {id} closed")
            if {it for it, _ in self.tags} & (fed | set(self.site.relays[id].ends)):
                self.bad(f"{id} closed into a tag")
            if id != self.ordered and not is_reclose:
                if any(fed & dark for dark in self.holds.values()):
                    self.bad(f"{id} fed held line {fed}")
                feeders = {"T": ["BN", "BS"], "BS": ["BS"]}.get(id, ["BN"])
                if all(self.modes[it] != "on" for it in self.modes) or (
                    id in ("T", "BN", "BS") and any(self.modes[it] != "on" for it in feeders)
                ):
                    self.bad(f"{id} closed under {self.modes}")
            for dark in self.holds.values():
                dark -= fed

    async def run(self, *words):
        status, text = await self.site.run(*words)
        self.log(*words, "->", status, " / ".join(it.strip() for it in text.splitlines())[:900])
        return status

    async def ask(self, words):
        return await self.run("ask", "fleet", *words.split()) == 0

    async def act(self, kinds):
        site, kind = self.site, DICE.choice(kinds)
        id, section, live = DICE.choice(SWITCHES[:5]), DICE.choice(SECTIONS[:4]), self.live()
        relay = site.relays[id]
        if kind == "open" and await self.ask(f"open {id}"):
            self.holds.setdefault(id, live - self.live())
        elif kind in ("handle", "panel") and (relay.closed or kind == "handle"):
            (relay.pull_handle if kind == "handle" else relay.open_at_panel)()
            self.holds.setdefault(id, live - self.live())
            await sleep(1)
            if kind == "handle" and DICE.random() < 0.5:
                relay.raise_handle()
        elif kind == "tag":
            holder = DICE.choice(["Ada", "Bo", ""])
            if await self.ask(f"tag {section} " + (holder and f"--holder {holder} --ref 7")):
                self.tags.add((section, holder))
        elif kind == "untag" and self.tags:
            section, holder = tag = DICE.choice(sorted(self.tags))
            self.tags.remove(tag)
            await self.ask(f"untag {section} " + (holder and f"--holder {holder}"))
        elif kind == "release" and self.holds:
            id = DICE.choice(sorted(self.holds))
            del self.holds[id]
            if site.relays[id].handle_down:
                site.relays[id].raise_handle()
            await sleep(1)
            await self.ask(f"release {id}")
        elif kind == "close":
            self.ordered = id = DICE.choice([it for it in SWITCHES if not site.relays[it].closed])
            hold = self.holds.pop(id, None)
            if not await self.ask(f"close {id}") and hold is not None:
                self.holds[id] = hold
            self.ordered = None
        elif kind == "fault" and section in live and not site.plant.faults:
            site.plant.fault(section)
            await sleep(3)
        elif kind == "repair" and site.plant.faults:
            section = site.plant.faults.pop()
            await self.ask(f"repaired {section}")
        elif kind == "mode":
            breaker, mode = DICE.choice(["BN", "BS"]), DICE.choice(["off", "advise", "on"])
            self.modes[breaker] = "on"
            if await self.ask(f"automation {mode} {breaker}"):
                self.modes[breaker] = mode
        elif kind == "relay":
            panel(relay, tagged=not relay.tagged)
        elif kind == "source":
            sources = site.plant.sources
            sources.remove("North") if "North" in sources else sources.append("North")
            site.plant.note("North", "on" if "North" in sources else "off")
            site.plant.settle()
            await sleep(3)
        else:
            return await self.act(kinds)
        await sleep(2.5)

    async def picture(self):
        conditions = (await self.site.ask("status")).get("conditions", [])
        tags = (await self.site.ask("tags")).get("tags", [])
        seen = {f"{it['kind']}:{it['id']}:{it.get('reason') or ''}" for it in conditions if it["kind"] != "not_ready"}
        seen |= {f"tag:{it['section']}:{it['holder'] or it['whose']}:{it['confirmed']}" for it in tags}
        for id in SWITCHES:
            it = await self.site.ask(f"switch {id}")
            seen |= {f"{id}:{key}={it[key]}" for key in ("advise_only", "automation_off", "held_by") if it.get(key)}
        return seen | {f"live:{it}" for it in self.live()}

    async def record(self):
        events = (await self.site.ask("events")).get("events", [])
        fields = ("switch", "event", "section", "detail", "order", "ordered_by", "verified", "position")
        return {str([it.get(key) for key in fields]) for it in events}

    async def change_to(self, release, meanwhile):
        site, order = self.site, DICE.sample(SWITCHES, len(SWITCHES))
        gap, has_reboot = DICE.choice([0, 0, 0.3, 1.5]), DICE.random() < 0.3
        self.log("CHANGE to", release, order, gap, f"{has_reboot=}")
        for id in order:
            await site.halt(id)
            await sleep(gap / 2)
            if has_reboot:
                (site.folder / f"{id}.page").unlink()
        sites.BIN = release
        await meanwhile()
        await sleep(DICE.choice([0, 3]))
        for services in (site.drivers, site.nodes):
            for id in DICE.sample(SWITCHES, len(SWITCHES)):
                services[id].words[0] = str(release / Path(services[id].words[0]).name)
                services[id].start()
                await sleep(gap * (services is site.nodes))
            await sleep(0.5)
        await site.all_ready()
        await sleep(7)

    async def upgrade(self):
        site, before = self.site, await self.picture()

        async def keep():
            shutil.rmtree(site.folder / "kept", ignore_errors=True)
            shutil.copytree(site.folder / "fleet", site.folder / "kept")
            if DICE.random() < 0.4:
                await self.act(["fault", "handle", "panel", "source", "relay"])
                before.clear()

        self.is_strict, record = True, await self.record()
        blocked = [it for it in site.relays.values() if it.blocked and it.reclose_ms]
        if DICE.random() < 0.4 and not site.plant.faults and self.live():
            site.plant.fault(DICE.choice(sorted(self.live())))
            before.clear()
            await sleep(DICE.uniform(0, 1.6))
        await self.change_to(NEW, keep)
        if before and (freed := [it.id for it in blocked if not it.blocked]):
            self.log("DIFF unblocked", freed)
        if lost := record - await self.record():
            self.log("DIFF record", sorted(lost))
        if DICE.random() < 0.6:
            await self.run("provision", "grid.json", "addresses.csv", "--out", "fleet", "--push")
        if DICE.random() < 0.4:
            await self.run("keys", "fleet", "rotate")
            await self.run("keys", "fleet", "rotate", "--finish")
        await self.compare("upgrade", before)

    async def compare(self, what, before):
        after = await self.picture()
        if before and before != after:
            await sleep(3)
            after = await self.picture()
        if before and before != after:
            self.log(f"DIFF {what}: lost {sorted(before - after)} got {sorted(after - before)}")
            await self.ask("status")

    async def go_back(self):
        site, before, is_over = self.site, await self.picture(), DICE.random() < 0.5

        async def put_back():
            if not is_over:
                shutil.rmtree(site.folder / "fleet")
            shutil.copytree(site.folder / "kept", site.folder / "fleet", dirs_exist_ok=True)
            for id in SWITCHES:
                shutil.rmtree(site.folder / f"{id}.state")
                await site.must(site.kind(id), "commission", f"fleet/controllers/{id}", "--state", f"{id}.state")
                site.drivers[id].words += {"--power-flows-back"} - set(site.drivers[id].words)

        await self.change_to(OLD, put_back)
        for id in list(self.holds):
            await self.ask(f"open {id}")
        for section, holder in self.tags:
            await self.ask(f"tag {section} " + (holder and f"--holder {holder} --ref 7"))
        for breaker, mode in self.modes.items():
            await self.ask(f"automation {mode} {breaker}")
        await sleep(4)
        await self.compare(f"back {is_over=}", before)

    async def lift(self):
        site = self.site
        self.holds, self.tags, self.modes = {}, set(), {"BN": "on", "BS": "on"}
        for relay in site.relays.values():
            relay.handle_down = relay.tagged = False
        site.plant.sources[:] = ["North", "South"]
        site.plant.faults.clear()
        site.plant.settle()
        await sleep(2)
        for _ in range(3):
            for it in (await site.ask("tags"))["tags"]:
                whose = f"--holder {it['holder']}" if it["holder"] else "--unknown-holders" * (it["whose"] == "unknown")
                await self.ask(f"untag {it['section']} {whose}")
            for it in (await site.ask("status"))["conditions"]:
                if verb := {"held": "release", "faulted": "repaired", "suspect": "repaired"}.get(it["kind"]):
                    await self.ask(f"{verb} {it['id']}")
                if "until an operator closes" in it["detail"]:
                    await self.ask("close " + it["detail"].split("until an operator closes ")[1].split(".")[0])
            for breaker in self.modes:
                await site.ask(f"automation on {breaker}")
            if await site.until(lambda: len(self.live()) == len(SECTIONS), 4):
                break
        else:
            await self.ask("status")
            return self.bad("it stays dark")
        await sleep(3)
        if not await self.ask("normalize BN"):
            return await self.ask("status")
        await sleep(3)
        site.plant.fault("n1")
        await sleep(7)
        if self.live() != set(SECTIONS[1:]):
            await self.ask("status")
            self.bad("no healing")


async def case(site):
    site.grid, site.protocol = grid_of(*ROWS), DICE.choice(["modbus", "dnp3"])
    if DICE.random() < 0.4:
        site.grid["sources"][1]["capacity_kw"] = 9000
    await site.up()
    walk = Walk(site)
    walk.log(site.protocol)
    setting = ["open", "handle", "panel", "tag", "tag", "fault", "fault", "mode", "relay", "source", "close"]
    anything = [*setting, *["untag", "release", "repair", "close"] * 3]
    for _ in range(DICE.randint(2, 5)):
        await walk.act(setting)
    hazards = len(site.plant.hazards)
    await walk.upgrade()
    for _ in range(DICE.randint(2, 5)):
        await walk.act(anything)
    if DICE.random() < 0.6:
        await walk.go_back()
        for _ in range(DICE.randint(1, 2)):
            await walk.act(anything)
        if DICE.random() < 0.4:
            await walk.upgrade()
    for hazard in site.plant.hazards[hazards:]:
        walk.bad(hazard)
    await walk.lift()
    return bool(walk.wrong), json.dumps(walk.wrong)


async def play():
    with sites.new_site(sites.SiteWithSensors) as site:
        return await case(site)


sites.judge(lambda: sites.asyncio.new_event_loop().run_until_complete(play()))
