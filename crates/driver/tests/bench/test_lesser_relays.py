"""Relays that sense voltage on one side only, or count nothing."""

import asyncio
import json

from cases import QUIET_S, healed, logged_case
from circuit import EXAMPLES
from site_under_test import Site
from test_commissioning import check, check_words
from test_defaults import heals_only_when_approved
from test_dnp3 import dnp3_case
from test_log import gap_is_named, start_drivers, stop_drivers


def sense_only_source_terminals(site: Site) -> None:
    """N1's faces away from its supply, so both ways round are tried."""
    points = [f"load_{point}" for point in ["live", "sagged", "voltage_failed", "changes"]]
    site.leave_out(*(point for point in points if point in site.map["points"]))
    site.map["accept"] = [*site.map.get("accept", []), "one_sided"]


async def release_new_tie(site: Site) -> None:
    """With a new store, it can't rule out that it keeps dark the line that it doesn't sense."""
    await site.answers("switch T", "held", True)
    assert await site.order("release T") == "done"


@logged_case
async def switches_that_sense_one_side_heal_a_fault(site: Site) -> None:
    sense_only_source_terminals(site)
    await site.up()
    await release_new_tie(site)
    site.circuit.fault("n1")
    await healed(site)
    site.circuit.faults.clear()
    assert await site.order("repaired n1") == "done"
    await site.until(lambda: "n1" in site.circuit.paths, "n1 is fed again")


@logged_case
async def a_breaker_that_senses_only_its_bus_closes_again_above_a_fault(site: Site) -> None:
    sense_only_source_terminals(site)
    await site.up()
    site.circuit.fault("n2")
    await site.until(lambda: site.relays["BN"].moves and site.relays["BN"].closed, "the breaker closes again")
    await site.answers("why n2", "state", "faulted")
    assert site.moves() == {"N1": ["open"], "BN": ["close"]}, site.moves()


@logged_case
async def a_handle_holds_the_line_that_its_switch_does_not_sense(site: Site) -> None:
    sense_only_source_terminals(site)
    await site.up()
    await release_new_tie(site)
    site.relays["BN"].pull_handle()
    await site.answers("switch BN", "held", True)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {}, site.moves()


@logged_case
async def a_breaker_that_senses_only_its_bus_does_not_close_into_line_that_a_person_has_fed(site: Site) -> None:
    sense_only_source_terminals(site)
    await site.up()
    await release_new_tie(site)
    assert await site.order("open BN") == "done"
    site.relays["T"].place(True)
    await site.answers("switch T", "position", "closed")
    assert await site.order("close BN") == "refused"
    assert not site.relays["BN"].closed


@logged_case
async def one_side_must_be_accepted_and_check_says_what_it_costs(site: Site) -> None:
    sense_only_source_terminals(site)
    site.map["accept"].remove("one_sided")
    await site.install()
    status, verdicts = await check(site, *check_words(site, "BN"))
    assert (status, verdicts["fitness"], verdicts["one side"]) == (1, "failed", "untested"), verdicts
    await site.start_advising()
    assert await site.order("automation on BN") == "refused"
    await release_new_tie(site)
    await heals_only_when_approved(site)


@logged_case
async def a_sensor_can_be_taken_out_of_the_map_and_put_back(site: Site) -> None:
    await site.up()
    whole = json.loads(json.dumps(site.map))
    sense_only_source_terminals(site)
    await site.change_map("BN")
    site.map = whole
    await site.change_map("BN")
    assert "contradicted" not in site.drivers["BN"].log.read_text()
    site.circuit.fault("n1")
    await healed(site)


@logged_case
async def a_live_point_that_is_only_forgotten_is_refused(site: Site) -> None:
    await site.install()
    for point, words in [("load_live", "`load_sagged` needs it"), ("source_live", "every relay needs it or")]:
        site.leave_out(point)
        (site.folder / "map.json").write_text(json.dumps(site.map))
        status, text = await site.run(*site.driver_words("BN"))
        assert status == 2 and words in " ".join(text.replace("│", " ").split()), text


@dnp3_case
async def with_no_counter_an_open_at_the_panel_is_counted_from_the_log(site: Site) -> None:
    del site.map["points"]["panel_opens"]
    await site.up()
    await stop_drivers(site, "T")
    start_drivers(site)
    await site.all_ready()
    assert not (await site.ask("switch T"))["held"]
    site.relays["T"].open_at_panel()
    await site.answers("switch T", "held", True)
    assert await site.order("release T") == "done"
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def with_no_counter_a_gap_holds_an_open_switch_and_no_closed_one(site: Site) -> None:
    del site.map["points"]["panel_opens"]
    await site.up()
    await stop_drivers(site, "T", "BN")
    site.relays["T"].open_at_panel()
    for switch in ["T", "BN"]:
        site.relays[switch].log.add("start")
    start_drivers(site)
    await gap_is_named(site, "BN", "it has restarted")
    await site.answers("switch T", "held", True)
    await site.all_ready()
    assert await site.order("release T") == "done"
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def the_worked_map_of_a_breaker_heals_once_its_lacks_are_accepted(site: Site) -> None:
    await site.up()
    site.map = json.loads((EXAMPLES / "sel-751.dnp3.json").read_text()) | {"accept": ["one_sided", "no_handle"]}
    for breaker in ["BN", "BS"]:
        await site.change_map(breaker)
    site.circuit.fault("n1")
    await healed(site)
