"""Relays whose elements take as long as those that can be bought."""

import asyncio

from cases import QUIET_S, logged_case
from site_under_test import Site


async def only_the_faulted_section_is_located(site: Site, lag_s: float) -> None:
    """N1's pickup ends before its voltage seems to, as it would if a fault in n1 had taken the current."""
    await site.up()
    site.relays["N1"].voltage_lag_s = lag_s
    site.circuit.fault("n2")
    await site.until(lambda: site.relays["BN"].moves and site.relays["BN"].closed, "the breaker closes again")
    await site.answers("why n2", "state", "faulted")
    assert site.moves() == {"N1": ["open"], "BN": ["close"]}, site.moves()


@logged_case
async def a_voltage_element_that_is_8_ms_late_accuses_no_healthy_section(site: Site) -> None:
    await only_the_faulted_section_is_located(site, 0.008)


@logged_case
async def a_voltage_element_that_is_35_ms_late_accuses_no_healthy_section(site: Site) -> None:
    await only_the_faulted_section_is_located(site, 0.035)


@logged_case
async def a_stamp_ms_that_nobody_has_proved_is_not_believed(site: Site) -> None:
    site.map["log"]["stamp_ms"] = 4
    await only_the_faulted_section_is_located(site, 0.035)


@logged_case
async def a_stamp_a_little_later_than_stamp_ms_makes_suspects_and_no_wrong_verdict(site: Site) -> None:
    """Only the stamp is late, since a busy machine could stretch a real delay past twice `stamp_ms`."""
    await site.up()
    log = site.relays["N1"].log
    record = log.record
    vars(log)["record"] = lambda name, value, clock_s: record(name, value, clock_s + 0.06 * name.endswith("_live"))
    site.circuit.fault("n2")
    await site.until(lambda: not site.relays["N1"].closed, "N1 opens")
    await asyncio.sleep(QUIET_S)
    conditions = (await site.ask("status"))["conditions"]
    accused = {it["id"]: it["kind"] for it in conditions if it["kind"] in ("faulted", "suspect")}
    assert accused == {"n1": "suspect", "n2": "suspect"}, accused
    assert site.moves() == {"N1": ["open"]}, site.moves()
