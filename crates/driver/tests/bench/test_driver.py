"""What the driver does whether it reads a log or only polls."""

import asyncio
import functools
import json
import shutil
import signal
import time

from cases import QUIET_S, at_first_move, case, healed, logged_case, only_for, polled_case
from circuit import later
from modbus_relay import ModbusRelay
from site_under_test import Site
from slow_disk import SlowDisk
from test_commissioning import is_told


def command_open(words: memoryview) -> None:
    """The first command of incarnation 1, decided on a reading that was taken just now."""
    words[130], words[129], words[128] = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000, 0, 1


def cut_for_a_second(site: Site, switch: str) -> None:
    site.relays[switch].cut = True
    later(1, lambda: setattr(site.relays[switch], "cut", False))


async def replace_store(site: Site, switch: str) -> None:
    """Its neighbours restart too, so none can hand anything back."""
    services = [*site.nodes.values(), *site.drivers.values()]
    for service in services:
        await service.stop()
    shutil.rmtree(site.folder / f"{switch}.state")
    (site.folder / f"{switch}.page").unlink()
    assert (await site.run(site.protocol, "commission", *site.place(switch)))[0] == 0
    for service in services:
        service.wanted = True
    await site.all_ready()


@case
async def a_fault_is_healed_then_repaired_and_put_back_to_normal(site: Site) -> None:
    await site.up()
    assert (await site.ask("switch BN"))["load_amps"] == 30
    site.circuit.fault("n1")
    await healed(site)
    site.circuit.faults.clear()
    assert await site.order("repaired n1") == "done"
    await site.answers("why n1", "state", "live")
    # A feeder that only advises is put back one switch at a time.
    for order in ["normalize BN"] if "log" in site.map else ["open T", "close N1"]:
        assert await site.order(order) == "done"
    await site.until(lambda: site.relays["N1"].closed and not site.relays["T"].closed, "the normal layout")
    await site.until(lambda: not any(site.relays["BN"].indicator), "the indicator is reset")


@case
async def every_driver_is_dead_through_the_fault_and_the_trip(site: Site) -> None:
    await site.up()
    for driver in site.drivers.values():
        await driver.stop()
    site.circuit.fault("n1")
    await asyncio.sleep(1)
    for driver in site.drivers.values():
        driver.wanted = True
    await healed(site)


@case
async def each_driver_is_killed_as_its_relay_takes_the_move(site: Site) -> None:
    await site.up()
    for switch in ["N1", "T"]:
        at_first_move(site, switch, True, site.drivers[switch].signal)
    site.circuit.fault("n1")
    await healed(site)
    assert site.drivers["N1"].starts == site.drivers["T"].starts == 2


async def fault_and_cut_at_first_move(site: Site, switches: list[str], delivered: bool) -> None:
    await site.up()
    for switch in switches:
        at_first_move(site, switch, delivered, functools.partial(cut_for_a_second, site, switch))
    site.circuit.fault("n1")
    await site.until(lambda: all("is lost" in site.drivers[it].log.read_text() for it in switches), "each is cut")


@case
async def each_connection_is_cut_with_the_answer_on_its_way(site: Site) -> None:
    await fault_and_cut_at_first_move(site, ["N1", "T"], delivered=True)
    await healed(site)


@case
async def an_open_that_is_lost_on_its_way_is_decided_on_again(site: Site) -> None:
    await fault_and_cut_at_first_move(site, ["N1"], delivered=False)
    await healed(site)


@case
async def a_slow_close_whose_answer_is_lost_is_sent_once(site: Site) -> None:
    site.motor_ms["T"] = 6000
    await fault_and_cut_at_first_move(site, ["T"], delivered=True)
    await healed(site)


@case
async def a_close_that_is_lost_on_its_way_waits_for_a_person_to_end_it(site: Site) -> None:
    await fault_and_cut_at_first_move(site, ["T"], delivered=False)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {"N1": ["open"]}, site.moves()
    end_move = [site.protocol, "end-move", *site.place("T")]
    status, text = await site.run(*end_move)
    assert status == 2 and "another driver" in text, text
    await site.drivers["T"].stop()
    # A person takes longer than any gap that the counters vouch for.
    await asyncio.sleep(3)
    assert await site.run(*end_move) == (0, "The move is forgotten, and the switch is held\n")
    assert await site.run(*end_move) == (0, "No move was under way\n")
    site.drivers["T"].wanted = True
    await site.answers("switch T", "held", True)
    await site.all_ready()
    assert site.moves() == {"N1": ["open"]}, site.moves()
    assert await site.order("close T") == "done"
    await healed(site)


@case
async def a_connection_is_reset_under_fault_current(site: Site) -> None:
    await site.up()
    site.circuit.fault("n1")
    later(0.05, site.relays["BN"].cut_wires)
    await healed(site)


@polled_case
async def an_opening_at_the_panel_that_no_driver_saw_is_held_through_a_loss_of_supply(site: Site) -> None:
    await site.up()
    await site.drivers["BN"].stop()
    site.relays["BN"].place(False)
    site.drivers["BN"].wanted = True
    await site.answers("switch BN", "held", True)
    for service in [site.drivers["BN"], site.nodes["BN"]]:
        await service.stop()
    (site.folder / "BN.page").unlink()
    shutil.rmtree(site.folder / "fleet/controllers/BN/disk")
    site.drivers["BN"].wanted = site.nodes["BN"].wanted = True
    await site.answers("switch BN", "held", True)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {} and site.relays["BN"].blocked, site.moves()
    assert await site.order("close BN") == "done"
    await site.answers("why n2", "state", "live")
    assert site.moves() == {"BN": ["close"]}, site.moves()


@polled_case
async def an_unseen_trip_feeds_nothing_if_the_relay_may_have_lost_count(site: Site) -> None:
    del site.map["counters_outlast_restart"]
    await site.up()
    await site.drivers["BN"].stop()
    site.circuit.fault("n1")
    await asyncio.sleep(0.5)
    site.drivers["BN"].wanted = True
    await site.answers("switch BN", "held", True)
    await asyncio.sleep(QUIET_S)
    assert "n2" not in site.circuit.paths, site.moves()
    # The indicator's age is unknown, so n1 is only in doubt, and it is for the operator to cut it off.
    assert await site.order("close T") == "refused"
    assert await site.order("open N1") == "done"
    assert await site.order("close T") == "done" and "n2" in site.circuit.paths


@case
async def stale_points_stop_the_controller_until_they_are_fresh(site: Site) -> None:
    await site.up()
    site.relays["T"].frozen, starts = True, site.nodes["T"].starts
    await site.until(lambda: site.nodes["T"].starts > starts, "the controller stops")
    site.circuit.fault("n1")
    await asyncio.sleep(3)
    assert "T" not in site.moves() and "stale" in site.drivers["T"].log.read_text()
    site.relays["T"].frozen = False
    await healed(site)


@case
async def a_frozen_driver_drops_the_move_that_waited_for_it(site: Site) -> None:
    await site.up()
    words = await site.take_over_port("N1")
    site.drivers["N1"].signal(signal.SIGSTOP)
    await asyncio.sleep(0.1)
    command_open(words)
    await asyncio.sleep(1)
    site.drivers["N1"].signal(signal.SIGCONT)
    await site.until(lambda: words[32] == 0 or site.moves(), "the driver wakes")
    assert site.moves() == {}, site.moves()


@case
async def a_restarted_driver_shows_the_move_that_is_under_way_and_knows_it_for_its_own(site: Site) -> None:
    site.grid["switches"][1]["operate_ms"] = 4000
    await site.up()
    words = await site.take_over_port("N1")
    at_first_move(site, "N1", True, site.drivers["N1"].signal)
    command_open(words)
    await site.until(lambda: words[32] == 0, "the driver restarts")
    assert words[10] & 0xFF == 2 or not site.relays["N1"].closed, "it is travelling"
    await site.until(lambda: words[10] & 0xFF == 0 and words[8] % 2 == 0, "it is open")
    assert (words[14] & 0xFF, words[15]) == (0, 0x0202), "with no hold, a command stopped it feeding side B"


async def will_not_move(site: Site, why: str) -> None:
    await site.up()
    setattr(site.relays["N1"], why, True)
    await asyncio.sleep(0.5)
    assert await site.order("open N1") == "refused"
    assert site.moves() == {} and (await site.ask("switch N1"))["position"] == "closed"
    setattr(site.relays["N1"], why, False)
    await asyncio.sleep(2)
    assert await site.order("open N1") == "done"


@case
async def an_order_is_refused_in_local_mode(site: Site) -> None:
    await will_not_move(site, "local")


@case
async def an_order_is_refused_if_the_relay_refuses_it(site: Site) -> None:
    await will_not_move(site, "refuses")


@case
async def a_temporary_fault_moves_nothing_and_a_tag_blocks_reclosing(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [300, 1000]
    await site.up()
    site.circuit.fault("n1", temporary=True)
    await asyncio.sleep(3)
    assert site.moves() == {} and "n2" in site.circuit.paths, site.moves()
    assert await site.order("tag n1") == "done" and site.relays["BN"].blocked
    assert await site.order("untag n1") == "done"
    await site.until(lambda: not site.relays["BN"].blocked, "reclosing is allowed")
    site.circuit.fault("n1")
    await healed(site)
    assert site.relays["BN"].trips == 4


@case
@only_for("modbus")
async def an_address_that_the_relay_lacks_is_named(site: Site) -> None:
    site.map["points"]["kw"]["address"] = 300
    await site.install()
    status, text = await site.run(*site.driver_words("BN"))
    assert status == 2 and "points.kw" in text and not (site.folder / "BN.page").exists(), text


@case
@only_for("modbus")
async def a_control_that_the_relay_lacks_is_named(site: Site) -> None:
    for control in ["do_open", "reset_flags", "block_reclosing"]:
        site.map["points"][control]["address"] += 300
        if control == "do_open":
            await site.install()
        (site.folder / "map.json").write_text(json.dumps(site.map))
        status, text = await site.run(*site.driver_words("BN"))
        assert status == 2 and f"points.{control}" in text, text
        site.map["points"][control]["address"] -= 300


@case
async def a_switch_that_is_opened_at_its_panel_on_its_way_open_is_held(site: Site) -> None:
    await site.up()
    at_first_move(site, "N1", True, site.relays["N1"].open_at_panel)
    site.circuit.fault("n1")
    await site.answers("switch N1", "held", True)
    site.circuit.faults.clear()
    await site.run("ask", "fleet", "repaired", "n1")
    await asyncio.sleep(QUIET_S)
    assert "close" not in site.relays["N1"].moves and "n2" not in site.circuit.paths, site.moves()


@case
async def another_switch_s_relay_is_refused(site: Site) -> None:
    await site.install()
    own, other = site.relays["BN"], site.relays["BS"]
    own.address = other.address
    status, text = await site.run(*site.driver_words("BN"))
    assert status == 2 and all(str(word) in text for word in ["points.serial", own.serial, other.serial]), text
    assert not other.blocked and not (site.folder / "BN.page").exists()


@case
async def a_relay_that_is_swapped_under_a_running_driver_is_not_moved(site: Site) -> None:
    await site.up()
    site.relays["N1"].serial = site.relays["BS"].serial
    await site.until(lambda: "points.serial" in site.drivers["N1"].log.read_text(), "the driver refuses it")
    _, text = await site.run("ask", "fleet", "open", "N1")
    assert site.moves() == {}, text


@polled_case
async def relays_that_are_slow_or_busy_or_lack_single_writes_restart_nothing(site: Site) -> None:
    await site.install()
    breaker, switch, tie = (site.relay(name, ModbusRelay) for name in ["BN", "N1", "T"])
    breaker.answer_s = tie.answer_s = 0.1
    switch.busy_every, switch.lacks_single_writes = 5, True
    await site.start()
    site.circuit.fault("n1")
    await healed(site)
    assert not any("is lost" in driver.log.read_text() for driver in site.drivers.values())


@case
async def a_tag_counts_only_while_the_relay_really_blocks_reclosing(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [300]
    await site.up()
    relay = site.relays["BN"]
    relay.local = relay.ignores_controls = True
    assert await site.order("tag n1 --at BN") == "interrupted"
    relay.local = relay.ignores_controls = False
    assert await site.order("tag n1 --at BN") == "done" and relay.blocked
    await asyncio.sleep(2)
    relay.blocked = False
    await site.until(lambda: relay.blocked, "the block is sent again")


@case
async def a_tag_is_kept_apart_from_the_relay_s_own(site: Site) -> None:
    await site.up()
    site.relays["N1"].tagged = True
    await asyncio.sleep(0.5)
    assert await site.order("tag n2 --at N1") == "done"
    assert await site.order("untag n2 --at N1") == "refused"
    site.relays["N1"].tagged = False
    site.circuit.fault("n1")
    await asyncio.sleep(QUIET_S)
    assert "T" not in site.moves(), site.moves()


@case
async def a_relay_whose_dead_times_the_grid_lacks_does_not_reclose(site: Site) -> None:
    await site.up()
    site.relays["BN"].reclose_ms = [300]
    site.circuit.fault("n1")
    await healed(site)
    assert site.relays["BN"].trips == 1


@case
async def new_latches_block_reclosing_while_a_neighbour_is_unheard(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [300]
    await site.install()
    site.launch("BN")
    await site.until(lambda: site.relays["BN"].blocked, "reclosing is blocked")
    for switch in ["N1", "T", "BS"]:
        site.launch(switch)
    await site.until(lambda: not site.relays["BN"].blocked, "reclosing is allowed")


@case
async def a_block_that_the_latches_know_nothing_of_stays_until_the_controller_lifts_it(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [300]
    await site.up()
    latches = site.folder / "BN.state/latches.json"
    await site.until(lambda: '"reclose_block": false' in latches.read_text(), "the first block is lifted")
    for service in [site.nodes["BN"], site.drivers["BN"]]:
        await service.stop()
    await site.until(lambda: not site.relays["BN"].wires, "the connection has ended")
    site.relays["BN"].blocked = site.drivers["BN"].wanted = True
    await site.until(lambda: '"reclose_block": true' in latches.read_text(), "the block is kept")
    assert site.relays["BN"].blocked
    site.nodes["BN"].wanted = True
    await site.until(lambda: not site.relays["BN"].blocked, "reclosing is allowed")


@case
async def swapped_ends_are_followed_when_only_the_controller_is_restarted(site: Site) -> None:
    await site.up()
    site.grid["switches"][1]["ends"] = site.grid["switches"][1]["ends"][::-1]
    (site.folder / "grid.json").write_text(json.dumps(site.grid))
    assert (await site.run("provision", "grid.json", "addresses.csv", "--out", "fleet"))[0] == 0
    for node in site.nodes.values():
        await node.stop()
        node.wanted = True
    await site.all_ready()
    site.circuit.fault("n2")
    if "log" not in site.map:
        # Polls can't rule out a second fault above the first.
        await is_told(site, "why n1", "`repaired n1` ends the doubt")
        assert await site.order("repaired n1") == "done"
    await site.until(lambda: site.relays["BN"].moves and site.relays["BN"].closed, "the breaker closes again")
    assert site.moves() == {"N1": ["open"], "BN": ["close"]}, site.moves()


@case
async def a_disk_that_hangs_for_a_while_stops_no_controller(site: Site) -> None:
    disk = SlowDisk()
    site.wrappers["N1"] = disk.spawn
    await site.up()
    disk.hangs = True
    starts = site.nodes["N1"].starts
    site.circuit.fault("n1")
    await asyncio.sleep(3)
    assert site.nodes["N1"].starts == starts and site.moves() == {}, site.moves()
    disk.hangs = False
    await healed(site)


@case
async def an_open_that_lands_after_it_is_overdue_is_held(site: Site) -> None:
    """A person may as well have finished it. No controller runs, since an open that is sent again has its time again."""
    site.motor_ms["N1"] = 600_000
    await site.up()
    words = await site.take_over_port("N1")
    command_open(words)
    await site.until(lambda: words[13] >> 16 & 0xFF == 1, "the open is overdue")
    site.relays["N1"].land(False)
    await site.until(lambda: words[10] & 0xFF == 0, "it is open")
    site.nodes["N1"].wanted = True
    await site.answers("switch N1", "held", True)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {"N1": ["open"]}, site.moves()
    assert await site.order("close T") == "done"


@logged_case
async def a_new_computer_that_hears_only_of_a_hold_and_not_of_its_release_sets_it_again(site: Site) -> None:
    """It can't tell that from a hold that still stands."""
    await site.up()
    assert await site.order("open T") == "done"
    await asyncio.sleep(1)
    await site.nodes["BS"].stop()
    assert await site.order("release T") == "done"
    for service in [site.nodes["N1"], site.nodes["T"], site.drivers["T"]]:
        await service.stop()
    for folder in ["T.state", "fleet/controllers/T/disk"]:
        shutil.rmtree(site.folder / folder)
    (site.folder / "T.page").unlink()
    assert (await site.run(site.protocol, "commission", *site.place("T")))[0] == 0
    site.nodes["BS"].wanted = site.nodes["T"].wanted = site.drivers["T"].wanted = True
    await site.answers("switch T", "held", True)
    site.nodes["N1"].wanted = True
    await site.all_ready()
    assert await site.order("release T") == "done"


@logged_case
async def a_fault_behind_a_new_stores_hold_is_a_suspect_until_it_is_repaired(site: Site) -> None:
    await site.up()
    site.circuit.fault("n2")
    await site.answers("why n2", "state", "faulted")
    await site.until(lambda: "BN" in site.moves() and site.relays["BN"].closed, "the breaker closes again")
    await site.answers("why n1", "state", "live")
    await replace_store(site, "N1")
    await site.answers("switch N1", "held", True)
    await site.answers("why n2", "suspect", True)
    assert await site.order("repaired n2 --yes") == "done"
    await site.answers("why n2", "suspect", False)


@logged_case
async def a_new_stores_suspect_is_told_under_a_hold_further_up(site: Site) -> None:
    await site.up()
    assert await site.order("open BN") == "done"
    await site.answers("why n2", "suspect", False)
    await replace_store(site, "N1")
    await site.answers("why n2", "suspect", True)
    assert await site.order("repaired n2 --yes") == "done"
    await site.answers("why n2", "suspect", False)


@case
async def a_close_that_lands_after_it_is_overdue_is_logged_as_nobody_s(site: Site) -> None:
    """Somebody else may have closed it by hand."""
    await site.up()
    assert await site.order("open N1 --as ana") == "done"
    site.relays["N1"].operate_ms = 3000
    await site.ask("close N1 --as ben")
    await site.answers("switch N1", "position", "closed")
    newest = (await site.run("ask", "fleet", "log", "N1"))[1].splitlines()[-1]
    assert "closed" in newest and "ben" not in newest and "ana" not in newest, newest
