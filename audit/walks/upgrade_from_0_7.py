"""Upgrades a working fleet of 0.7.0 by the changelog's steps, and checks that nothing is lost, added or moved.

Usage: upgrade_from_0_7.py OLD_BINARIES NEW_BINARIES modbus|dnp3 [--go-back] [--ports FIRST]

It takes 0.7.0's point maps from this repository's history. It exits with 1 if any check fails.
"""

import argparse
import asyncio
import itertools
import json
import shutil
import subprocess
import sys
from asyncio import sleep
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness import site as sites
from harness.case import REPO
from harness.grids import grid_of

RELEASE = "fefd4f80"
SETTLE_S = 8
# Each is a group of tied feeders.
GROUPS = {
    "held": [
        ("BH", "Hill", "h1", "breaker", {"reclose_ms": [500]}),
        ("H1", "h1", "h2", "switch"),
        ("H2", "h2", "h3", "switch"),
        ("H3", "h1", "spur", "switch"),
        ("TH", "h3", "i1", "recloser"),
        ("BI", "Isle", "i1", "breaker"),
        ("I1", "i1", "i2", "switch"),
    ],
    "faulted": [
        ("BF", "Ford", "f1", "breaker"),
        ("F1", "f1", "f2", "switch"),
        ("F2", "f2", "f3", "switch"),
        ("TF", "f3", "g1", "recloser"),
        ("BG", "Glen", "g1", "breaker"),
    ],
    "stopped": [
        ("BM", "Moor", "m1", "breaker"),
        ("M1", "m1", "m2", "switch"),
        ("TM", "m2", "k1", "recloser"),
        ("BK", "Kirk", "k1", "breaker"),
    ],
    "bypassed": [
        ("BN", "North", "n1", "breaker", {"reclose_ms": [500]}),
        ("N1", "n1", "n2", "switch"),
        ("N2", "n2", "n3", "switch"),
        ("T", "n3", "s1", "recloser"),
        ("BS", "South", "s1", "breaker"),
    ],
}
BYPASSED = "N2"
PROTECTIONS = [
    "open H1",
    "tag h2 --holder Ada --ref P7",
    "tag h2 --holder Bo --ref P8",
    "tag spur --holder Cy",
    "tag spur",
    "automation off BM",
    "automation advise BK",
]
# What `status` says of the line. The wording and the causes of `not_ready` differ between the releases.
KINDS = {"dark", "faulted", "suspect", "tagged", "tag_unconfirmed", "held", "off_normal", "silent", "not_ready"}


def old_map(protocol):
    words = ["git", "-C", REPO, "show", f"{RELEASE}:examples/recloser.{protocol}.json"]
    return json.loads(subprocess.run(words, check=True, capture_output=True).stdout)


def new_map(protocol):
    """Steps 2 and 3. The rest stays as it was, with its `stamp_ms` of 4."""
    old, example = old_map(protocol), json.loads((REPO / f"examples/recloser.{protocol}.json").read_text())
    old["log"]["events"] = example["log"]["events"] | old["log"]["events"]
    return old | {"points": example["points"] | old["points"]}


class Poles(sites.Site):
    """Each controller has a copy of its folder, as docs/deploy.md says, and each key is handed out as a copy."""

    ports = None

    def address(self):
        return (self.host, next(self.ports)) if self.ports else super().address()

    def check(self, what, is_right, seen=""):
        print(f"{'ok  ' if is_right else 'FAIL'} {what}{'' if is_right else f': {seen}'}", flush=True)
        self.failures += not is_right

    def place(self, switch):
        return [self.folder / "poles" / switch, "--state", self.folder / f"{switch}.state"]

    def start(self, switch, binaries, map_name):
        relay, page = self.relays[switch], ["--switchgear", self.folder / f"{switch}.page"]
        words = [binaries / "larkspur", self.protocol, "run", *self.place(switch), *page, *relay.line_words()]
        words += ["--map", self.folder / map_name, "--serial", relay.serial, "--source-side", self.sides[switch]]
        self.drivers[switch] = sites.Service(self.folder / f"{switch}.driver.log", words)

    def start_controller(self, switch, binaries):
        words = [binaries / "larkspur-node", self.place(switch)[0], "--switchgear", self.folder / f"{switch}.page"]
        self.nodes[switch] = sites.Service(self.folder / f"{switch}.node.log", words)

    async def stop(self, switches):
        for switch in switches:
            await self.halt(switch)
            self.drivers[switch].task.cancel()
            self.nodes[switch].task.cancel()

    async def start_all(self, switches, binaries, map_name):
        for switch in switches:
            self.start(switch, binaries, map_name)
        await sleep(2)
        for switch in switches:
            self.start_controller(switch, binaries)
        sites.BIN = binaries
        for switch in switches:
            await self.answers(f"switch {switch}", "ready", True)

    def hand_out(self, name):
        shutil.copytree(self.folder / "fleet/operators" / name, self.folder / "keys" / name, dirs_exist_ok=True)

    async def obeys(self, name):
        """The order changes nothing, since T is not held."""
        return (await self.run("ask", f"keys/{name}", "release", "T", "--wait-ms", 3000))[0] == 0

    async def push(self):
        return await self.run("provision", "grid.json", "addresses.csv", "--out", "fleet", "--push")

    def write_grid(self):
        (self.folder / "grid.json").write_text(json.dumps(self.grid))

    def in_service(self, rows=None):
        return [it for it in ([row[0] for row in rows] if rows else self.relays) if it != BYPASSED]

    def moves(self):
        return {name: (len(relay.moves), relay.closed, relay.blocked) for name, relay in self.relays.items()}

    async def picture(self):
        found = {(it["kind"], it["id"]) for it in (await self.ask("status"))["conditions"] if it["kind"] in KINDS}
        found |= {
            ("tag", it["section"], it["whose"], it["holder"], it["reference"], it["confirmed"])
            for it in (await self.ask("tags"))["tags"]
        }
        for switch in self.in_service():
            own = await self.ask(f"switch {switch}")
            found |= {(name, switch) for name in ("held", "handle_down", "automation_off", "advise_only") if own[name]}
        return found

    async def history(self):
        events = (await self.ask("events"))["events"]
        rows = [(it["switch"], it["event"], it["at"], it["order"], it["ordered_by"]) for it in events]
        for switch in self.in_service():
            logged = (await self.ask(f"log {switch}"))["operations"]
            rows += [(switch, it["version"], it["position"], it["why"], it["ordered_by"]) for it in logged]
        return Counter(rows)

    async def compare(self, when, picture, moves):
        now = await self.picture()
        self.check(f"{when}, all stands as it did", now == picture, f"lost {picture - now}, gained {now - picture}")
        moved = {name: (moves[name], it) for name, it in self.moves().items() if it != moves[name]}
        self.check(f"{when}, no switch has moved, and no block of reclosing has changed", not moved, moved)


async def commission(site, old):
    site.grid = grid_of(*itertools.chain(*GROUPS.values()))
    site.build()
    site.sides = {name: relay.ends[0] for name, relay in site.relays.items()}
    site.write_grid()
    rows = ["{},{}:{}\n".format(switch, *site.address()) for switch in site.relays]
    (site.folder / "addresses.csv").write_text("switch,address\n" + "".join(rows))
    (site.folder / "old.json").write_text(json.dumps(old_map(site.protocol)))
    await site.must("provision", "grid.json", "addresses.csv", "--out", "fleet")
    shutil.copytree(site.folder / "fleet/controllers", site.folder / "poles")
    for switch, relay in site.relays.items():
        await relay.serve(site.address())
        await site.must(site.protocol, "commission", *site.place(switch))
    await site.start_all(site.relays, old, "old.json")
    await sleep(3)
    await lift_first_tags(site)
    for breaker in (name for name, relay in site.relays.items() if relay.kind == "breaker"):
        await site.done(f"automation on {breaker}")


async def lift_first_tags(site):
    for section in {it["section"] for it in (await site.ask("tags"))["tags"]}:
        await site.done(f"untag {section} --unknown-holders")


async def work_with_the_old_release(site):
    for name in ("Ada", "Eve", "Mal"):
        await site.must("keys", "fleet", "issue", name, "--role", "operator")
        site.hand_out(name)
    await site.must("keys", "fleet", "revoke", "Eve")
    for order in ("open N1", "close N1"):
        await site.must("ask", "keys/Ada", *order.split())
    await site.stop([BYPASSED])
    await sleep(5)
    await site.done(f"bypass {BYPASSED} --yes")
    next(it for it in site.grid["switches"] if it["id"] == BYPASSED)["manual"] = True
    site.sides["T"] = "n2"
    for name in ("Ada", "Mal"):
        site.hand_out(name)
    for order in PROTECTIONS:
        await site.done(order)
    site.relays["I1"].pull_handle()
    site.plant.fault("f2")
    site.plant.fault("m1")
    await site.need(lambda: site.relays["TF"].closed and site.is_live("f1"), "the old release heals f2")
    await sleep(SETTLE_S)


async def upgrade(site, old, new):
    picture, history, moves = await site.picture(), await site.history(), site.moves()
    outages = (await site.ask("report"))["outages"]
    print("Before:", sorted(picture, key=str))
    (site.folder / "new.json").write_text(json.dumps(new_map(site.protocol)))
    for name in ("fleet", "poles"):
        shutil.copytree(site.folder / name, site.folder / f"{name}.copy")
    shutil.copy(site.folder / "grid.json", site.folder / "grid.copy.json")
    for switch in (it for it in site.grid["switches"] if it["kind"] != "switch"):
        switch.setdefault("reclose_ms", [])
    site.write_grid()

    for number, rows in enumerate(GROUPS.values()):
        await site.stop(site.in_service(rows))
        await site.start_all(site.in_service(rows), new, "new.json")
        if number == 1:
            for sites.BIN in (old, new):
                await site.run("keys", "fleet", "revoke", "Mal")
    await sleep(SETTLE_S)
    await site.compare("after step 5", picture, moves)
    site.check("after step 5, no revoked key is obeyed", not (await site.obeys("Eve") or await site.obeys("Mal")))

    status, text = await site.push()
    print(text)
    site.check("step 6 leaves nobody behind", status == 0, text)
    await sleep(SETTLE_S)
    await site.compare("after step 6", picture, moves)
    behind = [it for it in (await site.ask("status"))["conditions"] if it["kind"] == "behind"]
    site.check("`status` calls nobody behind", not behind, behind)

    site.hand_out("Ada")
    obeyed = [name for name in ("Ada", "Eve", "Mal") if await site.obeys(name)]
    site.check("of the three keys, only Ada's is obeyed", obeyed == ["Ada"], obeyed)
    lost = history - await site.history()
    site.check(f"all {history.total()} events and logged moves are kept", not lost, lost)
    began = lambda rows: {it["began"]["at"] for it in rows}
    report = await site.ask("report")
    site.check(f"`report` has all {len(outages)} outages", began(outages) <= began(report["outages"]), report)

    await site.stop(site.in_service())
    await site.start_all(site.in_service(), new, "new.json")
    await sleep(SETTLE_S)
    await site.compare("after a loss of power to every pole", picture, moves)


async def work_with_the_new_release(site, new):
    site.plant.fault("n1")
    site.check("a new fault is healed through the bypass", await site.until(lambda: site.relays["T"].closed, 7))
    for section in ("n1", "f2"):
        site.plant.faults.discard(section)
        await site.done(f"repaired {section}")
    await sleep(4)
    for breaker, tie in (("BN", "T"), ("BF", "TF")):
        answer = await site.ask(f"normalize {breaker}", 35000)
        site.check(f"`normalize {breaker}` opens {tie}", answer.get("done") and not site.relays[tie].closed, answer)

    await site.done("untag h2 --holder Ada")
    is_done, detail = await site.order("release H1")
    site.check("Bo's tag still stops a release", not is_done and not site.is_live("h2"), detail)
    await site.done("untag h2 --holder Bo")
    await sleep(SETTLE_S)
    site.check("the old hold keeps its line dark", not site.is_live("h2") and not site.is_live("h3"))
    is_done, detail = await site.order("release H1")
    site.check("a release then feeds that line", is_done and site.is_live("h3"), detail)

    await site.done("automation on --all")
    await sleep(SETTLE_S)
    site.check("`automation on --all` ends neither old mode", not site.is_live("m2"))
    for breaker in ("BM", "BK"):
        await site.done(f"automation on {breaker}")
    site.check("the old fault is healed once both are on", await site.until(lambda: site.is_live("m2"), 7))

    site.start(BYPASSED, new, "new.json")
    await sleep(2)
    site.start_controller(BYPASSED, new)
    await sleep(3)
    status, text = await site.run("ask", "fleet", "unbypass", BYPASSED)
    site.check("the bypassed controller is put back", status == 0, text)
    await site.answers(f"switch {BYPASSED}", "ready", True)


async def go_back(site, old):
    """The way back of 0.7.0's changelog. It begins with whatever the upgrade has left standing."""
    picture, moves = await site.picture(), site.moves()
    await site.stop(site.in_service())
    for name in ("fleet", "poles"):
        shutil.rmtree(site.folder / name)
        shutil.copytree(site.folder / f"{name}.copy", site.folder / name)
    sites.BIN = old
    for switch in site.in_service():
        shutil.rmtree(site.folder / f"{switch}.state")
        await site.must(site.protocol, "commission", *site.place(switch))
    await site.start_all(site.in_service(), old, "old.json")
    await sleep(SETTLE_S)
    status, text = await site.push()
    site.check("0.7.0 pushes today's grid", status == 0, text)
    await site.run("keys", "fleet", "revoke", "Mal")
    obeyed = [name for name in ("Ada", "Eve", "Mal") if await site.obeys(name)]
    print("Obeyed:", obeyed)
    site.check("no revoked key is obeyed", not {"Eve", "Mal"} & set(obeyed), obeyed)
    now = await site.picture()
    print("Lost on the way back:", picture - now, "\nGained:", now - picture)
    moved = {name: (moves[name], it) for name, it in site.moves().items() if it[:2] != moves[name][:2]}
    site.check("going back moves no switch", not moved, moved)


async def play(given):
    with sites.new_site(Poles) as site:
        site.protocol, site.failures = given.protocol, 0
        site.ports = given.ports and itertools.count(given.ports)
        await commission(site, given.old)
        await work_with_the_old_release(site)
        await upgrade(site, given.old, given.new)
        await (go_back(site, given.old) if given.go_back else work_with_the_new_release(site, given.new))
        site.check("no move was unsafe", not site.plant.hazards, site.plant.hazards)
        return site.failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new"):
        parser.add_argument(name, type=lambda it: Path(it).resolve(), help="a folder of binaries")
    parser.add_argument("protocol", choices=["modbus", "dnp3"])
    parser.add_argument("--go-back", action="store_true", help="go back to 0.7.0 after the upgrade")
    parser.add_argument("--ports", type=int, help="the first of 42 ports on loopback [default: any that are free]")
    return int(asyncio.run(play(parser.parse_args())) > 0)


if __name__ == "__main__":
    sys.exit(main())
