"""Follows the changelog's steps from 0.6.0 to the letter, where they fall short.

Usage: upgrade_steps.py OLD_BINARIES NEW_BINARIES CASE [--control]

CASE is shared-source, going-back, dnp3-check, open-rotation or half-done. It exits with 1 if the harm shows.
"""

import shutil
import sys
from asyncio import sleep
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness import site as sites
from harness.grids import feeders, grid_of

OLD, NEW = (Path(it).resolve() for it in sys.argv[1:3])


async def change_to(site, release, switches, meanwhile=lambda: None):
    for switch in switches:
        await site.halt(switch)
    meanwhile()
    sites.BIN = release
    for switch in switches:
        for service in (site.drivers[switch], site.nodes[switch]):
            service.words[0] = str(release / Path(service.words[0]).name)
        site.boot(switch)
    await sleep(8)


async def shared_source(site, control):
    """BX has no tie, so it is a group of its own. Control: its source has no `capacity_kw`."""
    site.grid = grid_of(
        ("BN", "North", "n1", "breaker"),
        ("N1", "n1", "n2", "switch"),
        ("T", "n2", "s1", "recloser"),
        ("BS", "South", "s1", "breaker"),
        ("BX", "South", "x1", "breaker"),
        ("X1", "x1", "x2", "switch"),
    )
    site.grid["sources"][1] |= {} if control else {"capacity_kw": 9000}
    await site.up()
    await change_to(site, NEW, ["BN", "N1", "T", "BS"])
    site.plant.fault("n1")
    site.plant.fault("x2")
    await sleep(10)
    dark = [it for it in ("n2", "x1") if not site.is_live(it)]
    return bool(dark), f"healthy and dark 10 s after a fault in each group: {dark}"


async def going_back(site, control):
    """The files that the changelog names are copied, and put back. Control: the tag is hung before the copy."""
    site.grid = feeders(3)
    await site.up()
    await site.done("open N1")
    if control:
        await site.done("tag n2 --holder Ada")
    names = ("*.state/latches.json", "fleet/controllers/*/disk/guards.*", "fleet/controllers/*/disk/events.*")
    copies = {}

    def copy():
        copies.update({path: path.read_bytes() for name in names for path in site.folder.glob(name)})

    await change_to(site, NEW, site.relays, copy)
    if not control:
        await site.done("tag n2 --holder Ada")
        await site.done("automation on --all")
    await change_to(site, OLD, site.relays, lambda: [path.write_bytes(data) for path, data in copies.items()])
    await site.order("release N1")
    await sleep(5)
    corrupt = [str(it.relative_to(site.folder)) for it in site.folder.rglob("*.corrupt")]
    return site.is_live("n2"), f"n2, with a done tag, is {'live' if site.is_live('n2') else 'dark'}; {corrupt=}"


async def dnp3_check(site, control):
    """Step 1 comes before anything is stopped. Control: the driver is stopped first."""
    site.protocol = "dnp3"
    await site.up()
    if control:
        await site.halt("N1")
    sites.BIN = NEW
    words = site.drivers["N1"].words
    at = words.index("--switchgear")
    status, text = await site.run("dnp3", "check", *words[3:at], *words[at + 2 :])
    return status != 0, f"check exits with {status}: {text.strip().splitlines()[-1]}"


async def open_rotation(site, control):
    """`operator.json` is given out after 0.6.0's `rotate`. Control: 0.6.0 has finished that rotation."""
    await site.up()
    shutil.copytree(site.folder / "fleet", site.folder / "admin")
    await site.must("keys", "admin", "rotate")
    if control:
        await site.must("keys", "admin", "rotate", "--finish")
    shutil.copytree(site.folder / "admin", site.folder / "given", ignore=shutil.ignore_patterns("controllers"))
    await change_to(site, NEW, site.relays)
    await site.must("keys", "admin", "rotate")
    await site.must("keys", "admin", "rotate", "--finish")
    status, _ = await site.run("ask", "given", "open", "N1", "--wait-ms", 3000)
    return status == 0, f"after step 5, an `open` with the copy that was given out exits with {status}"


async def half_done(site, control):
    """A key is revoked while BX's group is on 0.6.0, with both releases' clients. Control: the old one goes first."""
    rows = [("BN", "North", "n1", "breaker"), ("N1", "n1", "n2", "switch")]
    site.grid = grid_of(*rows, ("BX", "South", "x1", "breaker"), ("X1", "x1", "x2", "switch"))
    await site.up()
    shutil.copytree(site.folder / "fleet", site.folder / "admin")
    await site.must("keys", "admin", "issue", "Ada", "--role", "operator")
    shutil.copytree(site.folder / "admin/operators/Ada", site.folder / "Ada")
    await change_to(site, NEW, ["BN", "N1"])
    first, second = (OLD, NEW) if control else (NEW, OLD)
    sites.BIN = first
    await site.run("keys", "admin", "revoke", "Ada")
    sites.BIN = second
    pushed, _ = await site.run("keys", "admin", "push")
    sites.BIN = OLD
    status, _ = await site.run("ask", "Ada", "open", "X1", "--wait-ms", 3000)
    return status == 0, f"the other release's `keys push` exits with {pushed}, and Ada's `open X1` with {status}"


CASES = {it.__name__.replace("_", "-"): it for it in (shared_source, going_back, dnp3_check, open_rotation, half_done)}
sites.on_site(CASES[sys.argv[3]])
