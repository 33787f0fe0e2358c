"""The drivers' bench relays, with sensor alarms. Each notes what it does, and when."""

import asyncio
import contextlib
import struct
import time

import dnp3_relay
import modbus_relay
from circuit import TRIP_S, Circuit, later

now = time.monotonic


class Extras:
    flags_failed = False
    # The terminals whose voltage sensors show nothing.
    dead_sensors = ()
    # How long its fault indicator takes to light.
    flag_s = 0

    def light(self, terminal):
        self.indicator[terminal] = True
        self.log.follow(self.statuses())

    def statuses(self):
        return super().statuses() | {"flags_failed": self.flags_failed}

    def note(self, what):
        self.circuit.note(self.id, what)

    def trip(self):
        self.note("trips")
        # A relay's own tag stops its reclosing.
        blocked, self.blocked = self.blocked, self.blocked or self.tagged
        super().trip()
        self.blocked = blocked

    def reclose(self):
        self.note("recloses")
        super().reclose()

    def command(self, move):
        self.note(f"is told to {move}")
        super().command(move)

    def land(self, closed):
        self.note("closes" if closed and not self.handle_down else "opens")
        super().land(closed)

    def open_at_panel(self):
        self.note("is opened at its panel")
        super().open_at_panel()

    def pull_handle(self):
        self.note("has its handle pulled")
        super().pull_handle()

    def raise_handle(self):
        self.note("has its handle raised")
        super().raise_handle()


class Modbus(Extras, modbus_relay.ModbusRelay):
    """The bench's registers behind a small server, which costs less. `answer_s` is the time that each request takes."""

    async def serve(self, address):
        self.wire = await asyncio.start_server(self.carry, *address)
        self.address = "{}:{}".format(*address)

    async def reply(self, pdu):
        function, first, count = struct.unpack(">BHH", pdu[:5])
        words = self.__dict__.setdefault("tables", {}).setdefault(function, [0] * 130)
        code = await self.access(function, 0, first, count, words, [count] if function in (5, 6) else None)
        if code is not None:
            return bytes([function | 0x80, int(code)])
        if function in (5, 6):
            return pdu
        if function == modbus_relay.READ_REGISTERS:
            words[0] |= self.flags_failed << 5
        if function in (1, 2):
            data = (words[0] >> first & (1 << count) - 1).to_bytes((count + 7) // 8, "little")
        else:
            data = struct.pack(f">{count}H", *words[first : first + count])
        return bytes([function, len(data)]) + data

    async def carry(self, requests, driver):
        self.wires.add(driver)
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while request := await modbus_relay.frame(requests):
                move = modbus_relay.MOVES[request[9]] if request[7] == 5 and request[9] < 2 else None
                if move:
                    self.on_move(move, False)
                if not self.cut:
                    pdu = await self.reply(request[7:])
                    if move:
                        self.on_move(move, True)
                    if not self.cut:
                        driver.write(request[:4] + struct.pack(">HB", len(pdu) + 1, request[6]) + pdu)
        self.wires.discard(driver)
        driver.close()


class Dnp3(Extras, dnp3_relay.Dnp3Relay):
    async def serve(self, address):
        if self.baud:
            return await super().serve()
        self.beat(True)
        self.wire = await asyncio.start_server(self.accept, *address)
        self.address = "{}:{}".format(*address)


class Plant(Circuit):
    def __init__(self, grid, make):
        self.story = []
        super().__init__(grid, set(), make)

    def note(self, name, what):
        self.story.append((now(), name, what))

    def when(self, name, what):
        return next((t for t, *said in self.story if said == [name, what]), None)

    def fault(self, section, temporary=False):
        self.note(section, "has a temporary fault" if temporary else "faults")
        super().fault(section, temporary)

    def settle(self):
        super().settle()
        # docs/what-holds.md assumes that a relay trips only while fault current flows through it.
        for relay in self.relays.values():
            if relay.tripping and relay.current_towards is None:
                relay.tripping.cancel()
                relay.tripping, relay.shots = None, 0

    def count(self, name, what, since=0):
        return sum(t >= since and said == [name, what] for t, *said in self.story)

    def told(self):
        return "; ".join(f"{t - self.story[0][0]:.2f} {name} {what}" for t, name, what in self.story)


class PlantWithSensors(Plant):
    def settle(self):
        """As the bench's own, but a failed sensor shows nothing. Protection still trips, and only while current flows."""
        self.paths = {source: [] for source in self.sources}
        unused = [relay for relay in self.relays.values() if relay.closed]
        while reached := [relay for relay in unused if set(relay.ends) & set(self.paths)]:
            relay = reached[0]
            unused.remove(relay)
            fed = int(relay.ends[0] in self.paths)
            if relay.ends[fed] in self.paths:
                self.hazards.append(f"{relay.id} joins two feeds")
            self.paths[relay.ends[fed]] = [(relay, fed), *self.paths[relay.ends[1 - fed]]]
        currents = [self.paths[fault] for fault in self.faults if fault in self.paths]
        currents = [path for path in currents if not any(it.ends[fed] in self.faults for it, fed in path[1:])]
        for relay in self.relays.values():
            if any(was_live and end not in self.paths for was_live, end in zip(relay.live, relay.ends)):
                relay.fault_at_loss = relay.current_towards is not None
            towards = next((fed for path in currents for on, fed in path if on is relay), None)
            relay.current_towards = None if relay.flags_failed else towards
            if relay.current_towards is not None and relay.flag_s:
                later(relay.flag_s, lambda it=relay, terminal=towards: it.light(terminal))
            elif relay.current_towards is not None:
                relay.indicator[relay.current_towards] = True
            for terminal, end in enumerate(relay.ends):
                is_live = end in self.paths and terminal not in relay.dead_sensors
                relay.changes[terminal] += relay.live[terminal] != is_live
                relay.live[terminal] = is_live
            relay.log.follow(relay.statuses())
        protectors = [next(relay for relay, _ in path if relay.kind != "switch") for path in currents]
        for relay in self.relays.values():
            if relay in protectors:
                relay.tripping = relay.tripping or later(TRIP_S, relay.trip)
            elif relay.tripping:
                relay.tripping.cancel()
                relay.tripping, relay.shots = None, 0


def panel(relay, **states):
    """A person sets `local`, `tagged` or `group`."""
    for name, value in states.items():
        setattr(relay, name, value)
        relay.note(f"gets {name}={value}")
    if relay.tagged:
        relay.lock_out()
    relay.log.follow(relay.statuses())
