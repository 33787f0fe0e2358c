"""A plant with real flows and sources that can be lost, and a Modbus relay at each switch, on a thread of its own."""

import asyncio
import json
import struct
import threading
import time

import modbus_relay
from circuit import EXAMPLES

from .ports import free_port


def point(table, address, **more):
    return dict(table=table, address=address, **more)


DI, IR, HR, CO = "discrete_input", "input_register", "holding_register", "coil"

LOG = json.loads((EXAMPLES / "recloser.modbus.json").read_text())["log"]
MAP = {
    "format": 1,
    "model": "bench relay",
    "counters_outlast_restart": True,
    "accept": ["no_serial", "no_sags"],
    "log": LOG | {"events": {name: number for name, number in LOG["events"].items() if "sagged" not in name}},
    "points": {
        **{n: point(DI, i) for i, n in enumerate(["closed", "open", "local", "handle_down", "reclosing", "hot_line"])},
        **{
            n: point(IR, 0, bit=i)
            for i, n in enumerate(
                [
                    "source_live",
                    "load_live",
                    "fault_current",
                    "fault_towards_source",
                    "fault_towards_load",
                    "flags_failed",
                    "source_voltage_failed",
                    "load_voltage_failed",
                ]
            )
        },
        **{
            n: point(IR, i + 1)
            for i, n in enumerate(["heartbeat", "source_changes", "load_changes", "openings", "trips"])
        },
        "amps": point(IR, 6, scale=0.1),
        "kw": point(IR, 7, coding="i32", positive="towards_load"),
        "panel_opens": point(IR, 9),
        "store_count": point(IR, 10),
        "do_open": point(CO, 0),
        "do_close": point(CO, 1),
        "reset_flags": point(CO, 2),
        "count_store": point(CO, 3),
        "block_reclosing": point(HR, 0, value=1),
        "allow_reclosing": point(HR, 0, value=0),
    },
}


class Relay:
    """One switch and its relay. `wiring` is where the relay really keeps its points."""

    def __init__(self, plant, sw):
        self.plant, self.id, self.ends, self.kind = plant, sw["id"], list(sw["ends"]), sw["kind"]
        self.operate = sw.get("operate_ms", 400 if self.kind == "switch" else 60) / 1000
        self.dead_times = [t / 1000 for t in sw.get("reclose_ms", [])]
        self.contacts, self.travelling, self.shot, self.cycle, self.blocked = (
            sw["normal"] == "closed",
            False,
            0,
            None,
            False,
        )
        self.v = {n: 0 for n in MAP["points"]}
        self.port, self.tripping, self.writes = None, False, []
        self.log = modbus_relay.ModbusLog(self.statuses())

    def statuses(self):
        return {name: bool(self.value(name)) for name in MAP["log"]["events"] if name in self.v}

    def follow(self):
        """Logs each point that has changed."""
        self.log.follow(self.statuses())

    def value(self, name):
        if name == "closed":
            return self.contacts and not self.travelling
        if name == "open":
            return not self.contacts and not self.travelling
        if name == "reclosing":
            return self.cycle is not None
        if name == "heartbeat":
            return int(time.monotonic() * 10) & 0xFFFF
        if name in ("block_reclosing", "allow_reclosing"):
            return int(self.blocked)
        return self.v.get(name, 0)

    def count(self, name):
        self.v[name] = (self.v[name] + 1) % 65536

    def image(self, table):
        out = {}
        for n, p in MAP["points"].items():
            if p["table"] != table:
                continue
            v, a = self.value(n), p["address"]
            if n in ("amps", "kw"):
                c, v = p.get("coding", "u16"), v / p.get("scale", 1)
                raw = (round(v) % 2 ** int(c[1:])).to_bytes(int(c[1:]) // 8, "big")
                words = list(struct.unpack(f">{int(len(raw) // 2)}H", raw))
                for i, w in enumerate(words):
                    out[a + i] = w
            else:
                v = int(v)
                out[a] = out.get(a, 0) | (v << p.get("bit", 0))
        if table == HR:
            out |= dict(enumerate(self.log.selected, modbus_relay.SELECTION + 1))
            out |= dict(enumerate(self.log.clock(), modbus_relay.CLOCK))
        return out

    def call(self, fc, address, count, values):
        """Returns a list of values, None for a good write, or an exception code."""
        self.follow()
        table = {1: CO, 5: CO, 15: CO, 2: DI, 3: HR, 6: HR, 16: HR, 4: IR}.get(fc)
        if table is None:
            return 1
        if values is None:
            image = self.image(table)
            if address not in image:
                return 2
            return [image.get(a, 0) for a in range(address, address + count)]
        return self.write(table, address, int(values[0]))

    def write(self, table, address, value):
        if (table, address) == (HR, modbus_relay.SELECTION):
            return self.log.select(value)
        for n in ("do_open", "do_close", "reset_flags", "count_store", "block_reclosing", "allow_reclosing"):
            p = MAP["points"][n]
            if (p["table"], p["address"], int(p.get("value", 1))) == (table, address, value):
                return self.control(n)
        return 2

    def control(self, n):
        if n == "count_store":
            return self.count("store_count")
        self.writes.append((self.plant.now(), n))
        if n == "reset_flags":
            self.v["fault_towards_source"] = self.v["fault_towards_load"] = 0
        elif n == "block_reclosing":
            self.blocked = True
            self.lock_out()
        elif n == "allow_reclosing":
            self.blocked = False
        elif self.v["local"] or (n == "do_close" and (self.v["handle_down"] or self.v["hot_line"])):
            return 4
        else:
            self.plant.note(self.id, n)
            self.lock_out()
            self.move(n == "do_close")
            self.follow()

    def lock_out(self):
        if self.cycle:
            self.cycle.cancel()
        self.cycle, self.shot = None, len(self.dead_times)

    def move(self, close):
        if self.travelling or self.contacts == close:
            return
        self.travelling = True

        def land():
            self.travelling = False
            self.set(close, "closed" if close else "opened")
            self.follow()

        self.plant.loop.call_later(self.operate, land)

    def set(self, close, word):
        if self.contacts == close:
            return
        if not close:
            self.count("openings")
            if self.kind == "switch" and self.v["fault_current"]:
                self.plant.note(self.id, "BAD opened under fault current")
        self.contacts = close
        self.plant.note(self.id, word)
        self.plant.solve(self if close else None)

    def trip(self):
        self.tripping = False
        if not self.v["fault_current"]:
            return
        self.count("trips")
        self.log.add("trip")
        if self.shot < len(self.dead_times) and not self.blocked and not self.v["hot_line"]:

            def reclose():
                self.set(True, "reclosed")
                if not self.v["fault_current"]:
                    self.cycle, self.shot = None, 0
                    self.follow()

            self.cycle = self.plant.loop.call_later(self.dead_times[self.shot], reclose)
            self.shot += 1
        else:
            self.cycle = None
        self.set(False, "tripped")

    def panel_open(self):
        self.count("panel_opens")
        self.log.add("panel_open")
        self.lock_out()
        self.set(False, "opened at the panel")

    async def serve(self, reader, writer):
        try:
            while True:
                tid, _, length, unit = struct.unpack(">HHHB", await reader.readexactly(7))
                pdu = await reader.readexactly(length - 1)
                fc, address, n = struct.unpack(">BHH", pdu[:5])
                values = {5: [n == 0xFF00], 6: [n]}.get(fc)
                if fc == 16:
                    values = list(struct.unpack(f">{int(n)}H", pdu[6:]))
                r = self.call(fc, address, n, values)
                if isinstance(r, int):
                    out = bytes([fc | 0x80, r])
                elif values is not None:
                    out = pdu[:5]
                elif fc <= 2:
                    data = sum(int(bool(b)) << i for i, b in enumerate(r)).to_bytes((n + 7) // 8, "little")
                    out = bytes([fc, len(data)]) + data
                else:
                    out = bytes([fc, 2 * n]) + struct.pack(f">{int(n)}H", *r)
                writer.write(struct.pack(">HHHB", tid, 0, len(out) + 1, unit) + out)
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    async def listen(self):
        self.port = free_port()
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", self.port)


class Plant:
    def __init__(self, grid):
        self.grid, self.t0, self.log, self.faults, self.off = grid, time.monotonic(), [], set(), set()
        self.load = {x["id"]: x["load_kw"] for x in grid["sections"]}
        self.relays = {sw["id"]: Relay(self, sw) for sw in grid["switches"]}
        self.at = {}
        for r in self.relays.values():
            for e in r.ends:
                self.at.setdefault(e, []).append(r)
        self.loop, self.live, self.echo = asyncio.new_event_loop(), set(), False
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.do(self.solve)
        for r in self.relays.values():
            asyncio.run_coroutine_threadsafe(r.listen(), self.loop).result()

    def now(self):
        return time.monotonic() - self.t0

    def note(self, who, what):
        self.log.append((self.now(), who, what))
        if self.echo:
            print("   {:7.3f} plant: {} {}".format(*self.log[-1]), flush=True)

    def do(self, f, *a):
        async def call():
            return f(*a)

        return asyncio.run_coroutine_threadsafe(call(), self.loop).result()

    def solve(self, closed=None):
        up = {x["id"]: None for x in self.grid["sources"] if x["id"] not in self.off}
        order = list(up)
        for n in order:
            for r in self.at.get(n, []):
                if not r.contacts or (up[n] and up[n][0] is r):
                    continue
                m = r.ends[r.ends[0] == n]
                if m in up:
                    self.note(r.id, "BAD parallel")
                else:
                    up[m] = (r, n)
                    order.append(m)
        flow, hot = {}, {}
        for n in reversed(order):
            if up[n]:
                r, above = up[n]
                flow[n] = flow.get(n, 0) + self.load.get(n, 0)
                flow[above] = flow.get(above, 0) + flow[n]
        for f in self.faults & set(up):
            n, first = f, None
            if closed and f not in self.live:
                self.note(closed.id, "closed onto the fault on " + f)
            while up[n]:
                r, above = up[n]
                hot[r.id] = n
                if first is None and r.kind != "switch":
                    first = r
                n = above
            if first and not first.tripping:
                first.tripping = True
                self.loop.call_later(0.08, first.trip)
        self.live, self.up = set(up), up
        for r in self.relays.values():
            for side, e in zip(("source", "load"), r.ends):
                if r.v[side + "_live"] != (e in up):
                    r.v[side + "_live"] = int(e in up)
                    r.count(side + "_changes")
            r.v["fault_current"] = int(r.id in hot)
            if r.id in hot:
                r.v["fault_towards_load"] = int(hot[r.id] == r.ends[1])
                r.v["fault_towards_source"] = int(hot[r.id] == r.ends[0])
            fed = [e for e in r.ends if up.get(e) and up[e][0] is r]
            kw = flow[fed[0]] if fed else 0
            r.v["kw"], r.v["amps"] = (kw if fed and fed[0] == r.ends[1] else -kw), kw / 21.6
            r.follow()

    def fault(self, n):
        self.do(lambda: (self.faults.add(n), self.note(n, "faulted"), self.solve()))

    def repair(self, n):
        self.do(lambda: (self.faults.discard(n), self.solve()))

    def source(self, n, on):
        self.do(
            lambda: ((self.off.discard if on else self.off.add)(n), self.note(n, "on" if on else "off"), self.solve())
        )

    def bad(self):
        return [e for e in self.log if e[2].startswith("BAD")]
