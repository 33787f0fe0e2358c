"""Protection follows a transfer."""

import asyncio
import json

import dnp3_relay
import modbus_relay
from cases import logged_case
from circuit import GROUPS
from site_under_test import Site, eventually
from test_commissioning import check, check_words, is_told

CANNOT = "R can't be put in the settings group"


def with_groups(site: Site) -> None:
    """North -BN- n1 -N1- n2 -R- n3 -T- s1 -BS- South, and every relay's map has groups."""
    site.grid["sections"].append({"id": "n3", "load_kw": 100})
    site.grid["switches"][2]["ends"] = ["n3", "s1"]
    site.grid["switches"].append({"id": "R", "ends": ["n2", "n3"], "kind": "recloser", "normal": "closed", "flag_ms": 0})
    site.map["groups"] = GROUPS
    site.map["points"] |= dnp3_relay.GROUP_POINTS if site.protocol == "dnp3" else modbus_relay.GROUP_POINTS


async def shows(site: Site, number: int, feeds: str, state: str = "steady") -> None:
    await site.answers("switch R", "settings_group", {"number": number, "feeds": feeds, "state": state})


async def status_says(site: Site, words: str) -> None:
    async def holds() -> bool:
        return words in json.dumps(await site.ask("status"))

    await eventually(holds, f"`status` never said: {words}")


@logged_case
async def a_recloser_takes_its_other_group_before_the_tie_closes_and_goes_back(site: Site) -> None:
    with_groups(site)
    await site.up()
    await shows(site, 1, "n3")
    site.circuit.fault("n1")
    await site.until(lambda: site.relays["T"].closed and "n2" in site.circuit.paths, "the tie feeds n2")
    await is_told(site, "switch R", "settings group 2, for feeding n2")
    await status_says(site, "It feeds n2 in settings group 2, which is the one")
    site.circuit.faults.clear()
    assert await site.order("repaired n1") == "done"
    await site.answers("why n1", "state", "live")
    site.relays["R"].local = True
    await shows(site, 2, "n2", "fixed")
    await is_told(site, "normalize BN", CANNOT)
    assert site.circuit.dropped == []
    site.relays["R"].local = False
    # Its terminals are crossed, and it is open.
    site.relays["N1"].group = 1
    await site.change_map("R")
    await shows(site, 2, "n2")
    assert await site.order("normalize BN") == "done"
    await site.until(lambda: site.relays["N1"].closed and not site.relays["T"].closed, "the normal layout")
    assert (site.relays["R"].group, site.relays["N1"].group, site.circuit.in_wrong_group) == (1, 2, [])


@logged_case
async def a_relay_that_ignores_its_change_of_group_is_named_and_not_fed_backwards(site: Site) -> None:
    with_groups(site)
    await site.up()
    recloser = site.relays["R"]
    recloser.ignores_groups = True
    site.circuit.fault("n1")
    await site.until(lambda: site.relays["T"].closed, "the tie closes")
    await is_told(site, "why n2", CANNOT)
    assert "n3" in site.circuit.paths and not recloser.closed and site.circuit.in_wrong_group == []


@logged_case
async def a_group_that_is_wrong_at_the_panel_fails_a_check_and_raises_an_alarm(site: Site) -> None:
    with_groups(site)
    await site.install()
    for number, verdict in [(1, "passed"), (3, "failed"), (2, "failed")]:
        site.relays["R"].group = number
        assert (await check(site, *check_words(site, "R")))[1]["settings group"] == verdict
    await site.start()
    await shows(site, 2, "n2")
    await status_says(site, "wrong_group")
    assert site.relays["R"].group == 2


@logged_case
async def a_fast_group_lets_its_own_direction_be_fed_and_is_never_left(site: Site) -> None:
    with_groups(site)
    site.map["groups"] = GROUPS | {"fast_towards_load": 3}
    await site.up()
    site.relays["R"].group = 3
    await shows(site, 3, "n3", "fixed")
    assert "wrong_group" not in json.dumps(await site.ask("status"))
    assert [await site.order("open N1"), await site.order("close N1")] == ["done"] * 2
    # The bench knows only the two ordinary groups.
    site.circuit.in_wrong_group.clear()
    site.circuit.fault("n1")
    await site.until(lambda: "n3" in site.circuit.paths and site.relays["T"].closed, "the tie feeds n3")
    await is_told(site, "why n2", CANNOT)
    assert site.relays["R"].group == 3 and "n2" not in site.circuit.paths


@logged_case
async def a_map_with_half_of_its_groups_is_refused(site: Site) -> None:
    with_groups(site)
    await site.install()
    fewer = {name: point for name, point in site.map["points"].items() if name != "group_towards_source"}
    changes: dict[str, dict[str, object]] = {
        "groups: is missing": {"groups": None},
        "two directions": {"groups": dict.fromkeys(GROUPS, 1)},
        "group_towards_source": {"points": fewer},
        "each fast group": {"groups": GROUPS | {"fast_towards_load": 2}},
    }
    for words, change in changes.items():
        (site.folder / "map.json").write_text(json.dumps(site.map | change))
        status, text = await site.run(*site.driver_words("R"))
        assert status == 2 and words in text, text


@logged_case
async def no_group_is_changed_in_the_dead_time_of_a_device_above(site: Site) -> None:
    with_groups(site)
    site.grid["switches"][0]["reclose_ms"] = [1000]
    await site.up()
    site.relays["R"].group = 2
    await shows(site, 2, "n2")
    site.circuit.fault("n1", temporary=True)
    await asyncio.sleep(3)
    assert (site.relays["BN"].trips, site.relays["BN"].closed, site.relays["R"].group) == (1, True, 2)
