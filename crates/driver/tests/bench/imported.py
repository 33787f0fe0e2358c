"""The main job: an imported model heals on real controllers and drivers, behind relays whose elements are late.

Each section is faulted in turn, healed, repaired and put back to normal. The model must have room for every restoration.
With `--faults`, only those sections are faulted, and a tie must bring back all that `larkspur study` says comes back.
Further options go to `larkspur import`. See docs/developers/bench.md.
"""

import argparse
import asyncio
import csv
import itertools
import json
import random
import sys
import tempfile
import time
from pathlib import Path

from makes import MAKES
from site_under_test import Site


def restorable(site: Site, faulted: str) -> set[str]:
    reached = set(site.circuit.sources)
    for _ in site.relays:
        reached |= {end for it in site.relays.values() if reached & set(it.ends) for end in it.ends} - {faulted}
    return reached


async def studied(site: Site, faults: list[str]) -> dict[str, set[str]]:
    """For each of these faults, the sections that are live in the simulator."""
    status, text = await site.run("study", "grid.json", "--out", "study")
    assert status == 0, text
    with (site.folder / "study/faults.csv").open(encoding="utf-8-sig") as file:
        rows = {row["section"]: row for row in csv.DictReader(file)}
    ties = {it["id"] for it in site.grid["switches"] if it["normal"] == "open"}
    assert all(ties & set(rows[it]["closed"].split(" | ")) for it in faults), "a fault closes no tie"
    return {it: rows.keys() - {it, *rows[it]["dark_sections"].split(" | ")} for it in faults}


async def heal_and_put_back(site: Site, section: str, wanted: set[str], breakers: list[str]) -> None:
    circuit, sections = site.circuit, [it["id"] for it in site.grid["sections"]]
    began = time.monotonic()
    boundary = [relay for relay in site.relays.values() if section in relay.ends]
    circuit.dropped.clear()
    circuit.fault(section)
    await site.until(
        lambda: not any(relay.closed for relay in boundary) and wanted <= set(circuit.paths),
        f"the fault in {section} is isolated, and the rest is live",
    )
    took_s = time.monotonic() - began
    await site.answers(f"why {section}", "state", "faulted")
    accused = [it["id"] for it in (await site.ask("status"))["conditions"] if it["kind"] in ("faulted", "suspect")]
    assert accused == [section], f"wrong verdicts: {accused}"
    assert not circuit.hazards and not circuit.dropped, (circuit.hazards, circuit.dropped)
    print(f"ok      {section}: healed in {took_s:.2f} s, with {site.moves()}", flush=True)

    circuit.faults.clear()
    assert await site.order(f"repaired {section}") == "done"
    # What found no room may have to wait until the load that the ties took has gone home.
    due = set(sections) if wanted == restorable(site, section) else wanted | {section}
    await site.until(lambda: due <= set(circuit.paths), f"{section} is live again")
    for breaker in breakers:
        await site.ask(f"normalize {breaker}", 35_000)
    normal = {it["id"]: it["normal"] == "closed" for it in site.grid["switches"]}
    await site.until(lambda: all(it.closed == normal[it.id] for it in site.relays.values()), "the layout is normal")
    assert not circuit.hazards, circuit.hazards
    # Voltage ends the last fault's records within this.
    await asyncio.sleep(1)
    for relay in site.relays.values():
        relay.moves.clear()


async def play(site: Site, model: Path, lag_s: float, faults: list[str], options: list[str]) -> bool:
    try:
        status, text = await site.run("import", model, "--out", "imported.json", *options)
        assert status == 0, text
        site.grid = json.loads((site.folder / "imported.json").read_text())
        # The bench splits an order at its spaces.
        for switch in site.grid["switches"]:
            switch["id"] = switch["id"].replace(" ", "_")
        await site.install("--accept", "assumed-ratings,unstated-flag-ms")
        everywhere = {it["id"]: restorable(site, it["id"]) for it in site.grid["sections"]}
        wanted = await studied(site, faults) if faults else everywhere
        await site.start_advising()
        breakers = [relay.id for relay in site.relays.values() if relay.kind == "breaker"]
        for breaker in breakers:
            assert await site.order(f"automation on {breaker}") == "done"
        # Elements that are equally late hide nothing, so neighbours differ, and each takes every turn.
        lags_s = [(lag_s, 0.0), (0.0, lag_s), (lag_s, lag_s)]
        for turn, section in enumerate(wanted):
            for relay, lags in zip(site.relays.values(), itertools.islice(itertools.cycle(lags_s), turn, None)):
                relay.voltage_lag_s, relay.current_lag_s = lags
            await heal_and_put_back(site, section, wanted[section], breakers)
        return True
    except (AssertionError, KeyError) as error:
        print(f"FAILED  {error!r}\n{site.account() if site.drivers else ''}", flush=True)
        return False
    finally:
        await site.down()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("protocol", choices=MAKES)
    parser.add_argument("model", type=Path)
    parser.add_argument("--lag-ms", type=float, default=35)
    parser.add_argument("--faults", type=lambda names: names.split(","), default=[])
    given, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        network = f"127.{random.randrange(128, 255)}.{random.randrange(128, 255)}"
        site = Site(given.larkspur.resolve(), Path(folder), network, MAKES[given.protocol])
        return int(not asyncio.run(play(site, given.model.resolve(), given.lag_ms / 1000, given.faults, options)))


if __name__ == "__main__":
    sys.exit(main())
