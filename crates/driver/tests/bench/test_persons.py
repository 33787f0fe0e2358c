"""What a person does at the switch is never lost."""

import asyncio
from collections.abc import Callable
from unittest.mock import patch

from cases import QUIET_S, at_first_move, healed, logged_case, only_for
from dnp3_relay import Dnp3Relay
from site_under_test import Site, eventually
from slow_disk import SlowDisk
from test_commissioning import check_words
from test_log import gap_is_named
from test_slow_relays import isolate_with_the_tie_stopped, slow_down


async def tie_stays_open(site: Site) -> None:
    await site.answers("switch T", "held", True)
    await site.all_ready()
    site.circuit.fault("n1")
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {"N1": ["open"]}, site.moves()


async def handle_outlasts(site: Site, mishap: Callable[[], None]) -> None:
    tie = site.relays["T"]
    await site.drivers["T"].stop()
    mishap()
    tie.pull_handle()
    await asyncio.sleep(0.3)
    tie.raise_handle()
    site.drivers["T"].wanted = True
    await gap_is_named(site, "T", "has a gap")
    await tie_stays_open(site)


@logged_case
async def a_logged_handle_holds_though_the_clock_was_set_back(site: Site) -> None:
    await site.up()
    log = site.relays["T"].log
    await handle_outlasts(site, lambda: setattr(log, "clock_ahead_s", log.clock_ahead_s - 60))


@logged_case
async def a_logged_handle_holds_though_the_relay_has_restarted(site: Site) -> None:
    await site.up()
    await handle_outlasts(site, lambda: site.relays["T"].log.add("start"))


@logged_case
@only_for("modbus")
async def a_logged_handle_holds_though_the_log_has_overflowed(site: Site) -> None:
    await site.up()

    def flood() -> None:
        for _ in range(600):
            site.relays["T"].log.add("other")

    await handle_outlasts(site, flood)


@logged_case
async def a_handle_holds_though_both_its_events_are_lost_in_a_gap(site: Site) -> None:
    await site.up()
    tie = site.relays["T"]
    await site.drivers["T"].stop()
    tie.pull_handle()
    tie.raise_handle()
    await asyncio.sleep(0.3)
    for switch in ["T", "BN"]:
        for _ in range(600):
            site.relays[switch].log.add("other")
    site.drivers["T"].wanted = True
    for switch in ["T", "BN"]:
        await gap_is_named(site, switch, "overflowed")
    await site.all_ready()
    assert not (await site.ask("switch BN"))["held"]
    await tie_stays_open(site)


@logged_case
@only_for("dnp3")
async def a_handle_holds_across_a_gap_that_a_long_backlog_makes(site: Site) -> None:
    await site.install()
    tie = site.relay("T", Dnp3Relay)
    tie.log.capacity = 2000
    tie.restart()
    await site.start()
    for is_pulled in [True, False]:
        await site.drivers["T"].stop()
        if is_pulled:
            tie.pull_handle()
            await asyncio.sleep(0.3)
            tie.raise_handle()
        for _ in range(1100):
            await asyncio.sleep(0.002)
            tie.sagged[0] = not tie.sagged[0]
            tie.log.follow(tie.statuses())
        await site.change_map("T")
        assert (await site.ask("switch T"))["held"] == is_pulled
        assert await site.order("release T") == "done"


@logged_case
@only_for("dnp3")
async def a_check_without_the_drivers_store_takes_no_event(site: Site) -> None:
    await site.up()
    tie = site.relays["T"]
    await site.drivers["T"].stop()
    tie.pull_handle()
    await asyncio.sleep(0.3)
    tie.raise_handle()
    (site.folder / "other.state").mkdir()
    # The last are more than one answer holds.
    for state, events, status in [("lost.state", 12, 0), ("other.state", 0, 0), ("lost.state", 170, 2)]:
        for _ in range(events):
            tie.log.add("other")
        found, text = await site.run(*(word.replace("T.state", state) for word in check_words(site, "T")))
        assert found == status and (status == 0 or "--state" in text), text
    site.drivers["T"].wanted = True
    await tie_stays_open(site)


@logged_case
async def an_open_at_the_panel_that_a_close_passes_is_carried_out_after_it(site: Site) -> None:
    await site.up()
    tie = site.relays["T"]
    at_first_move(site, "T", False, tie.open_at_panel)
    site.circuit.fault("n1")
    await site.until(lambda: tie.moves == ["close", "open"] and not tie.closed, "the tie opens again")
    await asyncio.sleep(QUIET_S)
    assert tie.moves == ["close", "open"] and (await site.ask("switch T"))["held"]


@logged_case
@only_for("modbus")
async def a_close_that_waits_for_the_disk_lapses_at_a_hold_that_one_slow_reading_brings(site: Site) -> None:
    disk = SlowDisk()
    site.wrappers["T"] = disk.spawn
    await isolate_with_the_tie_stopped(site)
    slow_down(site, "T", 0.06)
    disk.sync_s = 0.25
    order = asyncio.create_task(site.ask("automation on BS"))
    await site.until(lambda: (site.folder / "T.page").read_bytes()[80] == 2, "the driver takes the close")
    site.relays["T"].open_at_panel()
    await order
    await site.answers("switch T", "held", True)
    await asyncio.sleep(3)
    assert site.moves() == {"N1": ["open"]}, site.moves()


@logged_case
@only_for("modbus")
async def a_relay_s_restart_holds_its_open_tie_until_that_is_released(site: Site) -> None:
    site.grid["switches"][2]["reclose_ms"] = [500]
    await site.install()
    tie = site.relays["T"]
    tie.openings = 3
    await site.start()
    await site.drivers["T"].stop()
    tie.changes, tie.openings = [0, 0], 0
    tie.log.add("start")
    await site.change_map("T")
    assert (await site.ask("switch T"))["held"]
    assert await site.order("release T") == "done"
    site.circuit.fault("n1")
    await healed(site)


async def tag_is_shown(site: Site, confirmed: bool, question: str = "tags") -> None:
    async def holds() -> bool:
        return {tag["confirmed"] for tag in (await site.ask(question))["tags"]} == {confirmed}

    await eventually(holds, f"the tag never had confirmed = {confirmed}")


@logged_case
async def a_tag_is_not_confirmed_while_a_person_has_unblocked_the_recloser_above(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [1000]
    await site.up()
    breaker = site.relays["BN"]
    assert (await site.ask("tag n2"))["done"]
    breaker.local, breaker.blocked = True, False
    await tag_is_shown(site, confirmed=False)
    breaker.local = False
    await tag_is_shown(site, confirmed=True)
    assert breaker.blocked


async def close_passes_a_panel_open(site: Site, local: bool) -> None:
    """The driver can't make up for it: the tie is in local mode, or else refuses."""
    site.grid["switches"][2]["operate_ms"] = 1000
    await site.up()
    tie = site.relays["T"]
    site.circuit.fault("n1")
    await site.until(lambda: tie.moves, "the tie is told to close")
    tie.set_local(local)
    tie.refuses = not local
    tie.open_at_panel()
    await site.answers("switch T", "position", "closed")
    await asyncio.sleep(2)
    tie.refuses = False


@logged_case
async def a_breaker_that_is_closed_again_at_its_panel_loses_its_hold_in_local_mode(site: Site) -> None:
    await site.up()
    breaker = site.relays["BN"]
    breaker.set_local(True)
    breaker.open_at_panel()
    await site.answers("switch BN", "held", True)
    breaker.land(True)
    await site.answers("switch BN", "held", False)


@logged_case
async def a_refused_open_keeps_its_hold_and_no_new_connection_tries_it_again(site: Site) -> None:
    await close_passes_a_panel_open(site, local=False)
    tie = site.relays["T"]
    tie.cut_wires()
    await asyncio.sleep(4)
    assert tie.closed and (await site.ask("switch T"))["held"], tie.moves


@logged_case
async def a_refused_open_is_tried_again_at_the_next_return_to_remote(site: Site) -> None:
    await close_passes_a_panel_open(site, local=False)
    tie = site.relays["T"]
    tie.set_local(True)
    await asyncio.sleep(1)
    assert tie.closed
    tie.set_local(False)
    await site.answers("switch T", "position", "open")
    assert (await site.ask("switch T"))["held"]


async def order_ends_the_owed_open(site: Site, order: str) -> None:
    await close_passes_a_panel_open(site, local=True)
    tie = site.relays["T"]
    assert await site.order(order) == "done"
    tie.set_local(False)
    await asyncio.sleep(3)
    assert tie.moves == ["close"] and not (await site.ask("switch T"))["held"], tie.moves


@logged_case
async def a_done_close_ends_an_owed_open(site: Site) -> None:
    await order_ends_the_owed_open(site, "close T")


@logged_case
async def a_done_release_ends_an_owed_open(site: Site) -> None:
    await order_ends_the_owed_open(site, "release T")


async def order_meets_the_owed_open(site: Site, order: str) -> None:
    await close_passes_a_panel_open(site, local=True)
    tie = site.relays["T"]
    tie.set_local(False)
    await site.until(lambda: "open" in tie.moves, "the tie is told to open")
    await asyncio.sleep(0.2)
    answer = (await site.ask(order))["orders"][0]
    assert (answer["outcome"], answer.get("reason")) == ("refused", "held_open"), answer
    assert not tie.closed and (await site.ask("switch T"))["held"]
    assert await site.order(order) == "done"
    await site.answers("switch T", "position", "closed")


@logged_case
async def a_close_is_not_done_during_an_owed_open(site: Site) -> None:
    await order_meets_the_owed_open(site, "close T")


@logged_case
async def a_release_is_not_done_during_an_owed_open(site: Site) -> None:
    await order_meets_the_owed_open(site, "release T")


@logged_case
async def an_open_in_local_mode_that_a_close_passes_is_carried_out_in_remote(site: Site) -> None:
    await close_passes_a_panel_open(site, local=True)
    tie = site.relays["T"]
    assert tie.moves == ["close"] and (await site.ask("switch T"))["held"]
    tie.set_local(False)
    await site.answers("switch T", "position", "open")
    await asyncio.sleep(QUIET_S)
    assert tie.moves == ["close", "open"] and (await site.ask("switch T"))["held"]


async def owed_open_follows_a_lockout(site: Site, local: bool, refuses: bool = False) -> None:
    site.grid["sections"].append({"id": "n3", "load_kw": 100})
    site.grid["switches"].append(site.grid["switches"][1] | {"id": "N2", "ends": ["n2", "n3"]})
    site.grid["switches"][1]["operate_ms"] = 1000
    await site.up()
    switch, was_closed = site.relays["N1"], []
    site.relays["BN"].on_move = lambda move, delivered: was_closed.append(switch.closed)
    assert await site.order("open N1") == "done"
    site.circuit.fault("n3")
    close = asyncio.create_task(site.order("close N1"))
    await site.until(lambda: "close" in switch.moves, "N1 is told to close")
    await asyncio.sleep(0.2)
    switch.set_local(local)
    switch.open_at_panel()
    switch.refuses = refuses
    await close
    if refuses:
        await asyncio.sleep(4)
        assert not was_closed, "BN was told to close while the open was refused"
        switch.set_local(True)
        switch.refuses = False
    await asyncio.sleep(4 * (local or refuses))
    switch.set_local(False)
    await site.until(lambda: was_closed, "BN is told to close")
    assert not any(was_closed) and (await site.ask("switch N1"))["held"]
    site.circuit.hazards.remove("N1 closed onto a fault")


@logged_case
async def an_owed_open_is_made_before_its_line_is_fed_again(site: Site) -> None:
    await owed_open_follows_a_lockout(site, local=False)


@logged_case
async def an_open_that_is_owed_after_a_lockout_is_made_back_in_remote(site: Site) -> None:
    await owed_open_follows_a_lockout(site, local=True)


@logged_case
async def an_owed_open_that_is_refused_after_a_lockout_keeps_its_line_dark(site: Site) -> None:
    await owed_open_follows_a_lockout(site, local=False, refuses=True)


@logged_case
async def a_close_that_a_handle_follows_at_once_is_done_and_logged(site: Site) -> None:
    await site.up()
    await close_n1_before_its_handle(site)


@logged_case
async def a_dead_switchs_close_that_a_handle_follows_at_once_is_done_and_logged(site: Site) -> None:
    await site.up()
    assert await site.order("open BN") == "done"
    await close_n1_before_its_handle(site)


async def close_n1_before_its_handle(site: Site) -> None:
    assert await site.order("open N1") == "done"
    await asyncio.sleep(1.5)
    switch, land = site.relays["N1"], site.relays["N1"].land
    switch.shows_travel = False

    def land_before_the_handle(closed: bool) -> None:
        land(closed)
        asyncio.get_running_loop().call_later(0.02, switch.pull_handle)

    with patch.object(switch, "land", land_before_the_handle):
        assert await site.order("close N1") == "done"
    events = [it["event"] for it in (await site.ask("events"))["events"] if it["switch"] == "N1"]
    assert [it for it in events if it in ("opened", "closed")] == ["opened", "closed", "opened"], events
    switch.raise_handle()
    await asyncio.sleep(QUIET_S)
    assert site.moves()["N1"] == ["open", "close"] and (await site.ask("switch N1"))["held"]
    assert site.moves().keys() <= {"N1", "BN"} and "close" not in site.moves().get("BN", [])


@logged_case
async def orders_are_served_while_the_handle_is_down_on_jammed_contacts(site: Site) -> None:
    await site.up()
    site.relays["BN"].handle_down = True
    site.relays["BN"].lock_out()
    await site.answers("switch BN", "handle_down", True)
    assert (await site.ask("tag n1 --at BN"))["done"]
    assert await site.order("automation off BN") == "done"
    assert await site.order("release BN") == "refused"


@logged_case
async def a_refusal_in_local_mode_ends_with_it(site: Site) -> None:
    await site.up()
    site.relays["N1"].set_local(True)
    await site.answers("switch N1", "local", True)
    assert await site.order("open N1") == "refused"
    site.relays["N1"].set_local(False)
    await site.answers("status", "conditions", [])
