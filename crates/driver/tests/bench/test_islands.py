"""Voltage that generation holds up after a trip."""

import asyncio

from cases import case, healed
from circuit import TRIP_S
from site_under_test import Site


async def fault_outlasts_an_island(site: Site, island_s: float) -> None:
    await site.up()
    site.circuit.held_up = {"n1", "n2"}
    site.circuit.fault("n1")
    await asyncio.sleep(TRIP_S + island_s)
    site.circuit.held_up = set()
    site.circuit.settle()
    await healed(site)
    await site.answers("why n1", "state", "faulted")
    assert await site.order("close BN") == "refused"


@case
async def a_fault_is_located_though_generation_holds_its_voltage_up(site: Site) -> None:
    site.leave_out("source_sagged", "load_sagged")
    site.map["accept"] = ["no_sags"]
    await fault_outlasts_an_island(site, 1)


@case
async def sagged_voltage_ends_no_record_even_of_an_island_that_lasts_too_long(site: Site) -> None:
    await fault_outlasts_an_island(site, 4)
