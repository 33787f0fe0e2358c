"""An outstation on py1815. Orders: burst COUNT FIRST_MS, analog VALUE, local, restart."""

import os
import select
import socket
import ssl
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from common import CLOSED, EVENTS_KEPT, MASTER, OPEN, OUTSTATION, PATIENCE_S, SPARE, options, say, tls_context
from py1815 import Session, objects
from py1815.control import CommandStatus, TripCloseCode
from py1815.events import EventBuffers, EventClass


class Relay:
    def __init__(self) -> None:
        self.binaries = [index % 3 == 0 for index in range(12)]
        self.analog = -2
        self.is_local = False
        self.ms = 1
        self.boot()

    def boot(self) -> None:
        self.events = EventBuffers(capacity=EVENTS_KEPT)
        for index, value in enumerate(self.binaries):
            self.events.prime_binary(index, objects.BinaryPoint(value))
        self.session = Session(
            self, control_provider=self, events=self.events, outstation_address=OUTSTATION, master_address=MASTER,
            select_timeout=PATIENCE_S, confirm_timeout=PATIENCE_S, time_sink=lambda ms: say(clock=ms),
            unsolicited=True, unsolicited_confirm_timeout=PATIENCE_S)

    def set(self, index: int, value: bool) -> None:
        self.binaries[index] = value
        self.events.record_binary(index, objects.BinaryPoint(value), event_class=EventClass(1), timestamp_ms=self.ms)

    def obey(self, order: str) -> None:
        match order.split():
            case ["burst", count, first]:
                for self.ms in range(int(first), int(first) + int(count)):
                    self.set(SPARE, not self.binaries[SPARE])
            case ["analog", value]:
                self.analog = int(value)
                point = objects.AnalogPoint(self.analog)
                self.events.record_analog(0, point, event_class=EventClass(2), timestamp_ms=self.ms)
            case ["local"]:
                self.is_local = True
            case ["restart"]:
                self.boot()
            case _:
                raise ValueError(order)
        say(done=order)

    def read(self, headers: Sequence[Any]) -> bytes:
        binaries = objects.binary_range(0, [objects.BinaryPoint(value) for value in self.binaries])
        counters = objects.counter_range(0, [objects.CounterPoint(70_000)])
        return binaries + counters + objects.analog_range(0, [objects.AnalogPoint(self.analog)])

    def select(self, controls: Sequence[Any]) -> list[CommandStatus]:
        (control,) = controls
        if control.command.trip_close not in (TripCloseCode.TRIP, TripCloseCode.CLOSE):
            return [CommandStatus.NOT_SUPPORTED]
        return [CommandStatus.LOCAL if self.is_local else CommandStatus.SUCCESS]

    def operate(self, controls: Sequence[Any]) -> list[CommandStatus]:
        statuses = self.select(controls)
        if statuses == [CommandStatus.SUCCESS]:
            is_close = controls[0].command.trip_close == TripCloseCode.CLOSE
            self.ms += 1
            self.set(CLOSED, is_close)
            self.set(OPEN, not is_close)
        return statuses


def serve(line: int, read: Callable[[int], bytes], write: Callable[[bytes], object]) -> None:
    relay, typed = Relay(), b""
    while True:
        write(relay.session.initiate() or b"")
        ready = select.select([0, line], [], [])[0]
        if 0 in ready:
            if not (more := os.read(0, 4096)):
                return
            *orders, typed = (typed + more).split(b"\n")
            for order in orders:
                relay.obey(order.decode())
        if line in ready:
            if not (data := read(1 << 16)):
                return
            write(relay.session.receive(data))


def main() -> None:
    given = options()
    if given.serial:
        device = os.open(given.serial, os.O_RDWR | os.O_NOCTTY)
        say(ready=0)
        serve(device, partial(os.read, device), partial(os.write, device))
        return
    listener = socket.create_server(("127.0.0.1", given.port))
    say(ready=listener.getsockname()[1])
    connection = listener.accept()[0]
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if given.tls:
        connection = tls_context(ssl.PROTOCOL_TLS_SERVER, given.tls).wrap_socket(connection, server_side=True)
    serve(connection.fileno(), connection.recv, connection.sendall)


if __name__ == "__main__":
    main()
