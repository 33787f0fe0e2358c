"""What a relay's dated log gives, and what is a gap in it."""

import asyncio

from cases import QUIET_S, case, healed, logged_case, only_for, polled_case
from circuit import TRIP_S, later
from modbus_relay import ModbusRelay
from site_under_test import Site, eventually


async def stop_drivers(site: Site, *switches: str) -> None:
    for switch in switches:
        await site.drivers[switch].stop()


def start_drivers(site: Site) -> None:
    for driver in site.drivers.values():
        driver.wanted = True


async def gap_is_named(site: Site, switch: str, cause: str) -> None:
    await site.until(lambda: cause in site.drivers[switch].log.read_text(), f"the driver says: {cause}")


@logged_case
async def a_fault_that_came_and_went_with_every_driver_dead_for_long_is_healed(site: Site) -> None:
    await site.up()
    await stop_drivers(site, *site.drivers)
    for switch in site.drivers:
        (site.folder / f"{switch}.page").unlink()
    await asyncio.sleep(3)
    site.circuit.fault("n1")
    await asyncio.sleep(3)
    start_drivers(site)
    await healed(site)
    assert not any("gap" in driver.log.read_text() for driver in site.drivers.values())


@logged_case
async def a_driver_that_is_killed_under_fault_current_doubts_no_healthy_section(site: Site) -> None:
    await site.up()
    site.circuit.fault("n2")
    later(0.04, site.drivers["N1"].signal)
    await site.until(lambda: site.relays["BN"].moves and site.relays["BN"].closed, "the breaker closes again")
    assert site.moves() == {"N1": ["open"], "BN": ["close"]}, site.moves()


@logged_case
async def a_breaker_that_trips_just_after_its_recloser_closes_again(site: Site) -> None:
    site.grid["switches"][1]["kind"] = "recloser"
    await site.up()
    site.circuit.fault("n2")
    later(TRIP_S + 0.04, site.relays["BN"].trip)
    await site.until(lambda: site.relays["BN"].moves and site.relays["BN"].closed, "the breaker closes again")
    await site.answers("why n2", "state", "faulted")
    assert site.moves() == {"BN": ["close"]}, site.moves()


async def repair_after_a_long_stop(site: Site) -> None:
    await site.up()
    site.circuit.fault("n1")
    await healed(site)
    await stop_drivers(site, "BN", "N1")
    await asyncio.sleep(3)


async def report_the_repair(site: Site) -> None:
    start_drivers(site)
    await site.all_ready()
    site.circuit.faults.clear()
    assert await site.order("repaired n1") == "done"


async def stays_dark(site: Site) -> None:
    await report_the_repair(site)
    await asyncio.sleep(QUIET_S)
    assert "n1" not in site.circuit.paths, site.moves()
    assert await site.order("close BN") == "done"


@logged_case
async def a_repaired_section_comes_back_though_its_drivers_were_stopped_for_long(site: Site) -> None:
    await repair_after_a_long_stop(site)
    await report_the_repair(site)
    await site.answers("why n1", "state", "live")


@polled_case
async def a_repaired_section_waits_for_an_operator_if_its_drivers_were_stopped_for_long(site: Site) -> None:
    await repair_after_a_long_stop(site)
    await report_the_repair(site)
    await asyncio.sleep(QUIET_S)
    assert "close" not in site.relays["N1"].moves, site.moves()


@logged_case
async def a_panel_open_that_no_driver_saw_is_held_until_it_is_released(site: Site) -> None:
    await site.up()
    await stop_drivers(site, "BN")
    site.relays["BN"].open_at_panel()
    await asyncio.sleep(3)
    start_drivers(site)
    await site.answers("switch BN", "held", True)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {}, site.moves()
    assert await site.order("release BN") == "done"
    await site.answers("why n2", "state", "live")


@case
async def a_switch_that_a_person_opens_and_closes_between_two_readings_is_logged(site: Site) -> None:
    await site.up()
    site.relays["N1"].open_at_panel()
    site.relays["N1"].place(True)

    async def has_both_moves() -> bool:
        log = (await site.ask("log N1")).get("operations", [])
        assert all(it["why"] != "protection" for it in log), log
        return sorted(it["position"] for it in log) == ["closed", "closed", "open"]

    await eventually(has_both_moves, "the log lacks the person's moves")


async def trip_in_a_gap(site: Site, mishap: str, cause: str) -> None:
    """Nothing shows that the trip was protection's, so the breaker is held and nothing is fed."""
    await site.up()
    await stop_drivers(site, "BN")
    site.circuit.fault("n1")
    await asyncio.sleep(3)
    for _ in range(600 if mishap == "other" else 1):
        site.relays["BN"].log.add(mishap)
    start_drivers(site)
    await gap_is_named(site, "BN", cause)
    await site.answers("switch BN", "held", True)
    await asyncio.sleep(QUIET_S)
    assert "n2" not in site.circuit.paths, site.moves()


@logged_case
async def an_overflow_is_a_gap(site: Site) -> None:
    await trip_in_a_gap(site, "other", "overflowed")


@logged_case
async def a_relay_s_restart_is_a_gap(site: Site) -> None:
    await trip_in_a_gap(site, "start", "it has restarted")


@logged_case
async def a_step_of_the_clock_either_way_is_a_gap_after_which_it_heals(site: Site) -> None:
    await site.up()
    for switch, step_s in [("BN", 3600), ("N1", -3600), ("T", 3600)]:
        site.relays[switch].log.clock_ahead_s += step_s
        await gap_is_named(site, switch, "its clock has been stepped")
    await asyncio.sleep(1)
    await site.all_ready()
    site.circuit.fault("n1")
    await healed(site)


@logged_case
async def a_point_that_the_relay_does_not_log_is_found_out(site: Site) -> None:
    await site.up()
    site.relays["N1"].log.omits = {"panel_open", "open", "closed", "load_live"}
    site.relays["N1"].open_at_panel()
    await gap_is_named(site, "N1", "a change that its log lacks")
    await site.answers("switch N1", "held", True)


@polled_case
async def the_latch_shows_that_a_second_fault_took_the_current(site: Site) -> None:
    site.map["points"]["fault_at_loss"] = {"table": "input_register", "address": 0, "bit": 8}
    await site.up()
    site.circuit.fault("n2")
    later(0.06, lambda: site.circuit.fault("n1"))
    await site.answers("why n1", "state", "faulted")
    await asyncio.sleep(QUIET_S)
    assert not any("close" in moves for moves in site.moves().values()), site.moves()


@logged_case
async def a_log_that_its_points_contradict_puts_the_feeder_on_advise_only(site: Site) -> None:
    events = site.map["log"]["events"]
    source, load = "fault_towards_source", "fault_towards_load"
    events[source], events[load] = events[load], events[source]
    await site.up()
    site.circuit.fault("n2")
    await gap_is_named(site, "BN", "a change that its log lacks")
    await asyncio.sleep(2 * QUIET_S)
    assert not any("close" in moves for moves in site.moves().values()), site.moves()
    await site.answers("switch BN", "advise_only", True)
    assert await site.order("automation on BN") == "refused"
    await site.change_map("BN")
    assert (await site.ask("switch BN"))["unfit_to_close"]
    for breaker in ["BS", "BN"]:
        await site.order(f"approve {breaker}")
    await asyncio.sleep(QUIET_S)
    assert "n2" not in site.circuit.paths and site.relays["BS"].trips == 0, site.moves()


@logged_case
async def a_log_that_was_contradicted_is_trusted_again_only_on_a_person_s_word(site: Site) -> None:
    await site.up()
    site.relays["N1"].log.omits = {"local"}
    site.relays["N1"].local = True
    await site.answers("switch N1", "unfit_to_close", True)
    site.relays["N1"].local, site.relays["N1"].log.omits = False, set()
    await site.change_map("N1")
    assert await site.order("automation on BN") == "refused"
    await stop_drivers(site, "N1")
    assert (await site.run(site.protocol, "trust-log", *site.place("N1")))[0] == 0
    await site.change_map("N1")
    await heals_by_itself_again(site)


async def heals_by_itself_again(site: Site) -> None:
    await site.answers("switch N1", "unfit_to_close", False)
    await site.all_ready()
    for switch in site.relays:
        await site.answers(f"switch {switch}", "automation_off", False)
    site.circuit.fault("n1")
    await healed(site)


@logged_case
@only_for("modbus")
async def a_relay_whose_clock_has_stopped_is_polled_until_that_runs(site: Site) -> None:
    await site.up()
    log = site.relay("N1", ModbusRelay).log
    log.stopped_at = log.clock_s()
    await site.answers("switch N1", "unfit_to_close", True)
    await site.answers("switch BN", "advise_only", True)
    for order in ["tag n2", "untag n2"]:
        assert await site.order(order) == "done"
    log.stopped_at = None
    await heals_by_itself_again(site)


@logged_case
async def shots_are_logged_though_their_controller_was_down(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [300, 300]
    await site.up()
    relay = site.relays["BN"]
    relay.reclose_ms = [300, 300]
    await site.until(lambda: not relay.blocked, "reclosing is allowed")
    await site.nodes["BN"].stop()
    site.circuit.fault("n2")
    await site.until(lambda: not site.relays["N1"].closed, "the fault is isolated")
    site.nodes["BN"].wanted = True

    async def has_both_shots() -> bool:
        log = (await site.ask("log BN")).get("operations", [])
        moves = [(it["position"], it["why"]) for it in log if it["why"] in ("protection", "not_recorded")]
        # Nobody watched the closes, and a person could as well have made them.
        return moves == [("closed", "not_recorded"), ("open", "protection")] * 2

    await site.all_ready()
    await eventually(has_both_shots, "the log lacks a shot")


@logged_case
async def a_current_keeps_its_direction_when_the_indicator_is_reset_under_it(site: Site) -> None:
    await site.up()
    site.circuit.fault("n2")
    await asyncio.sleep(0.03)
    site.relays["N1"].obey("reset_flags")
    await site.until(lambda: site.moves() == {"N1": ["open"], "BN": ["close"]}, "n1 is fed again")
