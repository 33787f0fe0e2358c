"""Upgrades a feeder on bench relays, and prints what stands before and after.

Usage: upgrade.py OLD_BINARIES NEW_BINARIES PROTOCOL STATE WAY MEANWHILE

STATE is tag, hold, handle, fault or relay-tag. WAY is whole, drivers-first, nodes-first, half, kills or check.
MEANWHILE is nothing, handle, tie-handle, panel or fault. Give the new binaries twice for a run to compare with.
A relay's own tag is listed differently by the two releases, so that state always shows a difference.
"""

import random
import sys
from asyncio import sleep
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness import site as sites
from harness.grids import feeders
from harness.relays import panel

NEW, PROTOCOL, STATE, WAY, MEANWHILE = Path(sys.argv[2]).resolve(), *sys.argv[3:7]


def renew(services):
    for service in services:
        service.words[0] = str(NEW / Path(service.words[0]).name)


async def picture(site):
    conditions = (await site.ask("status"))["conditions"]
    tags = [f"{it['section']}:{it['holder'] or it['whose']}" for it in (await site.ask("tags"))["tags"]]
    return " ".join(sorted(f"{it['kind']}:{it['id']}:{it.get('reason') or ''}" for it in conditions) + tags)


async def events(site):
    return [(it["switch"], it["event"]) for it in (await site.ask("events"))["events"]]


async def set_up(site):
    if STATE == "tag":
        await site.done("tag n2 --holder Ada --ref 7")
        await site.done("automation off BS")
    elif STATE == "hold":
        await site.done("open N1")
    elif STATE == "handle":
        site.relays["N1"].pull_handle()
    elif STATE == "fault":
        site.plant.fault("n2")
    elif STATE == "relay-tag":
        panel(site.relays["N1"], tagged=True)
    await sleep(4)


async def meanwhile(site):
    if MEANWHILE.endswith("handle"):
        relay = site.relays["T" if MEANWHILE == "tie-handle" else "N1"]
        relay.pull_handle()
        await sleep(1)
        relay.raise_handle()
    elif MEANWHILE == "panel":
        site.relays["N1"].open_at_panel()
    elif MEANWHILE == "fault":
        site.plant.fault("n1")
    await sleep(2.5)


async def case(site, _):
    site.protocol, site.grid = PROTOCOL, feeders(3)
    await site.up()
    await set_up(site)
    before, logged = await picture(site), await events(site)
    services = [*site.drivers.values(), *site.nodes.values()]
    for switch in site.relays:
        await site.halt(switch)
    await meanwhile(site)
    sites.BIN = NEW
    if WAY == "check":
        for driver in site.drivers.values():
            at = driver.words.index("--switchgear")
            print((await site.run(PROTOCOL, "check", *driver.words[3:at], *driver.words[at + 2 :]))[0])
    first = {
        "drivers-first": site.drivers.values(),
        "nodes-first": site.nodes.values(),
        "half": [it[switch] for it in (site.drivers, site.nodes) for switch in ("BN", "N1")],
        "check": [],
    }
    renew(first.get(WAY, services))
    for switch in site.relays:
        site.boot(switch)
    for _ in range(150 if WAY == "kills" else 0):
        await sleep(0.02)
        random.choice(services).signal()
    if WAY in first:
        await sleep(8)
        for switch in site.relays:
            await site.halt(switch)
        renew(services)
        for switch in site.relays:
            site.boot(switch)
    await site.all_ready()
    await sleep(7)
    after, kept = await picture(site), await events(site)
    lost = {it for it in logged if kept.count(it) < logged.count(it)}
    dark = [it["id"] for it in site.grid["sections"] if not site.is_live(it["id"])]
    seen = "as before" if before == after else f"before: {before} | after: {after}"
    return bool(lost) or (MEANWHILE == "nothing" and before != after), f"{seen} | dark {dark} | lost events {lost}"


sites.on_site(case)
