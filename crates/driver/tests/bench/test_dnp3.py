"""What only the DNP3 driver does: its lines, its queue of events and its refusals."""

import asyncio
import copy
import json
import sys
from typing import Any

from cases import Case, healed, logged_case, only_for
from circuit import EXAMPLES
from dnp3_relay import BINARIES, CONFIRM, READ, SELECT, Dnp3Relay
from site_under_test import Site
from slow_disk import SlowDisk
from test_driver import cut_for_a_second
from test_log import gap_is_named


def dnp3_case(test: Case) -> Case:
    return logged_case(only_for("dnp3")(test))


async def heals_on_other_lines(site: Site, **settings: object) -> None:
    await site.install()
    for relay in site.relays.values():
        vars(relay).update(settings)
        await relay.serve()
    await site.start()
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def a_fault_is_healed_over_tls(site: Site) -> None:
    script = EXAMPLES.parent / "crates/dnp3/tests/interop/wiring.py"
    assert await (await asyncio.create_subprocess_exec(sys.executable, script, site.folder)).wait() == 0
    await heals_on_other_lines(site, tls=site.folder)
    status, text = await site.run(*(str(word).replace("master.key", "lost.key") for word in site.driver_words("BN")))
    assert status == 2 and "lost.key" in text, text


@dnp3_case
async def a_relay_whose_certificate_is_revoked_is_dropped(site: Site) -> None:
    async def in_wiring(call: str) -> None:
        program = f"from wiring import *; folder = Path(sys.argv[1]); {call}"
        folder = EXAMPLES.parent / "crates/dnp3/tests/interop"
        process = await asyncio.create_subprocess_exec(sys.executable, "-c", program, site.folder, cwd=folder)
        assert await process.wait() == 0

    await in_wiring("make_certificates(folder); revoke(folder)")
    await heals_on_other_lines(site, tls=site.folder)
    await in_wiring("revoke(folder, 'station')")
    log = site.drivers["BN"].log
    await site.until(lambda: "Revoked" in log.read_text(), "the driver drops its line, and makes no other")


@dnp3_case
async def a_fault_is_healed_over_serial_lines(site: Site) -> None:
    await heals_on_other_lines(site, baud=9600)


async def is_refused(site: Site, switch: str, *causes: str) -> None:
    (site.folder / "map.json").write_text(json.dumps(site.map))
    status, text = await site.run(*site.driver_words(switch))
    text = " ".join(text.replace("│", "").split())
    assert status == 2 and all(cause in text for cause in causes), (causes, text)
    assert not (site.folder / f"{switch}.page").exists()


@dnp3_case
async def a_bad_map_and_a_point_that_the_relay_lacks_are_named(site: Site) -> None:
    await site.install()
    sound = site.map
    edits: list[tuple[str, Any, str]] = [
        ("points.kw.index", 300, "no analog input 300"),
        ("points.do_close.index", 300, "no binary output 300"),
        ("log.events.trip", 300, "no binary input 300"),
        ("log.events.trip", 70_000, "at most 65535"),
        ("log.events.trip", None, "is missing"),
        ("log.events.load_live", None, "is missing"),
        ("log", None, "is missing"),
        ("points.reset_flags.code", "latch_on", "not supported"),
        ("points.do_open.code", None, "needs a `code`"),
        ("points.do_open.code", "close", "same place as `do_close`"),
        ("points.open.index", 0, "one auxiliary contact"),
        ("points.closed.kind", "analog", "must be a `binary`"),
        ("points.panel_opens", {"kind": "binary", "index": 20}, "must be a `counter`"),
    ]
    for field, value, cause in edits:
        site.map = place = copy.deepcopy(sound)
        *path, last = field.split(".")
        for step in path:
            place = place[step]
        place[last] = value
        if value is None:
            del place[last]
        await is_refused(site, "BN", ".".join(field.split(".")[:2]), cause)
    assert site.moves() == {}


@dnp3_case
async def a_relay_that_demands_secure_authentication_is_named(site: Site) -> None:
    await site.install()
    site.relay("N1", Dnp3Relay).demands_authentication = True
    await is_refused(site, "N1", "demands DNP3 Secure Authentication")


@dnp3_case
async def a_relay_that_shows_its_time_in_no_way_is_refused(site: Site) -> None:
    await site.install()
    queue: Any = site.relay("N1", Dnp3Relay).log.queue
    queue.record_binary = lambda *_, **__: None
    await is_refused(site, "N1", "its clock can't be read")


@dnp3_case
async def another_switch_s_relay_is_only_read_and_keeps_its_events(site: Site) -> None:
    await site.install()
    other = site.relay("BS", Dnp3Relay)
    site.relays["N1"].address = other.address
    await is_refused(site, "N1", "points.serial", str(other.serial))
    site.map["points"]["serial"] = {"kind": "attribute", "index": 248}
    await is_refused(site, "N1", "points.serial", str(other.serial))
    assert other.functions == {READ}, other.functions


@dnp3_case
async def events_that_a_killed_driver_had_not_saved_are_still_in_the_relay(site: Site) -> None:
    disk = SlowDisk()
    site.wrappers["BN"] = disk.spawn
    await site.up()
    relay, spool = site.relay("BN", Dnp3Relay), site.folder / "BN.state/events.json"
    disk.hangs = True
    saved = spool.read_bytes()
    site.circuit.fault("n1")
    await site.until(lambda: not relay.shows_closed, "the breaker trips")
    await asyncio.sleep(1)
    site.drivers["BN"].wanted = False
    site.drivers["BN"].signal()
    disk.hangs = False
    await site.drivers["BN"].stop()
    assert spool.read_bytes() == saved
    site.drivers["BN"].wrapper, site.drivers["BN"].wanted = (lambda spawn: spawn()), True
    await healed(site)
    assert not (await site.ask("switch BN"))["held"] and "gap" not in site.drivers["BN"].log.read_text()


@dnp3_case
async def events_whose_confirm_was_lost_count_once(site: Site) -> None:
    await site.up()
    relay = site.relay("BN", Dnp3Relay)
    relay.on_request = lambda function, _: setattr(relay, "cut", function == CONFIRM)
    site.circuit.fault("n1")
    await healed(site)
    await site.drivers["BN"].stop()
    relay.on_request, relay.cut, site.drivers["BN"].wanted = (lambda function, control: None), False, True
    await site.until(lambda: site.drivers["BN"].log.read_text().count("Connected") > 1, "it connects again")
    await site.all_ready()
    assert not (await site.ask("switch BN"))["held"] and "gap" not in site.drivers["BN"].log.read_text()


@dnp3_case
async def a_close_whose_select_is_lost_needs_no_person_to_end_it(site: Site) -> None:
    await site.up()
    relay = site.relay("T", Dnp3Relay)

    def lose(function: int, control: str) -> None:
        if (function, control) == (SELECT, "do_close"):
            relay.on_request = lambda function, control: None
            cut_for_a_second(site, "T")

    relay.on_request = lose
    site.circuit.fault("n1")
    await gap_is_named(site, "T", "is lost")
    await healed(site)


@dnp3_case
async def a_point_that_is_offline_and_a_lost_spool_are_gaps_after_which_it_heals(site: Site) -> None:
    await site.up()
    relay = site.relay("N1", Dnp3Relay)
    relay.offline = {BINARIES["load_live"]}
    await gap_is_named(site, "N1", "points.load_live is offline")
    relay.offline = set()
    await site.drivers["BN"].stop()
    (site.folder / "BN.state/events.json").write_text("{")
    site.drivers["BN"].wanted = True
    await gap_is_named(site, "BN", "no longer has the last event")
    await site.until(lambda: all(site.drivers[it].log.read_text().count("Connected") > 1 for it in ["BN", "N1"]), "back")
    await site.all_ready()
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def stamps_that_are_trusted_less_after_a_restart_cost_no_verdict(site: Site) -> None:
    """Release 0.7.0 believed a `stamp_ms` of 4, so every upgrade makes this change."""
    site.map["log"]["stamp_ms"], site.map["stamps_proved"] = 4, True
    await site.up()
    site.circuit.fault("n1")
    await healed(site)
    await site.answers("why n1", "state", "faulted")
    await asyncio.sleep(2)
    del site.map["stamps_proved"]
    for switch in site.relays:
        await site.change_map(switch)
    await asyncio.sleep(2)
    await site.answers("why n1", "state", "faulted")
