"""The list of cases, and what they share."""

import functools
from collections.abc import Awaitable, Callable

from site_under_test import Site

Case = Callable[[Site], Awaitable[None]]
CASES: dict[str, Case] = {}
# The protocol of each case that is not for all.
ONLY_FOR: dict[Case, str] = {}
# Longer than the controllers may take to restore.
QUIET_S = 6


def logged_case(test: Case) -> Case:
    CASES[test.__name__] = test
    return test


def only_for(protocol: str) -> Callable[[Case], Case]:
    def mark(test: Case) -> Case:
        ONLY_FOR[test] = protocol
        return test

    return mark


def polled_case(test: Case) -> Case:
    @functools.wraps(test)
    async def with_no_log(site: Site) -> None:
        site.poll_only()
        await test(site)

    CASES[f"{test.__name__}, polled"] = only_for("modbus")(with_no_log)
    return test


def case(test: Case) -> Case:
    """It is tried with the log, and without."""
    return polled_case(logged_case(test))


async def healed(site: Site) -> None:
    """After a fault on n1. Each relay got its one command once."""
    await site.until(lambda: site.relays["T"].closed, "the tie closes")
    await site.answers("switch T", "position", "closed")
    await site.all_ready()
    assert "n2" in site.circuit.paths
    assert site.moves() == {"N1": ["open"], "T": ["close"]}, site.moves()


def at_first_move(site: Site, switch: str, delivered: bool, mishap: Callable[[], None]) -> None:
    def once(_move: str, is_delivered: bool) -> None:
        if is_delivered == delivered:
            site.relays[switch].on_move = lambda move, delivered: None
            mishap()

    site.relays[switch].on_move = once
