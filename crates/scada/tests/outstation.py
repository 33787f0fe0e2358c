"""Drives the DNP3 gateway from yadnp3, on a provisioned fleet of real controllers and drivers with bench relays.
Then tshark decodes all that passed.

Usage: outstation.py LARKSPUR [PART OF A CASE'S NAME], with the PYTHONPATH of .ci/checks/scada.sh.
"""

import asyncio
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from bench import obey
from makes import MAKES
from modbus_relay import BATTERY_LOW
from scada_master import COMM_LOST, PATIENCE_S, Master, Name, Report, read_points
from site_under_test import Site, eventually
from wiring import Traffic, decode, frames, make_certificates, revoke

UNDER_WAY, DONE, REFUSED, UNKNOWN = 1, 2, 3, 4
OPERATE, RESPONSE, FUNCTION_AT, NO_SELECT = 4, 129, 12, 2
# Each alarm of `ask status`, by its point.
ALARMS = {it: it for it in ("parallel", "loop", "line_open", "sensor_failed", "switch_stuck", "battery_low", "source_off")}
ALARMS["reclose_alarm"] = "reclose_blocked"


class Tap:
    """A master's line. It gives the master an address of its own, and delivers every operate twice."""

    def __init__(self, room: "Room", host: int) -> None:
        self.room, self.address = room, (f"127.0.0.{host}", 0)
        self.ends: list[asyncio.StreamWriter] = []
        self.is_up = self.carries_answers = True
        self.last_operate = b""
        # While this is clear, all that the master sends waits.
        self.flows = asyncio.Event()
        self.flows.set()

    async def dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection("127.0.0.1", self.room.port, local_addr=self.address)

    async def serve(self, from_master: asyncio.StreamReader, to_master: asyncio.StreamWriter) -> None:
        traffic: Traffic = []

        async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            is_request = reader is from_master
            with suppress(OSError):
                while data := await reader.read(65536):
                    if is_request:
                        await self.flows.wait()
                    traffic.append((is_request, data))
                    if is_request and data[:2] == b"\x05\x64" and data[FUNCTION_AT:][:1] == bytes([OPERATE]):
                        self.last_operate = data
                        writer.write(data)
                    if is_request or self.carries_answers:
                        writer.write(data)
            writer.close()

        with suppress(OSError, asyncio.CancelledError):
            if self.is_up:
                self.room.traffic.append(traffic)
                from_gateway, to_gateway = await self.dial()
                self.ends = [to_master, to_gateway]
                await asyncio.gather(carry(from_master, to_gateway), carry(from_gateway, to_master))
        to_master.close()

    def cut(self) -> None:
        self.is_up, self.carries_answers = False, True
        for end in self.ends:
            end.close()


class Room:
    """A control room, with North's gateway."""

    def __init__(self, site: Site, stack: ExitStack) -> None:
        self.site, self.stack = site, stack
        self.points, self.log = site.folder / "points.csv", site.folder / "gateway.log"
        self.traffic: list[Traffic] = []

    def start_gateway(self, *options: str) -> None:
        words = ["gateway", "fleet", "North", "--protocol", "dnp3", "--points", "points.csv", "--listen", "127.0.0.1:0"]
        with self.log.open("a") as log:
            command = [str(self.site.larkspur), *words, *options]
            self.gateway = subprocess.Popen(command, cwd=self.site.folder, stdout=subprocess.PIPE, stderr=log)
        self.stack.callback(self.stop_gateway)
        assert self.gateway.stdout
        self.port = int(self.gateway.stdout.readline().rpartition(b":")[2])

    def stop_gateway(self) -> None:
        self.gateway.kill()
        self.gateway.wait()

    async def call(self, host: int, poll_ms: int | None, tls: tuple[str, ...]) -> tuple[Master, Tap]:
        tap = Tap(self, host)
        server = await asyncio.start_server(tap.serve, "127.0.0.1", 0)
        self.stack.callback(server.close)
        master = Master(server.sockets[0].getsockname()[1], self.points, poll_ms, link=100 + host, tls=tls)
        self.stack.callback(master.stop)
        return master, tap

    async def connect(self, host: int = 1, poll_ms: int | None = 100, tls: tuple[str, ...] = ()) -> tuple[Master, Tap]:
        master, tap = await self.call(host, poll_ms, tls)
        await self.site.until(lambda: master.startups and None not in master.values.values(), "every point is known")
        return master, tap

    async def shows(self, master: Master, of: str, **values: int | None) -> None:
        for kind, value in values.items():
            await self.shows_point(master, (of, kind), value)

    async def shows_point(self, master: Master, name: Name, value: int | None) -> None:
        await self.site.until(lambda: master.values.get(name, -1) == value, f"{name} is {value}")

    async def order(self, master: Master, of: str, verb: str, code: str, *, select: bool = True) -> str | int | None:
        """The status with which it was rejected, or else its outcome."""
        start = len(master.events)

        def progress() -> list[int | None]:
            return [it.value for it in master.events[start:] if it.name == (of, f"{verb}_outcome")]

        status = await asyncio.to_thread(master.operate, (of, verb), code, select=select)
        if status != "SUCCESS":
            return status
        await self.site.until(lambda: len(progress()) >= 2, f"{verb} of {of} ends")
        assert progress()[:-1] == [UNDER_WAY], progress()
        # An order can't end what came within a round trip of it, so a round of questions lies between any two.
        await self.site.ask("status")
        return progress()[-1]

    def at_relays(self, *orders: str) -> None:
        for order in orders:
            obey(self.site.circuit, ["n1", "n2"], order)


def states(events: list[Report]) -> list[Report]:
    return [it for it in events if it.name[1] != "current"]


async def a_fault_is_worked_to_its_end(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1")
    (master, _), site = await room.connect(), room.site
    assert await room.order(master, "BN", "advise", "pulse") == DONE
    await room.shows(master, "N1", advise_only=1)
    await room.shows(master, "BN", not_ready=1)
    start = len(master.events)
    room.at_relays("fault n1")
    await room.shows(master, "n1", faulted=1, live=0)
    await room.shows(master, "n2", advice=1, live=0)
    await room.shows(master, "BN", open=1)
    trip = [it for it in master.events[start:] if it.name in (("BN", "closed"), ("BN", "open")) and it.value is not None]
    assert [(it.name[1], it.value) for it in trip[:2]] == [("closed", 0), ("open", 1)], trip
    assert site.moves() == {}
    assert await room.order(master, "BN", "approve", "pulse") == DONE
    await room.shows(master, "T", closed=1, open=0, parallel=0)
    await room.shows(master, "n2", live=1, advice=0)

    assert await room.order(master, "n1", "tag", "on") == DONE
    await room.shows(master, "n1", tagged=1, own_tag=1)
    assert await site.order("tag n1 --holder Crew7") == "done"
    assert {tag["holder"] for tag in (await site.ask("tags"))["tags"]} == {"SCADA", "Crew7"}
    assert await room.order(master, "n1", "tag", "off") == DONE
    await room.shows(master, "n1", own_tag=0, tagged=1)
    assert await room.order(master, "n1", "tag", "off") == REFUSED
    assert await room.order(master, "BN", "command", "close") == REFUSED
    assert {tag["holder"] for tag in (await site.ask("tags"))["tags"]} == {"Crew7"}
    room.at_relays("repair n1")
    assert await site.order("untag n1 --holder Crew7") == "done"

    assert await room.order(master, "BN", "automation", "off") == DONE
    await room.shows(master, "N1", automation_off=1, advise_only=0)
    assert await room.order(master, "BN", "automation", "on") == DONE
    assert await room.order(master, "n1", "repaired", "pulse") == DONE
    await room.shows(master, "n1", faulted=0, live=1)
    assert await room.order(master, "BN", "normalize", "pulse") == DONE
    await room.shows(master, "T", open=1)
    await room.shows(master, "N1", closed=1)
    await room.shows(master, "n2", live=1)
    await room.shows(master, "BN", not_ready=0)
    assert site.moves() == {"BN": ["close"], "N1": ["open", "close"], "T": ["close", "open"]}, site.moves()
    assert not [it for it in master.events if it.name[1] == "parallel" and it.value]


async def a_command_needs_a_right_and_a_select_and_acts_once(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1", "--unsolicited-to", "127.0.0.1=101")
    (master, tap), (stranger, _) = await room.connect(poll_ms=None), await room.connect(2)
    assert await room.order(stranger, "N1", "command", "trip") == "NOT_AUTHORIZED"
    assert await room.order(master, "N1", "command", "trip", select=False) == "NOT_SUPPORTED"
    for of, verb, code in ("N1", "command", "pulse"), ("n1", "tag", "pulse"), ("n1", "repaired", "off"):
        assert await room.order(master, of, verb, code) == "NOT_SUPPORTED"
    assert await room.order(master, "T", "command", "close") == REFUSED
    assert await room.order(master, "N1", "command", "trip") == DONE
    assert master.values["N1", "open"] == master.values["N1", "held"] == 1
    assert await room.site.order("close N1") == "done"
    # The old operate comes once more on its own connection, and then on a new one.
    tap.ends[1].write(tap.last_operate)
    reader, writer = await tap.dial()
    writer.write(tap.last_operate)
    heard: Traffic = []
    while not (echoes := [frame for _, frame in frames(heard) if frame[FUNCTION_AT] == RESPONSE]):
        heard.append((False, await asyncio.wait_for(reader.readexactly(1), PATIENCE_S)))
    assert echoes[0][-3] == NO_SELECT, echoes
    writer.close()
    assert await room.order(master, "T", "command", "trip") == DONE
    await room.shows(master, "T", held=1)
    assert await room.order(master, "T", "release", "pulse") == DONE
    await room.shows(master, "T", held=0)
    assert room.site.moves() == {"N1": ["open", "close"]}, room.site.moves()
    assert room.log.read_text().count('`command` of "N1": 127.0.0.1 operates') == 1


async def a_waiting_select_ends_no_renewed_hold_and_one_after_a_quiet_spell_does(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1", "--unsolicited-to", "127.0.0.1=101")
    # It never polls, and a renewal makes no event, so only the tests of its link can date its commands.
    (master, tap), site = await room.connect(poll_ms=None), room.site
    assert await site.order("open N1") == "done"
    await room.shows(master, "N1", held=1)
    await asyncio.sleep(3)
    tap.flows.clear()
    closing = asyncio.create_task(room.order(master, "N1", "command", "close"))
    await asyncio.sleep(0.5)
    assert await site.order("open N1") == "done"
    await asyncio.sleep(2)
    tap.flows.set()
    assert await closing == REFUSED
    assert await site.order("open N1") == "done"
    await asyncio.sleep(4)
    assert await room.order(master, "N1", "command", "close") == DONE
    assert site.moves() == {"N1": ["open", "close"]}, site.moves()


async def the_alarms_are_those_of_status_and_unknown_without_a_witness(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1")
    (master, _), site = await room.connect(), room.site

    async def alarms_are(*wanted: str) -> None:
        async def holds() -> bool:
            asked = {f"{it['kind']} {it['id']}" for it in (await site.ask("status"))["conditions"] if it["alarm"]}
            shown = {f"{ALARMS[kind]} {of}" for (of, kind), value in master.values.items() if kind in ALARMS and value != 0}
            return asked == shown == set(wanted)

        await eventually(holds, f"the alarms were never {wanted}")

    await alarms_are()
    assert await room.order(master, "n2", "tag", "on") == DONE
    await room.shows(master, "BN", reclose_blocked=1)
    await alarms_are()
    assert await room.order(master, "n2", "tag", "off") == DONE
    await room.shows(master, "BN", reclose_blocked=0)
    assert not [it for it in master.events if it.name[1] == "reclose_alarm" and it.value]
    room.at_relays("battery-low N1", "local BN", "block BN", "panel-close T")
    await alarms_are("battery_low N1", "reclose_blocked BN", "parallel T")
    # The parallel runs through the other substation's breaker.
    await site.nodes["BS"].stop()
    await room.shows(master, "T", parallel=None)
    room.at_relays("panel-open T")
    await alarms_are("battery_low N1", "reclose_blocked BN")
    assert all("joins two feeds" in hazard for hazard in site.circuit.hazards)
    site.circuit.hazards.clear()

    await site.nodes["BN"].stop()
    await room.shows(master, "BN", silent=1, closed=None, open=None, current=None, reclose_alarm=None)
    await room.shows(master, "n1", tagged=None, own_tag=None, line_open=None, live=1)
    await room.shows(master, "North", source_off=None)
    await asyncio.to_thread(master.integrity)
    assert {it.flags for it in master.statics if it.value is None} == {COMM_LOST}
    assert await room.order(master, "BN", "command", "trip") == "HARDWARE_ERROR"
    # Nobody can say when this happens.
    room.at_relays("panel-open BN")
    site.nodes["BN"].wanted = True
    await room.shows(master, "BN", open=1, silent=0)
    assert not next(it for it in master.events if it.name == ("BN", "held") and it.value).is_timed
    assert next(it for it in master.events if it.name == ("BN", "reclose_alarm") and it.value).is_timed


async def a_master_that_was_away_gets_every_event_in_order(room: Room, poll_ms: int | None = 100) -> None:
    room.start_gateway("--master", "Away=127.0.0.2", *([] if poll_ms else ["--unsolicited-to", "127.0.0.2=102"]))
    (present, _), (away, tap) = await room.connect(1), await room.connect(2, poll_ms)
    assert await room.order(present, "N1", "command", "trip") == "NOT_AUTHORIZED"
    assert away.indications == {"DEVICE_RESTART"}
    away.indications.clear()
    # The first events are sent into a dead line.
    tap.carries_answers = False
    room.at_relays("battery-low T")
    await room.shows(present, "T", battery_low=1)
    room.at_relays("fault n1")
    await room.shows(present, "T", closed=1)
    tap.cut()
    room.at_relays("battery-good T")
    await room.shows(present, "T", battery_low=0)
    # Another client confirms them all.
    await room.connect(3)
    tap.is_up = True

    def story(master: Master) -> list[Report]:
        events = states(master.events)
        marks = [(it.name, it.value) for it in events]
        with suppress(ValueError):
            first = marks.index((("T", "battery_low"), 1))
            return events[first : marks.index((("T", "battery_low"), 0), first)]
        return []

    await room.site.until(lambda: story(away) and away.values == present.values, "it catches up")
    assert story(away) == story(present)
    moves = {it.name for it in story(away) if it.value and it.name[1] in ("open", "closed")}
    assert moves >= {("BN", "open"), ("N1", "open"), ("T", "closed")}, moves
    assert away.indications == (set() if poll_ms else {"DEVICE_RESTART"})


async def so_does_one_that_never_polls(room: Room) -> None:
    await a_master_that_was_away_gets_every_event_in_order(room, None)


async def events_outlast_the_gateway_and_never_pass_for_the_present(room: Room) -> None:
    room.start_gateway("--master", "Away=127.0.0.2")
    (present, _), (away, tap) = await room.connect(1), await room.connect(2)
    tap.cut()
    room.at_relays("battery-low T")
    await room.shows(present, "T", battery_low=1)
    assert await room.site.order("open N1") == "done"
    await room.shows(present, "N1", open=1)
    opened = next(it for it in present.events if it.name == ("N1", "open") and it.value)
    room.stop_gateway()
    room.at_relays("battery-good T")

    async def is_battery_good() -> bool:
        return all(it["kind"] != "battery_low" for it in (await room.site.ask("status"))["conditions"])

    await eventually(is_battery_good, "the battery stayed low")
    await room.site.nodes["N1"].stop()
    away.statics.clear()
    room.start_gateway("--master", "Away=127.0.0.2")
    tap.is_up = True
    await room.site.until(lambda: opened in away.events, "it is told of the opening, with the same stamp")
    await room.shows(away, "N1", silent=1, open=None)
    assert {it.value for it in away.statics if it.name == ("N1", "open")} == {None}
    told = [(it.value, it.is_timed) for it in away.events if it.name == ("T", "battery_low")]
    assert told[-2:] == [(1, True), (0, False)], told


async def each_master_has_its_own_stop(room: Room) -> None:
    rights = [word for host in (1, 2) for word in ("--commands-from", f"127.0.0.{host}")]
    room.start_gateway("--master", "East=127.0.0.1", "--master", "West=127.0.0.2", *rights)
    (east, _), (west, _) = [await room.connect(host) for host in (1, 2)]
    assert await room.order(east, "BN", "stop_reclosing", "pulse") == DONE and room.site.relays["BN"].blocked
    await room.shows(east, "BN", stopped=1, own_stop=1, no_reclose=1, automation_off=1)
    await room.shows(west, "BN", stopped=1, own_stop=0, no_reclose=1, reclose_alarm=0)
    await room.site.nodes["T"].stop()
    await room.shows(west, "BN", stopped=1, no_reclose=None)
    room.site.nodes["T"].wanted = True
    await room.shows(west, "BN", no_reclose=1)
    await room.site.all_ready()
    assert await room.order(west, "BN", "stop", "off") == REFUSED
    assert await room.order(west, "BN", "automation", "on") == REFUSED
    assert await room.order(west, "BN", "stop", "on") == DONE
    assert await room.order(east, "BN", "stop", "off") == DONE
    await room.shows(east, "BN", stopped=1, own_stop=0, no_reclose=0)
    await room.shows(west, "BN", own_stop=1)
    assert [stop["holder"] for stop in (await room.site.ask("stops"))["stops"]] == ["West"]
    assert await room.order(west, "BN", "stop", "off") == DONE
    await room.shows(west, "BN", stopped=0, own_stop=0, automation_off=0)


async def each_master_has_its_own_tag(room: Room) -> None:
    rights = [word for host in range(1, 5) for word in ("--commands-from", f"127.0.0.{host}")]
    room.start_gateway("--master", "East=127.0.0.1", "--master", "West=127.0.0.2", *rights)
    (east, _), (west, _), (nameless, _) = [await room.connect(host) for host in (1, 2, 3)]
    assert await room.order(east, "n2", "tag", "on") == DONE
    await room.shows(east, "n2", tagged=1, own_tag=1)
    await room.shows(west, "n2", tagged=1, own_tag=0)
    assert await room.order(west, "n2", "tag", "off") == REFUSED
    assert await room.order(west, "n2", "tag", "on") == DONE
    assert await room.order(east, "n2", "tag", "off") == DONE
    await room.shows(east, "n2", tagged=1, own_tag=0)
    await room.shows(west, "n2", tagged=1, own_tag=1)
    assert {tag["holder"] for tag in (await room.site.ask("tags"))["tags"]} == {"West"}
    # It would share a holder with the fourth.
    assert await room.order(nameless, "n2", "tag", "on") == "NOT_AUTHORIZED"
    assert await room.order(west, "N1", "command", "trip") == DONE
    assert "SCADA West" in json.dumps(await room.site.ask("log N1"))


async def a_command_to_a_controller_that_dies_has_an_unknown_outcome(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1", "--poll-ms", "60000")
    master, _ = await room.connect()
    await room.site.nodes["N1"].stop()
    assert await room.order(master, "N1", "command", "trip") == UNKNOWN


async def numbers_stay_put_over_a_push_and_a_bypass(room: Room) -> None:
    room.start_gateway("--commands-from", "127.0.0.1")
    (master, _), site = await room.connect(), room.site

    async def restart() -> None:
        room.stop_gateway()
        startups = master.startups
        master.indications.clear()
        room.start_gateway("--commands-from", "127.0.0.1")
        assert master.names.items() <= read_points(room.points).items()
        master.names = read_points(room.points)
        await site.until(lambda: master.startups > startups and master.indications, "it hears of the restart")
        assert master.indications == {"DEVICE_RESTART"}

    # By its name, it would come first in a new list.
    (site.folder / "grid.json").write_text(json.dumps(site.grid).replace('"n2"', '"a2"'))
    for more in [], ["--push"]:
        status, text = await site.run("provision", "grid.json", "addresses.csv", "--out", "fleet", *more)
        assert status == 0, text
    await restart()
    await room.shows(master, "a2", live=1)
    await room.shows(master, "n2", live=None, tagged=None, tag=None)
    assert await room.order(master, "n2", "tag", "on") == "NOT_SUPPORTED"

    async def is_bypassed() -> bool:
        return (await site.run("ask", "fleet", "bypass", "N1", "--yes"))[0] == 0

    await site.all_ready()
    await site.nodes["N1"].stop()
    await eventually(is_bypassed, "N1 was never bypassed")
    await restart()
    await room.shows(master, "T", open=1)
    await room.shows(master, "N1", closed=None, command=None)
    assert await room.order(master, "N1", "command", "trip") == "NOT_SUPPORTED"
    assert await room.order(master, "T", "command", "trip") == DONE
    await site.answers("switch T", "held", True)


async def with_tls_a_certificate_gives_the_right_to_command(room: Room) -> None:
    make_certificates(room.site.folder)
    revoke(room.site.folder)

    def files(name: str) -> tuple[str, ...]:
        return tuple(str(room.site.folder / it) for it in ("authority.pem", f"{name}.pem", f"{name}.key"))

    room.start_gateway("--tls", *files("station"), "--commands-from-certificate", "master.pem", "--revoked", "revoked.pem")
    plain, _ = await room.call(1, 100, ())
    (master, tap), (other, _) = await room.connect(tls=files("master")), await room.connect(tls=files("station"))
    assert await room.order(other, "N1", "command", "trip") == "NOT_AUTHORIZED"
    assert await room.order(master, "N1", "command", "trip") == DONE
    await room.site.until(lambda: "TLS handshake" in room.log.read_text(), "plain text is turned away")
    assert not plain.values
    revoke(room.site.folder, "master")
    await room.site.until(lambda: "Revoked" in room.log.read_text(), "it is dropped, and turned away when it calls again")
    assert await room.site.order("close N1") == "done"
    await room.shows(other, "N1", closed=1)
    assert master.values["N1", "closed"] == 0
    tap.cut()
    room.traffic.clear()


CASES = {
    case.__name__: case
    for case in (
        numbers_stay_put_over_a_push_and_a_bypass,
        the_alarms_are_those_of_status_and_unknown_without_a_witness,
        a_fault_is_worked_to_its_end,
        a_command_needs_a_right_and_a_select_and_acts_once,
        a_waiting_select_ends_no_renewed_hold_and_one_after_a_quiet_spell_does,
        a_master_that_was_away_gets_every_event_in_order,
        so_does_one_that_never_polls,
        events_outlast_the_gateway_and_never_pass_for_the_present,
        each_master_has_its_own_tag,
        each_master_has_its_own_stop,
        a_command_to_a_controller_that_dies_has_an_unknown_outcome,
        with_tls_a_certificate_gives_the_right_to_command,
    )
}


async def play(name: str, site: Site) -> None:
    site.grid["switches"][0]["reclose_ms"] = [500]
    site.map["points"]["reclosing_blocked"] = {"table": "holding_register", "address": 0, "bit": 0}
    site.map["points"]["battery_low"] = {"table": "discrete_input", "address": BATTERY_LOW}
    with ExitStack() as stack:
        room = Room(site, stack)
        try:
            await site.up()
            await CASES[name](room)
            assert site.circuit.hazards == [], site.circuit.hazards
        except Exception as error:
            print(f"FAILED {name}: {error!r}", site.account(), room.log.exists() and room.log.read_text(), sep="\n", flush=True)
            raise
        finally:
            await site.down()
    count = sum(decode(traffic, site.folder)[0] for traffic in room.traffic if traffic)
    print(f"ok {name}: tshark decoded {count} frames", flush=True)


def try_case(name: str, larkspur: Path, network: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(play(name, Site(larkspur, Path(folder), network, MAKES["modbus"])))


def main(larkspur: str, part: str = "") -> None:
    block, names = random.randrange(1, 128), [name for name in CASES if part in name]
    with ProcessPoolExecutor(3) as pool:
        networks = [f"127.{block}.{200 + number}" for number in range(len(names))]
        list(pool.map(try_case, names, [Path(larkspur).resolve()] * len(names), networks))


if __name__ == "__main__":
    main(*sys.argv[1:])
