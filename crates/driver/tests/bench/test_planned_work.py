"""Planned switching, through drivers and relays."""

import asyncio
import time

from cases import logged_case
from site_under_test import Site


async def time_outages(site: Site, section: str, outages_s: list[float]) -> None:
    while True:
        await asyncio.sleep(0.005)
        began = time.monotonic()
        if section not in site.circuit.paths:
            while section not in site.circuit.paths:
                await asyncio.sleep(0.005)
            outages_s.append(time.monotonic() - began)


@logged_case
async def a_section_in_mid_feeder_is_taken_out_and_put_back_with_one_order_each(site: Site) -> None:
    """North -BN- n0 -N0- n1 -N1- n2 -T- s1 -BS- South."""
    site.grid["sections"].append({"id": "n0", "load_kw": 100})
    site.grid["switches"][0]["ends"] = ["North", "n0"]
    site.grid["switches"].append({**site.grid["switches"][1], "id": "N0", "ends": ["n0", "n1"]})
    await site.up()
    blinks_s: list[float] = []
    timer = asyncio.create_task(time_outages(site, "n2", blinks_s))
    report = await site.ask("isolate n1 --holder Ana")
    assert report["done"], report
    assert set(site.circuit.paths) == {"North", "South", "n0", "n2", "s1"}
    assert await site.order("close N0") == "refused"
    report = await site.ask("return n1 --holder Ana")
    assert report["done"], report
    timer.cancel()
    assert site.moves() == {"N1": ["open", "close"], "T": ["close", "open"], "N0": ["open", "close"]}, site.moves()
    assert site.circuit.dropped == ["N1 darkened n2", "N0 darkened n1", "T darkened n2"], site.circuit.dropped
    assert len(blinks_s) == 2
    print(f"        n2 blinked for {blinks_s[0]:.2f} s and {blinks_s[1]:.2f} s")


@logged_case
async def a_transfer_that_does_not_fit_darkens_nobody(site: Site) -> None:
    site.grid["switches"][3]["rating_kw"] = 1000
    await site.up()
    assert (await site.ask("transfer N1 T"))["orders"][0]["reason"] == "no_capacity"
    assert site.moves() == {}


@logged_case
async def a_repaired_section_comes_back_as_the_sheet_says_though_a_tie_is_faster(site: Site) -> None:
    await site.up()
    site.circuit.fault("n2")
    await site.until(lambda: not site.relays["N1"].closed and "n1" in site.circuit.paths, "n2 is isolated")
    await asyncio.sleep(3)
    site.circuit.faults.clear()
    report = await site.ask("return n2 --holder Ana --repaired")
    assert report["done"], report
    assert "T" not in site.moves() and "n2" in site.circuit.paths, site.moves()
