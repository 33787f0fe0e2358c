"""What is answered and dated while disks are slow, against what the relays really did."""

import asyncio
import signal
import time
from dataclasses import dataclass
from datetime import datetime

from cases import logged_case
from circuit import Relay
from site_under_test import Site, eventually
from slow_disk import SlowDisk

# docs/dispatch.md: a timed move is stamped within 250 ms. The bench's contacts and scheduling add to that.
STAMP_S = 0.5
# docs/scada.md: a freeze of under this may go unnoticed, and a move is then dated at its end.
UNNOTICED_S = 1.25


@dataclass(frozen=True)
class Move:
    at: float
    closed: bool


def watch_contacts(relay: Relay) -> list[Move]:
    moves: list[Move] = []
    place = relay.place

    def note_and_place(closed: bool) -> None:
        if closed != relay.closed:
            moves.append(Move(time.time(), closed))
        place(closed)

    relay.place = note_and_place  # type: ignore[method-assign]
    return moves


def give_disks(site: Site, switch: str) -> tuple[SlowDisk, SlowDisk]:
    """Those of its driver and of its controller."""
    driver, node = SlowDisk(), SlowDisk()
    site.wrappers[switch], site.node_wrappers[switch] = driver.spawn, node.spawn
    return driver, node


async def until_done(site: Site, order: str) -> None:
    async def is_done() -> bool:
        return any(it["outcome"] == "done" for it in (await site.ask(order)).get("orders", []))

    await eventually(is_done, f"`{order}` was never done")


@logged_case
async def a_close_behind_a_slow_disk_is_never_both_refused_and_carried_out(site: Site) -> None:
    driver, node = give_disks(site, "N1")
    await site.up()
    contacts, outcomes = watch_contacts(site.relays["N1"]), []
    # Round the times at which a driver gives up, an order is due, and an order's time is up.
    for driver_s, node_s in [(0, 0.5), (0, 2.5), (0, 4.5), (0, 9), (0.2, 0), (0.5, 2.5), (1.5, 0), (2.5, 2.5)]:
        await until_done(site, "open N1")
        await site.all_ready()
        contacts.clear()
        driver.sync_s, node.sync_s = driver_s, node_s
        orders = (await site.ask("close N1", 20_000)).get("orders", [])
        outcome, was_closed = orders[0]["outcome"] if orders else "unanswered", site.relays["N1"].closed
        driver.sync_s = node.sync_s = 0
        await site.all_ready()
        await asyncio.sleep(2)
        story = f"syncs of {driver_s} s and {node_s} s: {orders}, and the contacts made {contacts}"
        assert outcome != "done" or was_closed, story
        assert outcome != "refused" or not contacts, story
        assert len(contacts) <= 1, story
        outcomes.append(outcome)
    print(f"the closes were answered {outcomes}")
    assert "done" in outcomes and set(outcomes) != {"done"}, outcomes


@logged_case
async def a_trip_is_dated_truly_or_not_at_all_through_slow_disks_freezes_and_restarts(site: Site) -> None:
    driver, node = give_disks(site, "BN")
    await site.install()
    await site.start_advising()
    contacts = watch_contacts(site.relays["BN"])

    def slow(disk: SlowDisk, sync_s: float) -> None:
        disk.sync_s = sync_s

    mishaps = {
        "nothing": lambda: None,
        "a slow controller's disk": lambda: slow(node, 2.5),
        "a slow driver's disk": lambda: slow(driver, 0.4),
        "a very slow driver's disk": lambda: slow(driver, 2.5),
        "a frozen controller": lambda: site.nodes["BN"].signal(signal.SIGSTOP),
        "a frozen driver": lambda: site.drivers["BN"].signal(signal.SIGSTOP),
        "a killed controller": lambda: site.nodes["BN"].signal(),
        "a killed driver": lambda: site.drivers["BN"].signal(),
        "a cut wire": site.relays["BN"].cut_wires,
    }
    timed = []
    for name, mishap in mishaps.items():
        began = time.time()
        contacts.clear()
        mishap()
        site.circuit.fault("n1")
        await asyncio.sleep(UNNOTICED_S + 1.5)
        driver.sync_s = node.sync_s = 0
        for service in [site.nodes["BN"], site.drivers["BN"]]:
            service.signal(signal.SIGCONT)
        await site.all_ready()
        await site.answers("switch BN", "position", "open")
        events = [it for it in (await site.ask("events"))["events"] if it["switch"] == "BN"]
        told = [(datetime.fromisoformat(it["at"]).timestamp(), it) for it in events]
        trips = [(at, it) for at, it in told if at > began - STAMP_S and it["event"] in ("tripped", "opened")]
        assert len(trips) == len(contacts) == 1, f"after {name}: {events}, and the contacts made {contacts}"
        (at, trip), slack_s = trips[0], trips[0][1]["error_ms"] / 1000
        late_s = at - contacts[0].at
        assert late_s >= -slack_s - 0.01, f"after {name} it is {-late_s:.3f} s early: {trip}"
        assert not trip["timed"] or late_s <= STAMP_S + slack_s, f"after {name} it is {late_s:.3f} s late: {trip}"
        print(f"after {name} the trip is stamped {late_s:.3f} s late, and timed is {trip['timed']}")
        timed.append(trip["timed"])
        site.circuit.faults.clear()
        await until_done(site, "repaired n1")
        await until_done(site, "close BN")
        await asyncio.sleep(1)
    assert any(timed) and not all(timed), timed
