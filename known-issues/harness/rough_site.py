"""Bench relays that restart, stall and set their clocks, on a circuit with real flows, sources that fail and generation."""

from asyncio import sleep

from circuit import TRIP_S, later

import harness.site as site_module

from .relays import Dnp3, Modbus, Plant, now
from .site import SiteWithSensors, on_site


class Real:
    down = False
    stalled_until = 0
    keeps_counters = keeps_log = keeps_block = True
    truth = None
    trip_s = TRIP_S
    # The terminal whose voltage transformer has failed. The relay says so, and then computes no power.
    lost_vt = None

    def statuses(self):
        names = ["source_voltage_failed", "load_voltage_failed"] if self.protocol == "dnp3" else []
        return super().statuses() | {name: self.lost_vt == terminal for terminal, name in enumerate(names)}

    def lose_vt(self, terminal):
        self.note("loses a voltage transformer")
        self.lost_vt = terminal
        self.circuit.settle()

    def sense(self, live, sagged, towards):
        live = [is_live and terminal != self.lost_vt for terminal, is_live in enumerate(live)]
        self.truth = (live, sagged, None if self.flags_failed else towards)
        if not self.down:
            super().sense(*self.truth)
        self.carries_fault = towards is not None

    def show_voltage(self, live, sagged):
        if not self.down:
            super().show_voltage(live, sagged)

    def show_current(self, towards):
        if not self.down:
            super().show_current(towards)

    def place(self, closed):
        if self.down:
            self.openings -= self.closed and not closed
        super().place(closed)

    def power_off(self):
        """A relay that is down senses, counts, logs and trips nothing."""
        self.note("relay goes down")
        self.lock_out()
        self.down = self.cut = True
        if self.tripping:
            self.tripping.cancel()
            self.tripping = None
        self.log.omits = set(self.statuses()) | {"trip", "panel_open"}
        self.cut_wires()
        self.circuit.settle()

    def power_on(self):
        self.note("relay is up")
        self.live, self.sagged, self.current_towards = self.truth
        if not self.keeps_counters:
            self.changes, self.indicator = [0, 0], [False, False]
            self.openings = self.trips = self.panel_opens = 0
        self.blocked &= self.keeps_block
        self.log.follow(self.statuses())
        self.log.omits = set()
        if self.protocol == "modbus" and not self.keeps_log:
            self.log.records.clear()
            self.log.number = 0
        self.down = self.cut = False
        self.log.add("start")
        self.log.follow(self.statuses())
        self.cut_wires()
        self.circuit.settle()

    def stall(self, seconds):
        self.note(f"stalls for {seconds:.2f} s")
        self.stalled_until = now() + seconds

    def step_clock(self, seconds):
        self.note(f"clock steps {seconds} s")
        if self.protocol == "dnp3":
            self.log.queue_what_is_due()
        self.log.clock_ahead_s += seconds

    def overflow(self):
        self.note("log overflows")
        for _ in range(520 if self.protocol == "modbus" else 270):
            self.log.add("other")

    def measure_kw(self):
        fed = self.circuit.fed_by(self)
        if fed is None or self.lost_vt is not None:
            return 0
        kw = round(self.circuit.flow_kw(self))
        return kw if fed else -kw

    def amps(self):
        """At 12.47 kV and unity power factor."""
        return self.circuit.flow_kw(self) / 21.6

    def measure_deciamps(self):
        return round(10 * self.amps())

    def command(self, move):
        self.circuit.on_command(self, move)
        super().command(move)

    def land(self, closed):
        before = set(self.circuit.paths)
        was_up = set(self.circuit.held_up)
        drawn = set(self.circuit.drawn)
        super().land(closed)
        self.circuit.on_landing(self, closed, before, drawn, was_up)

    def reclose(self):
        before = set(self.circuit.paths)
        super().reclose()
        self.circuit.on_reclose(self, before)

    def close_at_panel(self):
        self.note("is closed at its panel")
        self.lock_out()
        self.place(True)


class RealModbus(Real, Modbus):
    async def reply(self, pdu):
        if self.stalled_until > now():
            await sleep(self.stalled_until - now())
        return await super().reply(pdu)


class RealDnp3(Real, Dnp3):
    async def take_time(self, data):
        if self.stalled_until > now():
            await sleep(self.stalled_until - now())
        await super().take_time(data)


site_module.Modbus, site_module.Dnp3 = RealModbus, RealDnp3


class Line(Plant):
    island_s = 0
    # Whether a fault's current makes the voltage at and beyond it sag, and the faults that take that away altogether.
    faults_sag = False
    bolted = ()

    def __init__(self, grid, make):
        self.off, self.drawn, self.paths = set(), set(), {}
        self.der = {it["id"] for it in grid["sections"] if it.get("der_kw")}
        self.falls = {}
        super().__init__(grid, make)

    def on_command(self, relay, move): ...

    def on_landing(self, relay, closed, before, drawn, was_up): ...

    def on_reclose(self, relay, before): ...

    def on_settled(self): ...

    def fed_by(self, relay):
        return next((path[0][1] for path in self.paths.values() if path and path[0][0] is relay), None)

    def below(self, relay):
        return {node for node, path in self.paths.items() if any(it is relay for it, _ in path)}

    def draw_kw(self, node):
        return self.loads_kw.get(node, 0)

    def flow_kw(self, relay):
        return sum(self.draw_kw(node) for node in self.below(relay))

    def island(self, node):
        found, todo = {node}, [node]
        while todo:
            here = todo.pop()
            for relay in self.relays.values():
                if relay.closed and here in relay.ends:
                    for end in set(relay.ends) - found:
                        found.add(end)
                        todo.append(end)
        return found

    def source(self, name, on):
        self.note(name, "returns" if on else "is lost")
        (self.off.discard if on else self.off.add)(name)
        self.settle()

    def repair(self, section):
        self.note(section, "is repaired")
        self.faults.discard(section)
        self.drawn.discard(section)
        self.settle()

    def fall(self, nodes):
        self.held_up -= nodes
        self.settle()

    def settle(self):
        before = set(self.paths)
        self.paths = {source: [] for source in self.sources if source not in self.off}
        unused = [relay for relay in self.relays.values() if relay.closed]
        while reached := [relay for relay in unused if set(relay.ends) & set(self.paths)]:
            relay = reached[0]
            unused.remove(relay)
            fed = int(relay.ends[0] in self.paths)
            if relay.ends[fed] in self.paths or relay.ends[fed] in self.sources:
                self.hazards.append(f"{relay.id} joins two feeds")
                continue
            self.paths[relay.ends[fed]] = [(relay, fed), *self.paths[relay.ends[1 - fed]]]
        lost = before - set(self.paths)
        if self.island_s and lost:
            up = {it for node in lost & self.der for it in self.island(node)}
            self.held_up |= up
            for node in up:
                self.falls[node] = now() + self.island_s
            later(self.island_s, lambda: self.fall({it for it in up if self.falls[it] <= now() + 0.005}))
        self.held_up = {it for it in self.held_up - set(self.paths) if self.island(it) & self.der}
        self.drawn &= self.faults
        currents = {fault: self.paths[fault] for fault in self.faults if fault in self.paths}
        currents = {
            at: path for at, path in currents.items() if not any(it.ends[fed] in self.faults for it, fed in path[1:])
        }
        self.drawn |= set(currents)
        for relay in self.relays.values():
            towards = next((fed for path in currents.values() for on, fed in path if on is relay), None)
            behind = [{it.ends[fed] for it, fed in self.paths.get(end, [])} & set(currents) for end in relay.ends]
            sagged = [end in self.held_up and bool(self.island(end) & self.faults) for end in relay.ends]
            sagged = [is_sagged or (self.faults_sag and bool(at)) for is_sagged, at in zip(sagged, behind)]
            live = [end in self.paths or end in self.held_up for end in relay.ends]
            live = [is_live and (towards is not None or not at & set(self.bolted)) for is_live, at in zip(live, behind)]
            relay.sense(live, sagged, towards)
        guards = [
            next((it for it, _ in path if it.kind != "switch" and not it.down), None) for path in currents.values()
        ]
        for relay in self.relays.values():
            if relay in guards:
                relay.tripping = relay.tripping or later(relay.trip_s, relay.trip)
            elif relay.tripping:
                relay.tripping.cancel()
                relay.tripping, relay.shots = None, 0
        self.on_settled()


class RealSite(SiteWithSensors):
    make_plant = Line

    async def power_off(self, *switches):
        """Their computers lose power, and with it the pages in /run."""
        self.plant.note(",".join(switches), "computer off")
        for switch in switches:
            self.nodes[switch].stop()
            self.drivers[switch].stop()
        for switch in switches:
            await self.halt(switch)
            (self.folder / f"{switch}.page").unlink(missing_ok=True)

    def power_on(self, *switches):
        self.plant.note(",".join(switches), "computer on")
        for switch in switches:
            self.boot(switch)

    async def tell(self, order):
        self.plant.note("operator", f"gives {order}")
        is_done, detail = await self.order(order)
        self.plant.note("operator", f"{order}: {'done' if is_done else 'NOT done: ' + detail[:150]}")
        return is_done


def play(case, tries=1):
    on_site(case, tries, RealSite)
