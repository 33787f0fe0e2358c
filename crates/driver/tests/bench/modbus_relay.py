"""A relay for examples/recloser.modbus.json, served by pymodbus."""

import asyncio
import contextlib
import json
import time
from collections import deque
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

from circuit import EXAMPLES, GROUPS, Circuit, Log, Relay
from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

_MAP = json.loads((EXAMPLES / "recloser.modbus.json").read_text())["log"]
SELECTION: int = _MAP["selection"]
CLOCK: int = _MAP["clock"]
OTHER_EVENT = 1000
EVENTS: dict[str, int] = _MAP["events"]
WRITE_COIL, READ_INPUTS, READ_REGISTERS, WRITE_REGISTER = 5, 2, 4, 6
WRITE_COILS, WRITE_REGISTERS, READ_HOLDING = 15, 16, 3
SAG_BIT = 9
# Where its battery's alarm and its four dead times are, which the example leaves out.
BATTERY_LOW, DEAD_TIMES = 6, 12
# The same for its settings groups.
ACTIVE_GROUP, SELECT_GROUP = 16, 1
GROUP_POINTS: dict[str, Any] = {"settings_group": {"table": "input_register", "address": ACTIVE_GROUP}} | {
    f"group_{way}": {"table": "holding_register", "address": SELECT_GROUP, "value": number} for way, number in GROUPS.items()
}
STORE_COUNT = 17
COILS = ["do_open", "do_close", "reset_flags", "count_store"]
MOVES = ["open", "close"]


class ModbusLog(Log):
    def __init__(self, statuses: dict[str, bool]) -> None:
        super().__init__(statuses)
        self.records: deque[list[int]] = deque(maxlen=500)
        # The numbers wrap in most tests.
        self.number = 65_530
        self.selected = [0] * 11
        self.stopped_at: float | None = None
        self.add("start")

    def clock_s(self) -> float:
        return self.stopped_at or super().clock_s()

    def clock(self) -> list[int]:
        return calendar(self.clock_s())

    def record(self, name: str, value: bool, clock_s: float) -> None:
        year, month, day, hour, minute, second, ms = calendar(clock_s)
        self.number = self.number % 65_535 + 1
        stamp = [(year - 2000) << 8 | month, day << 8 | hour, minute << 8 | second, ms]
        self.records.append([self.number, 0, *stamp, 0, 0, EVENTS.get(name, OTHER_EVENT), int(value), 0])

    def select(self, word: int) -> None:
        """1 is the oldest unread record, and a number below 0 counts back from the newest."""
        numbers = [record[0] for record in self.records]
        if word == 1:
            place = numbers.index(self.selected[0]) + 1 if self.selected[0] in numbers else 0
        else:
            place = max(0, len(numbers) + word - 65_536)
        self.selected = self.records[min(place, len(numbers) - 1)]


class ModbusRelay(Relay):
    protocol = "modbus"
    log: ModbusLog

    def __init__(self, circuit: Circuit, spec: dict[str, Any], crossed: bool) -> None:
        super().__init__(circuit, spec, crossed)
        self.log = ModbusLog(self.statuses())
        self.lacks_single_writes = False
        self.answer_s, self.unit = 0.0, 1
        # Changes an answer on the wire.
        self.garble: Callable[[bytes], bytes] = lambda answer: answer
        self.busy_every = self.reads = 0
        # The address of each write that has been on the wire.
        self.written: set[int] = set()

    async def access(
        self, function: int, _start: int, address: int, _count: int, words: list[int], written: Any
    ) -> ExcCodes | None:
        await asyncio.sleep(self.answer_s)
        if function in (WRITE_COIL, WRITE_REGISTER) and self.lacks_single_writes:
            return ExcCodes.ILLEGAL_FUNCTION
        function = {WRITE_COILS: WRITE_COIL, WRITE_REGISTERS: WRITE_REGISTER}.get(function, function)
        self.reads += function == READ_INPUTS
        if function == READ_INPUTS and self.busy_every and self.reads % self.busy_every == 0:
            return ExcCodes.DEVICE_BUSY
        self.log.follow(self.statuses())
        if written and address == SELECTION:
            self.log.select(written[0])
            return None
        if written and self.ignores_controls:
            return None
        if written and (self.local or self.refuses):
            return ExcCodes.ILLEGAL_VALUE
        if function == WRITE_COIL and written:
            self.obey(COILS[address])
        elif function == WRITE_REGISTER and written and address == SELECT_GROUP:
            self.obey("group_towards_load" if written[0] == GROUPS["towards_load"] else "group_towards_source")
        elif function == WRITE_REGISTER and written:
            self.obey("block_reclosing" if written[0] == 1 else "allow_reclosing")
        elif function == READ_HOLDING:
            words[0] = self.blocked
            words[SELECTION + 1 : SELECTION + 12], words[CLOCK : CLOCK + 7] = self.log.selected, self.log.clock()
        elif function == READ_INPUTS and not self.frozen:
            contacts = self.statuses()["closed"], self.statuses()["open"]
            words[0] = bits(*contacts, self.local, self.handle_down, bool(self.reclosing), self.tagged, self.battery_low)
        elif function == READ_REGISTERS and not self.frozen:
            status = bits(*self.live, self.current_towards is not None, *self.indicator) | self.fault_at_loss << 8
            status |= bits(*self.sagged) << SAG_BIT
            counters = [int(time.monotonic() * 10), *self.changes, self.openings, self.trips]
            kw = self.measure_kw()
            numbers = [self.measure_deciamps(), kw >> 16, kw, self.serial >> 16, self.serial, self.panel_opens]
            words[:12] = [word & 0xFFFF for word in [status, *counters, *numbers]]
            words[DEAD_TIMES : DEAD_TIMES + 4] = [int(ms) for ms in [*self.reclose_ms, 0, 0, 0, 0][:4]]
            words[ACTIVE_GROUP], words[STORE_COUNT] = self.group, self.store_count & 0xFFFF
        return None

    async def serve(self, port: int = 0) -> None:
        flags = [[SimData(0, values=[False] * 16, datatype=DataType.BITS)] for _ in range(2)]
        holding, inputs = ([SimData(0, count=count, datatype=DataType.REGISTERS)] for count in (CLOCK + 7, STORE_COUNT + 1))
        device = SimDevice(self.unit, (flags[0], flags[1], holding, inputs), action=self.access)
        self.server = ModbusTcpServer(device, address=("127.0.0.1", 0))
        await self.server.serve_forever(background=True)
        self.wire = await asyncio.start_server(self.carry, "127.0.0.1", port)
        self.address = f"127.0.0.1:{self.wire.sockets[0].getsockname()[1]}"

    async def carry(self, requests: asyncio.StreamReader, driver: asyncio.StreamWriter) -> None:
        listener: Any = self.server.transport
        answers, relay = await asyncio.open_connection(*listener.sockets[0].getsockname())
        self.wires.add(driver)
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while request := await frame(requests):
                move = MOVES[request[9]] if request[7] == WRITE_COIL and request[9] < 2 else None
                if request[7] >= WRITE_COIL:
                    self.written.add(int.from_bytes(request[8:10], "big"))
                if move:
                    self.on_move(move, False)
                if self.cut:
                    continue
                if self.hangs_up:
                    break
                relay.write(request)
                answer = await frame(answers)
                if move:
                    self.on_move(move, True)
                if not self.cut:
                    driver.write(self.garble(answer))
        self.wires.remove(driver)
        driver.close()
        relay.close()


def calendar(clock_s: float) -> list[int]:
    now = datetime.fromtimestamp(clock_s, UTC)
    return [now.year, now.month, now.day, now.hour, now.minute, now.second, now.microsecond // 1000]


def bits(*flags: bool) -> int:
    return sum(flag << place for place, flag in enumerate(flags))


async def frame(stream: asyncio.StreamReader) -> bytes:
    header = await stream.readexactly(6)
    return header + await stream.readexactly(int.from_bytes(header[4:], "big"))
