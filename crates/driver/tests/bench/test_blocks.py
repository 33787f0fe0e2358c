"""A reclose block that a relay doesn't take, or doesn't give up."""

import asyncio
import shutil
from unittest.mock import patch

from cases import logged_case, only_for
from site_under_test import Site, eventually
from test_groups import status_says
from test_persons import tag_is_shown


def add_spur(site: Site) -> None:
    site.grid["sections"].append({"id": "spur", "load_kw": 100})
    site.grid["switches"].append({"id": "L", "ends": ["n2", "spur"], "kind": "switch", "normal": "closed"})
    site.grid["switches"][-1]["flag_ms"] = 0


@logged_case
async def nothing_is_isolated_until_a_breaker_that_refused_its_block_has_locked_out(site: Site) -> None:
    await site.install()
    breaker, trips_at_open = site.relays["BN"], []
    breaker.set_local(True)
    await site.start()
    breaker.reclose_ms = [490, 1000]
    site.relays["N1"].on_move = lambda move, delivered: trips_at_open.append(breaker.trips)
    site.circuit.fault("n2")
    await site.answers("switch N1", "position", "open")
    assert set(trips_at_open) == {3}, trips_at_open


@logged_case
async def a_tag_is_not_confirmed_once_a_breaker_with_no_dead_times_is_unblocked(site: Site) -> None:
    await site.up()
    assert (await site.ask("tag n2"))["done"]
    site.relays["BN"].blocked = False
    site.relays["BN"].set_local(True)
    await tag_is_shown(site, confirmed=False, question="why n2")


@logged_case
@only_for("modbus")
async def a_block_that_is_lost_before_its_first_read_back_is_sent_again(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [500]
    await site.up()
    breaker, obey, lost = site.relays["BN"], site.relays["BN"].obey, asyncio.Event()

    def lose_the_first_block(control: str) -> None:
        obey(control)
        if control == "block_reclosing" and not lost.is_set():
            breaker.blocked = False
            lost.set()

    await asyncio.sleep(1)
    with patch.object(breaker, "obey", lose_the_first_block):
        await site.ask("tag n2")
        await tag_is_shown(site, confirmed=True)
    assert lost.is_set() and breaker.blocked


@logged_case
async def a_block_that_outlasts_its_tag_in_local_mode_is_shown(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [500]
    await site.up()
    breaker = site.relays["BN"]
    assert (await site.ask("tag n2"))["done"]
    breaker.set_local(True)
    await site.answers("switch BN", "local", True)
    status, text = await site.run("ask", "fleet", "untag", "n2")
    assert status != 0 and "BN is in local mode" in text, text
    await status_says(site, "reclose_blocked")
    breaker.set_local(False)
    await site.answers("status", "conditions", [])
    assert not breaker.blocked


@logged_case
async def a_block_ends_with_the_last_ordered_tag_though_a_relay_below_has_its_own(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [500]
    await site.up()
    breaker = site.relays["BN"]
    site.relays["N1"].hang_tag()
    await status_says(site, "own panel")
    for _ in range(2):
        assert (await site.ask("tag n1"))["done"] and breaker.blocked
        assert (await site.ask("untag n1"))["done"]
        await site.until(lambda: not breaker.blocked, "the breaker gets its shots back")


@logged_case
async def a_reclosers_copy_ends_with_the_last_ordered_tag_though_a_relay_above_has_its_own(site: Site) -> None:
    add_spur(site)
    site.grid["switches"][-1] |= {"kind": "recloser", "reclose_ms": [500]}
    await site.up()
    recloser = site.relays["L"]
    site.relays["BN"].hang_tag()
    await status_says(site, '"section": "spur"')
    for holder in ["L", "N1"]:
        assert (await site.ask(f"tag n2 --at {holder}"))["done"]
        assert recloser.blocked
        assert (await site.ask("untag n2"))["done"]
        await site.until(lambda: not recloser.blocked, "the recloser gets its shots back")


@logged_case
async def a_relays_own_tag_is_listed_at_its_own_panel_alone(site: Site) -> None:
    add_spur(site)
    await site.up()
    site.relays["N1"].hang_tag()
    await status_says(site, '"section": "spur"')
    rows = [(tag["section"], tag["switch"], tag.get("handed_on")) for tag in (await site.ask("tags"))["tags"]]
    assert rows == [("n2", "N1", False), ("spur", "L", True)], rows


@logged_case
async def no_restart_ends_the_wait_for_a_breaker_that_refused_its_block(site: Site) -> None:
    add_spur(site)
    await site.install()
    breaker, trips_at_open = site.relays["BN"], []
    breaker.set_local(True)
    await site.start()
    breaker.reclose_ms = [12_000]
    site.relays["L"].on_move = lambda move, delivered: trips_at_open.append(breaker.trips)
    site.circuit.fault("spur")
    for switch in ["L", "N1", "BN"]:
        await asyncio.sleep(2.5)
        site.nodes[switch].signal()
    await site.answers("switch L", "position", "open")
    assert set(trips_at_open) == {2}, trips_at_open


@logged_case
async def a_block_outlasts_a_lost_connection_in_local_mode_and_holds_up_no_isolation(site: Site) -> None:
    add_spur(site)
    await site.up()
    breaker = site.relays["BN"]
    assert (await site.ask("tag n1"))["done"]
    breaker.set_local(True)
    await site.answers("switch BN", "local", True)
    breaker.cut_wires()
    await asyncio.sleep(3)
    await site.all_ready()
    await tag_is_shown(site, confirmed=True, question="why n1")
    await site.nodes["BN"].stop()
    site.circuit.fault("spur")
    await site.answers("switch L", "position", "open")


@logged_case
async def a_stop_with_no_reclosing_is_done_only_once_every_relay_is_blocked(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [1000]
    site.grid["switches"][1] |= {"kind": "recloser", "reclose_ms": [500]}
    await site.up()
    breaker, recloser, order = site.relays["BN"], site.relays["N1"], "automation off BN --holder Fire --no-reclose"
    await site.until(lambda: not breaker.blocked and not recloser.blocked, "reclosing is allowed")
    recloser.local = recloser.ignores_controls = True
    assert await site.order(order) == "interrupted"
    stops = await site.ask("stops")
    assert (stops["stops"][0]["block_confirmed"], stops["unblocked"]) == (False, ["N1"]), stops
    await status_says(site, "Reclosing is NOT BLOCKED at N1")
    recloser.local = recloser.ignores_controls = False
    assert await site.order(order) == "done" and breaker.blocked and recloser.blocked
    assert await site.order("automation off BN --holder Shed") == "done"
    assert await site.order("automation on BN --holder Fire") == "done"
    await site.until(lambda: not breaker.blocked and not recloser.blocked, "only the other stop is left")
    assert await site.order(order) == "done"
    site.circuit.fault("n2", temporary=True)
    await asyncio.sleep(2)
    assert (recloser.trips, recloser.closed) == (1, False)


async def assert_block_outlasts_an_on_and_a_bypass(site: Site) -> None:
    """The breaker gets a new computer while N1, which alone keeps its stops, is dead."""
    site.grid["switches"][0]["reclose_ms"] = [1000]
    await site.up()
    assert await site.order("automation off BN --holder Fire --no-reclose") == "done"
    for service in [site.nodes["N1"], site.nodes["BN"], site.drivers["BN"]]:
        await service.stop()
    for folder in ["BN.state", "fleet/controllers/BN/disk"]:
        shutil.rmtree(site.folder / folder)
    (site.folder / "BN.page").unlink()
    assert (await site.run(site.protocol, "commission", *site.place("BN")))[0] == 0
    site.nodes["BN"].wanted = site.drivers["BN"].wanted = True
    await site.answers("switch BN", "ready", True)
    assert await site.ask("stops") == {"stops": [], "unknown": ["BN"]}
    assert await site.order("automation on BN") != "done"

    async def is_bypassed() -> bool:
        _, said = await site.run("ask", "fleet", "bypass", "N1", "--made-safe", "--yes", "--wait-ms", "5000")
        return "is bypassed" in said

    async def has_block() -> bool:
        return any(stop["whose"] == "unknown" and stop["no_reclose"] for stop in (await site.ask("stops"))["stops"])

    await eventually(is_bypassed, "N1 was never bypassed")
    await site.nodes["BN"].stop()
    site.nodes["BN"].wanted = True
    await site.answers("switch BN", "revision", 2)
    await eventually(has_block, "the stop was lost")


@logged_case
async def a_new_breakers_on_ends_no_stop_that_a_dead_neighbour_keeps(site: Site) -> None:
    await assert_block_outlasts_an_on_and_a_bypass(site)


@logged_case
async def a_new_breakers_on_ends_no_such_stop_on_relays_with_no_store_count(site: Site) -> None:
    del site.map["points"]["store_count"], site.map["points"]["count_store"]
    await assert_block_outlasts_an_on_and_a_bypass(site)
