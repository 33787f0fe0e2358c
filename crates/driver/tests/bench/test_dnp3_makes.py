"""What DNP3 allows a relay to do, and the bench's own make doesn't."""

import asyncio
import struct
import time
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import Any

from cases import healed
from dnp3_relay import CODES, OTHER_BINARY, Dnp3Relay
from py1815 import object_header
from py1815.control import CommandStatus
from site_under_test import Site
from slow_disk import SlowDisk
from test_dnp3 import dnp3_case, is_refused
from test_log import gap_is_named, start_drivers, stop_drivers

FILE_STATUS = bytes([70, 4, 0x5B, 1, 13, 0]) + bytes(13)
MAKERS_OWN = bytes([200, 3, 0x17, 1, 0]) + b"ABC"


def change_class_0(relay: Dnp3Relay, change: Callable[[bytes], bytes]) -> None:
    class_0 = relay.class_0
    vars(relay)["class_0"] = lambda: change(class_0())


def count_heartbeats(site: Site, flags: int) -> None:
    def with_counter(values: bytes) -> bytes:
        count = int(time.monotonic() * 10) % 65_536
        return values + bytes(object_header(20, 2, start=3, stop=3)) + struct.pack("<BH", flags, count)

    site.map["points"]["heartbeat"] = {"kind": "counter", "index": 3}
    for switch in site.relays:
        change_class_0(site.relay(switch, Dnp3Relay), with_counter)


def turn_alarm(relay: Dnp3Relay, stamp_off_s: float = 0) -> None:
    """It is in no map."""
    stamp_ms = int((relay.log.clock_s() + stamp_off_s) * 1000)
    relay.log.coming.append((time.monotonic(), OTHER_BINARY, not relay.log.shown[OTHER_BINARY], stamp_ms))


async def has_connected(site: Site, switch: str, times: int) -> None:
    await site.until(lambda: site.drivers[switch].log.read_text().count("Connected") >= times, "it connects again")


async def heals_with_no_gap(site: Site) -> None:
    site.circuit.fault("n1")
    await healed(site)
    assert not any("gap" in driver.log.read_text() for driver in site.drivers.values())


@dnp3_case
async def a_close_that_is_answered_as_timed_out_is_under_way(site: Site) -> None:
    site.motor_ms["T"] = 400
    await site.up()
    tie = site.relay("T", Dnp3Relay)
    operate = tie.operate
    vars(tie)["operate"] = lambda controls: operate(controls) and [CommandStatus.TIMEOUT]
    site.circuit.fault("n1")
    await gap_is_named(site, "T", "For do_close")
    while not tie.closed:
        assert (site.folder / "T.page").read_bytes()[80] == 2, "the port doesn't show the contacts as travelling"
        await asyncio.sleep(0.02)
    await healed(site)


@dnp3_case
async def a_block_that_the_relay_already_has_confirms_a_tag(site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [500]
    del site.map["points"]["reclosing_blocked"]
    await site.up()
    relay = site.relay("BN", Dnp3Relay)
    operate = relay.operate

    def judge(controls: Sequence[Any]) -> list[CommandStatus]:
        is_repeat = controls[0].command.control_code == CODES["latch_on"] and relay.blocked
        return [CommandStatus.ALREADY_COMPLETE] if is_repeat else operate(controls)

    vars(relay)["operate"] = judge
    assert (await site.ask("tag n1"))["done"]
    await site.change_map("BN")
    assert (await site.ask("tag n2"))["done"]


@dnp3_case
async def the_stamps_of_a_point_in_no_map_have_no_say(site: Site) -> None:
    await site.up()
    for stamp_off_s in [-0.5, 0.5]:
        for switch in ["BN", "N1"]:
            turn_alarm(site.relay(switch, Dnp3Relay), stamp_off_s)
        await asyncio.sleep(0.3)
    await heals_with_no_gap(site)


@dnp3_case
async def an_alarm_does_not_pass_for_a_stamped_heartbeat(site: Site) -> None:
    await site.install()
    count_heartbeats(site, 0x01)

    async def swing_door() -> None:
        while True:
            turn_alarm(site.relay("N1", Dnp3Relay))
            await asyncio.sleep(0.5)

    door = asyncio.create_task(swing_door())
    await is_refused(site, "N1", "its clock can't be read")
    door.cancel()


@dnp3_case
async def a_counter_that_has_rolled_over_is_good(site: Site) -> None:
    await site.up()
    count_heartbeats(site, 0x21)
    await site.change_map("BN")
    await heals_with_no_gap(site)


@dnp3_case
async def outputs_that_are_offline_in_local_mode_stop_nothing(site: Site) -> None:
    await site.up()
    relay = site.relay("BN", Dnp3Relay)
    relay.local = True
    change_class_0(relay, lambda values: values[:-6] + bytes(flags & ~1 for flags in values[-6:]))
    await heals_with_no_gap(site)


@dnp3_case
async def an_overflow_bit_that_stays_set_is_named_and_stops_no_healing(site: Site) -> None:
    await site.up()
    relay = site.relay("N1", Dnp3Relay)
    vars(relay.log.queue)["overflowed"] = lambda: True
    await gap_is_named(site, "N1", "overflow bit stays set")
    requests: list[int] = []
    relay.on_request = lambda function, _: requests.append(function)
    await asyncio.sleep(2)
    assert len(requests) < 300, len(requests)
    await site.all_ready()
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def a_true_overflow_behind_a_bit_that_stays_set_is_a_gap(site: Site) -> None:
    await site.up()
    relay = site.relay("N1", Dnp3Relay)
    vars(relay.log.queue)["overflowed"] = lambda: True
    await has_connected(site, "N1", 2)
    await site.all_ready()
    connections = site.drivers["N1"].log.read_text().count("Connected")
    for _ in range(300):
        relay.log.add("other")
    await has_connected(site, "N1", connections + 1)


@dnp3_case
async def a_file_or_a_makers_own_object_among_the_values_stops_nothing(site: Site) -> None:
    await site.install()
    for switch, foreign in [("BN", FILE_STATUS), ("N1", MAKERS_OWN), ("T", MAKERS_OWN)]:
        site.relay(switch, Dnp3Relay).first_in_class_0 = foreign
    await site.start()
    await heals_with_no_gap(site)


@dnp3_case
async def a_makers_own_event_is_a_gap_and_hides_no_handle(site: Site) -> None:
    await site.up()
    relay = site.relay("T", Dnp3Relay)
    await stop_drivers(site, "T")
    relay.unreadable_event = MAKERS_OWN
    relay.pull_handle()
    relay.raise_handle()
    start_drivers(site)
    await gap_is_named(site, "T", "group 200 variation 3")
    await site.answers("switch T", "held", True)
    assert not relay.unreadable_event
    assert await site.order("release T") == "done"
    await site.all_ready()
    site.circuit.fault("n1")
    await healed(site)


@dnp3_case
async def events_are_confirmed_on_a_serial_line_though_each_sync_takes_a_while(site: Site) -> None:
    disk = SlowDisk()
    disk.sync_s, site.wrappers["BN"] = 0.02, disk.spawn
    site.grid["switches"][0]["reclose_ms"] = [300, 300, 300]
    await site.install()
    site.relay("BN", Dnp3Relay).baud = 9600
    await site.relays["BN"].serve()
    await site.start()
    await site.until(lambda: not site.relays["BN"].blocked, "reclosing is allowed")
    starts = site.nodes["BN"].starts
    await heals_with_no_gap(site)
    assert site.nodes["BN"].starts == starts


@dnp3_case
async def an_open_over_a_slow_serial_line_is_not_taken_for_a_persons(site: Site) -> None:
    site.grid["switches"][1] |= {"kind": "recloser", "reclose_ms": [1000]}
    await site.install()
    relay = site.relay("N1", Dnp3Relay)
    relay.baud = 9600
    vars(relay)["take_time"] = lambda data: asyncio.sleep(0.02 + len(data) / 960)
    await relay.serve()
    await site.start()
    await heals_with_no_gap(site)


@dnp3_case
async def a_trip_over_a_slow_serial_line_is_timed_truly_or_not_at_all(site: Site) -> None:
    await site.install()
    site.relay("BN", Dnp3Relay).baud = 9600
    await site.relays["BN"].serve()
    await site.start()
    struck = time.time()
    site.circuit.fault("n1")
    await site.answers("switch BN", "position", "open")
    events = (await site.ask("events"))["events"]
    trip = next(it for it in events if it["switch"] == "BN" and it["event"] == "tripped")
    late_s = datetime.fromisoformat(trip["at"]).timestamp() - struck
    print(f"the trip is stamped {late_s:.3f} s after the fault, and timed is {trip['timed']}")
    # A trip takes up to 140 ms, and a timed move is stamped within 250 ms of it.
    assert not trip["timed"] or late_s < 0.4 + trip["error_ms"] / 1000, trip


@dnp3_case
async def a_relay_with_no_counters_is_fit_again_once_its_clock_runs_true(site: Site) -> None:
    await site.up()
    for _ in range(3):
        connections = site.drivers["BN"].log.read_text().count("Connected")
        site.relays["BN"].log.clock_ahead_s += 1
        await has_connected(site, "BN", connections + 1)
    await gap_is_named(site, "BN", "not fit for closing")
    await site.answers("switch BN", "unfit_to_close", False)
