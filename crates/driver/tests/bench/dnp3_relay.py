"""A relay for examples/recloser.dnp3.json. Its DNP3 is py1815's, which shares nothing with the driver's."""

import asyncio
import contextlib
import json
import os
import ssl
import time
import tty
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from circuit import EXAMPLES, Circuit, Log, Relay, later
from py1815 import Session, UnknownObject, link, object_header, objects
from py1815.control import CommandStatus, encode_binary_output_status
from py1815.events import EventBuffers, EventClass

MAP = json.loads((EXAMPLES / "recloser.dnp3.json").read_text())
BINARIES: dict[str, int] = MAP["log"]["events"] | {name: MAP["points"][name]["index"] for name in ["heartbeat", "battery_low"]}
OTHER_BINARY = len(BINARIES)
CODES = {"trip": 0x81, "close": 0x41, "pulse": 0x01, "latch_on": 0x03, "latch_off": 0x04}
# The example leaves these out.
GROUP_POINTS: dict[str, Any] = {
    "settings_group": {"kind": "analog", "index": 6},
    "group_towards_load": {"kind": "output", "index": 3, "code": "pulse"},
    "group_towards_source": {"kind": "output", "index": 4, "code": "pulse"},
}
POINTS = MAP["points"] | GROUP_POINTS
CONTROLS = {(point["index"], CODES[point["code"]]): name for name, point in POINTS.items() if "code" in point}
MASTER, OUTSTATION = 1, 10
CONFIRM, READ, SELECT, OPERATE = 0, 1, 3, 4
HEARTBEAT_S = 0.5


class Dnp3Log(Log):
    def __init__(self, statuses: dict[str, bool], restart: Callable[[], None]) -> None:
        super().__init__(statuses)
        self.restart = restart
        self.capacity = 500
        self.shown = [False] * (OTHER_BINARY + 1)
        for name, value in statuses.items():
            self.shown[BINARIES[name]] = value
        # How long each point takes to show a change, and to queue its event.
        self.lags_s: dict[str, float] = defaultdict(float)
        # When each can be read, its index, its value and its stamp.
        self.coming: list[tuple[float, int, bool, int]] = []
        self.empty()

    def empty(self) -> None:
        for _, index, value, _ in self.coming:
            self.shown[index] = value
        self.coming, self.queue = [], EventBuffers(capacity=self.capacity)
        for index, value in enumerate(self.shown):
            self.queue.prime_binary(index, objects.BinaryPoint(value))

    def record(self, name: str, value: bool, clock_s: float) -> None:
        if name == "start":
            self.restart()
            return
        due = clock_s - self.clock_ahead_s + self.lags_s[name]
        for state in [value] if name in self.last or name == "heartbeat" else [True, False]:
            self.coming.append((due, BINARIES.get(name, OTHER_BINARY), state, int(clock_s * 1000)))

    def follow(self, statuses: dict[str, bool]) -> None:
        super().follow(statuses)
        # A point that makes no events still shows.
        for name in statuses.keys() if not self.coming else []:
            self.shown[BINARIES[name]] = statuses[name]

    def queue_what_is_due(self) -> None:
        now = time.monotonic()
        for due, index, value, ms in self.coming:
            if due <= now:
                self.shown[index] = value
                self.queue.record_binary(index, objects.BinaryPoint(value), event_class=EventClass(1), timestamp_ms=ms)
        self.coming = [event for event in self.coming if event[0] > now]


class Dnp3Relay(Relay):
    protocol = "dnp3"
    log: Dnp3Log

    def __init__(self, circuit: Circuit, spec: dict[str, Any], crossed: bool) -> None:
        super().__init__(circuit, spec, crossed)
        self.log = Dnp3Log(self.statuses(), self.restart)
        # So every case has relays of both sorts.
        self.shows_clock = self.kind == "breaker"
        # A folder with authority.pem, and the .pem and .key of "station" and of "master".
        self.tls: Path | None = None
        # With this it is on a serial line.
        self.baud: int | None = None
        self.demands_authentication = self.is_beating = False
        self.offline: set[int] = set()
        self.functions: set[int] = set()
        # Called with each request's function and control, before the relay has it.
        self.on_request: Callable[[int, str], None] = lambda function, control: None
        self.values = self.first_in_class_0 = b""
        # It leads its queue, so a read of the classes shows nothing else until it is confirmed.
        self.unreadable_event = b""
        self.has_sent_unreadable = False
        self.restart()

    def restart(self) -> None:
        """It forgets its events, and drops its connections."""
        self.log.empty()
        self.session = Session(
            self, control_provider=self, events=self.log.queue, outstation_address=OUTSTATION, master_address=MASTER
        )
        self.cut_wires()

    def beat(self, value: bool) -> None:
        self.is_beating = True
        if not self.frozen:
            self.log.record("heartbeat", value, self.log.clock_s())
        self.log.queue_what_is_due()
        later(HEARTBEAT_S, lambda: self.beat(not value))

    def read(self, headers: Sequence[Any]) -> bytes:
        if headers[0].group == 50 and self.shows_clock:
            return bytes([50, 1, 0x07, 1]) + objects.encode_time(int(self.log.clock_s() * 1000))
        if (headers[0].group, headers[0].variation) == (0, 248):
            text = str(self.serial).encode()
            return object_header(0, 248, start=0, stop=0) + bytes([1, len(text)]) + text
        if headers[0].group not in (1, 60):
            raise UnknownObject
        if not self.frozen:
            self.values = self.class_0()
        return (self.first_in_class_0 if headers[0].group == 60 else b"") + self.values

    def class_0(self) -> bytes:
        self.log.shown[BINARIES["battery_low"]] = self.battery_low
        binaries = [objects.BinaryPoint(on, int(index not in self.offline)) for index, on in enumerate(self.log.shown)]
        counters = [objects.CounterPoint(count) for count in [self.panel_opens, self.serial, self.store_count]]
        measured = [self.measure_deciamps(), self.measure_kw()]
        analogs = [objects.AnalogPoint(number) for number in [*measured, *self.reclose_ms, 0, 0, 0, 0][:6]]
        analogs.append(objects.AnalogPoint(self.group))
        outputs = b"".join(encode_binary_output_status(state=on) for on in [False, False, self.blocked, *[False] * 3])
        inputs = objects.binary_range(0, binaries) + objects.counter_range(0, counters) + objects.analog_range(0, analogs)
        return inputs + object_header(10, 2, start=0, stop=5) + outputs

    def select(self, controls: Sequence[Any]) -> list[CommandStatus]:
        (control,) = controls
        if (control.index, control.command.control_code) not in CONTROLS:
            return [CommandStatus.NOT_SUPPORTED]
        if self.ignores_controls or not (self.local or self.refuses):
            return [CommandStatus.SUCCESS]
        return [CommandStatus.LOCAL if self.local else CommandStatus.AUTOMATION_INHIBIT]

    def operate(self, controls: Sequence[Any]) -> list[CommandStatus]:
        statuses = self.select(controls)
        if statuses == [CommandStatus.SUCCESS] and not self.ignores_controls:
            self.obey(CONTROLS[controls[0].index, controls[0].command.control_code])
        return statuses

    def line_words(self) -> list[str]:
        words = ["--device", self.address, "--baud", str(self.baud)] if self.baud else super().line_words()
        if self.tls:
            words += ["--tls-name", "station", "--tls-trust", f"{self.tls}/authority.pem"]
            words += ["--tls-certificate", f"{self.tls}/master.pem", "--tls-key", f"{self.tls}/master.key"]
            if (self.tls / "revoked.pem").exists():
                words += ["--tls-revoked", f"{self.tls}/revoked.pem"]
        return [*words, "--outstation", str(OUTSTATION), "--master", str(MASTER)]

    async def serve(self, port: int = 0) -> None:
        if not self.is_beating:
            self.beat(True)
        if self.baud:
            near, far = os.openpty()
            tty.setraw(far)
            requests, self.address = asyncio.StreamReader(), os.ttyname(far)
            asyncio.get_running_loop().add_reader(near, lambda: requests.feed_data(os.read(near, 4096)))
            self.carrier = asyncio.create_task(self.carry(requests, lambda answer: os.write(near, answer)))
            return
        context = None
        if self.tls:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.tls / "authority.pem")
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_cert_chain(self.tls / "station.pem", self.tls / "station.key")
        self.wire = await asyncio.start_server(self.accept, "127.0.0.1", port, ssl=context)
        self.address = f"127.0.0.1:{self.wire.sockets[0].getsockname()[1]}"

    async def accept(self, requests: asyncio.StreamReader, driver: asyncio.StreamWriter) -> None:
        """A new connection takes the place of the last."""
        self.cut_wires()
        self.wires.add(driver)
        self.session.connection_reset()
        await self.carry(requests, driver.write)
        self.wires.remove(driver)
        driver.close()

    async def carry(self, requests: asyncio.StreamReader, send: Callable[[bytes], object]) -> None:
        frames = link.FrameReader()
        with contextlib.suppress(ConnectionError, asyncio.CancelledError):
            while data := await requests.read(4096):
                await self.take_time(data)
                for frame in frames.feed(data):
                    if answer := self.answer(frame):
                        await self.take_time(answer)
                        send(answer)

    async def take_time(self, data: bytes) -> None:
        if self.baud:
            await asyncio.sleep(len(data) * 10 / self.baud)

    def answer(self, frame: link.LinkFrame) -> bytes:
        """Each of the driver's requests is one frame."""
        request = frame.payload.ljust(11, b"\0")
        function = request[2]
        control = CONTROLS.get((request[8], request[10]), "") if function in (SELECT, OPERATE) else ""
        move = control.removeprefix("do_") if function == OPERATE and control.startswith("do_") else None
        self.functions.add(function)
        self.on_request(function, control)
        if move:
            self.on_move(move, False)
        if self.cut:
            return b""
        if self.demands_authentication and function not in (CONFIRM, READ):
            return challenge(request[1] & 0x0F)
        self.log.follow(self.statuses())
        self.log.queue_what_is_due()
        if self.has_sent_unreadable and function == CONFIRM:
            self.unreadable_event = b""
        self.has_sent_unreadable = bool(self.unreadable_event) and request[2:5] == bytes([READ, 60, 2])
        if self.has_sent_unreadable:
            fragment = bytes([0xE0 | request[1] & 0x0F, 129, 0, 0]) + self.unreadable_event
            return link.build(0x44, MASTER, OUTSTATION, b"\xc0" + fragment)
        answer = self.session.receive(link.build(frame.control, frame.destination, frame.source, frame.payload))
        if move:
            self.on_move(move, True)
        return b"" if self.cut else answer


def challenge(sequence: int) -> bytes:
    """That of Secure Authentication, which py1815 lacks."""
    fragment = bytes([0xC0 | sequence, 131, 0, 0, 120, 1, 0x5B, 1, 12, 0]) + bytes(12)
    return link.build(0x44, MASTER, OUTSTATION, b"\xc0" + fragment)
