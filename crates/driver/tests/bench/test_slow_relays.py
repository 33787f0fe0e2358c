"""A reading that is old is not taken for the present."""

import asyncio
import itertools
import time

from cases import QUIET_S, Case, logged_case, only_for
from modbus_relay import ModbusRelay
from site_under_test import Site
from test_commissioning import check, check_words


def modbus_case(test: Case) -> Case:
    return logged_case(only_for("modbus")(test))


def slow_down(site: Site, switch: str, answer_s: float) -> None:
    site.relay(switch, ModbusRelay).answer_s = answer_s


async def isolate_with_the_tie_stopped(site: Site) -> None:
    await site.up()
    assert await site.order("automation off BS") == "done"
    site.circuit.fault("n1")
    await site.answers("switch N1", "position", "open")
    await asyncio.sleep(1)


@modbus_case
async def a_backlog_in_the_log_hides_no_handle(site: Site) -> None:
    await isolate_with_the_tie_stopped(site)
    slow_down(site, "N1", 0.01)
    for _ in range(400):
        site.relays["N1"].log.add("other")
    await asyncio.sleep(0.3)
    site.relays["N1"].pull_handle()
    await asyncio.sleep(2)
    shown = await site.ask("switch N1", 1000)
    assert shown.get("held") or not shown.get("ready"), shown
    await site.ask("automation on BS")
    await site.answers("switch N1", "held", True)
    await asyncio.sleep(QUIET_S)
    assert site.moves() == {"N1": ["open"]}, site.moves()


@modbus_case
async def a_backlog_is_read_over_a_line_that_keeps_losing_answers(site: Site) -> None:
    await site.up()
    relay, answers = site.relay("N1", ModbusRelay), itertools.count(1)

    def lose_some_of_the_backlog(answer: bytes) -> bytes:
        is_behind = relay.log.selected != relay.log.records[-1]
        return b"" if is_behind and next(answers) % 200 == 0 else answer

    relay.garble = lose_some_of_the_backlog
    for _ in range(400):
        relay.log.add("other")
    relay.pull_handle()
    await site.answers("switch N1", "held", True)
    assert "no answer" in site.drivers["N1"].log.read_text()


@modbus_case
async def a_slow_relays_old_position_is_not_shown(site: Site) -> None:
    await site.up()
    slow_down(site, "BN", 0.05)
    site.circuit.fault("n1")
    await site.until(lambda: not site.relays["BN"].closed, "the breaker trips")
    await asyncio.sleep(0.5)
    until = time.monotonic() + 2
    while time.monotonic() < until:
        assert (await site.ask("switch BN", 300)).get("position") != "closed"


@modbus_case
async def what_a_slow_relay_tells_late_is_not_timed(site: Site) -> None:
    await site.up()
    slow_down(site, "BN", 0.04)
    await asyncio.sleep(2)
    site.relays["BN"].pull_handle()
    await site.answers("switch BN", "position", "open")
    await asyncio.sleep(1)
    events = [it for it in (await site.ask("events"))["events"] if it["switch"] == "BN"]
    timed = [it["timed"] for it in events if it["position"] == "open" or it["event"] == "held"]
    assert timed and not any(timed), events


@modbus_case
async def a_relay_is_unfit_for_as_long_as_it_is_too_slow(site: Site) -> None:
    await site.install()
    slow_down(site, "N1", 0.04)
    status, verdicts = await check(site, *check_words(site, "N1"))
    assert verdicts["fitness"] == "untested", verdicts
    status, verdicts = await check(site, *check_words(site, "N1"), "--read-log")
    assert (status, verdicts["fitness"]) == (1, "failed"), verdicts
    await site.start_advising()
    await site.answers("switch N1", "unfit_to_close", True)
    slow_down(site, "N1", 0)
    await site.answers("switch N1", "unfit_to_close", False)
