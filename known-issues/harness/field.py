"""Real controllers and drivers on the bench relays. Each pole runs from its own copy of its folder, as in the field."""

import asyncio
import copy
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .case import BIN, REPO, Harness, need, soon
from .ports import free_port
from .relays import Dnp3, Modbus, Plant

NEW = BIN


def make_grid(rows, loads=None, **more):
    """Each row is (id, first end, second end, kind, normal[, more fields]). A breaker's first end is a source."""
    sources = list(dict.fromkeys(r[1] for r in rows if r[3] == "breaker"))
    sections = list(dict.fromkeys(e for r in rows for e in r[1:3] if e not in sources))
    switches = [
        {"id": r[0], "ends": [r[1], r[2]], "kind": r[3], "normal": r[4], "flag_ms": 0}
        | ({"reclose_ms": []} if r[3] != "switch" else {})
        | ({"rating_kw": 5000} if r[3] == "breaker" else {})
        | (r[5] if len(r) > 5 else {})
        for r in rows
    ]
    loads = loads or {}
    return {
        "format": 1,
        "sources": [{"id": s} for s in sources],
        "sections": [{"id": s, "load_kw": loads.get(s, 100), "customers": 10} for s in sections],
        "switches": switches,
        **more,
    }


def line(n=3, **more):
    """North -BN- n1 -N1- n2 ... n<n> -T(open)- s1 -BS- South."""
    rows = [("BN", "North", "n1", "breaker", "closed")]
    rows += [(f"N{i}", f"n{i}", f"n{i + 1}", "switch", "closed") for i in range(1, n)]
    rows += [("T", f"n{n}", "s1", "switch", "open"), ("BS", "South", "s1", "breaker", "closed")]
    return make_grid(rows, **more)


def edited(grid, **changes):
    """Changes fields of the named switches or sections."""
    grid = copy.deepcopy(grid)
    for it in grid["switches"] + grid["sections"]:
        it.update(changes.get(it["id"], {}))
    return grid


class Field:
    def __init__(self, grid, release=NEW, protocol="modbus", plant=None):
        need((release / "larkspur").exists(), "set LARKSPUR_0_7_0 to the folder of release 0.7.0's programs")
        self.dir = Path(tempfile.mkdtemp(prefix="tools-"))
        self.grid, self.release, self.protocol, self.began = grid, release, protocol, time.monotonic()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        kind = {"modbus": Modbus, "dnp3": Dnp3}[protocol]
        self.plant = self.do(lambda: Plant(plant or grid, kind))
        self.relays = self.plant.relays
        for relay in self.relays.values():
            asyncio.run_coroutine_threadsafe(relay.serve(("127.0.0.1", free_port())), self.loop).result()
        self.addresses = {it: f"127.0.0.1:{free_port()}" for it in self.relays}
        self.source_side = {it: relay.ends[0] for it, relay in self.relays.items()}
        self.runs, self.procs, self.options, self.lock, self.running = {}, {}, {}, threading.RLock(), True
        self.edit_map, self.env = lambda switch, it: None, {}
        threading.Thread(target=self.supervise, daemon=True).start()

    def do(self, action, *args):
        """Runs that among the relays."""

        async def run():
            return action(*args)

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result()

    def note(self, text):
        print(f"{time.monotonic() - self.began:5.1f} {text}".replace(f"{self.dir}/", ""), flush=True)

    def cli(self, *words, release=None, quiet=False, **how):
        program = (release or self.release) / "larkspur"
        done = subprocess.run(
            [program, *map(str, words)],
            cwd=self.dir,
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            check=False,
            **how,
        )
        self.stdout, self.out = done.stdout, (done.stdout + done.stderr).strip()
        if not quiet:
            said = " / ".join(" ".join(it.split()) for it in self.out.split("\n") if it.strip())
            self.note(f"{' '.join(map(str, words))} -> {done.returncode} {said}")
        return done.returncode

    def ask(self, text, key="fleet", **how):
        return self.cli("ask", key, *text.split(), **how)

    def must(self, text, **how):
        for _ in range(3):
            if self.ask(text, **how) == 0:
                return
            time.sleep(0.7)
        raise Harness(f"not done: {text}")

    def json(self, text, **how):
        self.ask(text + " --json", quiet=True, **how)
        try:
            return json.loads(self.stdout)
        except ValueError:
            return {}

    def keys(self, text, fleet="fleet", **how):
        return self.cli("keys", fleet, *text.split(), **how)

    def issue(self, name, role="operator", **how):
        need(self.keys(f"issue {name} --role {role}", **how) == 0, "no key")
        self.hand_out(name)

    def hand_out(self, name):
        self.copy(f"fleet/operators/{name}", name)

    def copy(self, source, to):
        shutil.rmtree(self.dir / to, ignore_errors=True)
        shutil.copytree(self.dir / source, self.dir / to)

    def write_inputs(self, grid):
        (self.dir / "grid.json").write_text(json.dumps(grid))
        rows = [f"{it['id']},{self.addresses[it['id']]}\n" for it in grid["switches"] if it["id"] in self.addresses]
        (self.dir / "addresses.csv").write_text("switch,address\n" + "".join(rows))

    def provision(self, grid=None, *options, fleet="fleet", **how):
        self.grid = grid or self.grid
        self.write_inputs(self.grid)
        return self.cli("provision", "grid.json", "addresses.csv", "--out", fleet, *options, **how)

    def push(self, grid=None, *options, **how):
        return self.provision(grid, "--push", *options, **how)

    def ids(self):
        return [it["id"] for it in self.grid["switches"] if not it.get("manual")]

    def pole(self, switch):
        return self.dir / "poles" / switch

    def copy_files(self, switch, fleet="fleet"):
        (self.pole(switch) / "disk").mkdir(parents=True, exist_ok=True)
        for name in ("slice.bin", "links.json"):
            shutil.copy(self.dir / fleet / "controllers" / switch / name, self.pole(switch))

    def commission(self, switch, release=None):
        shutil.rmtree(self.dir / f"{switch}.state", ignore_errors=True)
        words = [self.protocol, "commission", self.pole(switch), "--state", f"{switch}.state"]
        need(self.cli(*words, release=release, quiet=True) == 0, self.out)

    def install(self, switch, release=None, fleet="fleet"):
        """A new computer."""
        shutil.rmtree(self.pole(switch), ignore_errors=True)
        self.copy_files(switch, fleet)
        self.commission(switch, release)

    def spawn(self, what, switch):
        release, relay, page = self.runs[switch], self.relays[switch], self.dir / f"{switch}.page"
        words = [release / "larkspur-node", self.pole(switch), "--switchgear", page]
        if what == "driver":
            points = json.loads((REPO / f"examples/recloser.{self.protocol}.json").read_text())
            self.edit_map(switch, points)
            (self.dir / f"{switch}.map.json").write_text(json.dumps(points))
            words = [release / "larkspur", self.protocol, "run", self.pole(switch), "--state", f"{switch}.state"]
            words += [
                "--switchgear",
                page,
                "--map",
                f"{switch}.map.json",
                *relay.line_words(),
                "--serial",
                relay.serial,
            ]
            words += ["--source-side", self.source_side[switch], *self.options.get(switch, [])]
        with (self.dir / f"{switch}.{what}.log").open("a") as log:
            self.procs[what, switch] = subprocess.Popen(
                list(map(str, words)),
                cwd=self.dir,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.env.get((what, switch), {}),
            )

    def supervise(self):
        """As the units do."""
        died = {}
        while self.running:
            with self.lock:
                for name, process in list(self.procs.items()):
                    has_died = self.running and process.poll() is not None
                    if has_died and time.monotonic() - died.setdefault(process, time.monotonic()) > 0.5:
                        self.spawn(*name)
            time.sleep(0.05)

    def up(self, *switches, release=None, ready=True, key="fleet"):
        """The drivers, and then the controllers."""
        switches = switches or self.ids()
        for what in ("driver", "node"):
            with self.lock:
                for switch in switches:
                    self.runs[switch] = release or self.release
                    self.spawn(what, switch)
            time.sleep(0.6 * (what == "driver"))
        for switch in switches if ready else ():
            is_ready = lambda switch=switch: self.json(f"switch {switch} --wait-ms 400", release=release, key=key).get(
                "ready"
            )
            need(soon(is_ready, 15), f"{switch} never became ready: {self.out} {self.said(switch)}")

    def down(self, *switches, what=("node", "driver")):
        with self.lock:
            for name in [it for it in self.procs if it[0] in what and (not switches or it[1] in switches)]:
                process = self.procs.pop(name)
                process.kill()
                process.wait()

    def signal(self, switch, number, what="node"):
        self.procs[what, switch].send_signal(number)

    def start(self, automation=True):
        need(self.provision(quiet=True) == 0, self.out)
        for switch in self.ids():
            self.install(switch)
        self.up()
        time.sleep(1)
        for switch in self.grid["switches"]:
            if automation and switch["kind"] == "breaker":
                self.must(f"automation on {switch['id']}", quiet=True)
        self.lift_unknown(quiet=True)
        time.sleep(1)
        return self

    def tags(self, **how):
        return self.json("tags", **how).get("tags", [])

    def lift_unknown(self, **how):
        for section in sorted({it["section"] for it in self.tags() if it["whose"] == "unknown"}):
            self.ask(f"untag {section} --unknown-holders", **how)

    def upgrade(self, *switches):
        """Step 5 of the changelog."""
        running = switches or [switch for what, switch in self.procs if what == "node"]
        self.down(*running)
        self.note(f"{', '.join(running)} change over to the new release")
        self.release = NEW
        self.up(*running)

    def live(self, section):
        return section in self.plant.paths

    def fault(self, section):
        self.note(f"fault in {section}")
        self.do(self.plant.fault, section)

    def repair(self, section):
        self.do(lambda: (self.plant.faults.discard(section), self.plant.settle()))

    def layout(self):
        opened = [it for it, relay in self.relays.items() if not relay.closed]
        dark = [it for it in self.plant.loads_kw if not self.live(it)]
        blocked = [it for it, relay in self.relays.items() if relay.blocked and relay.reclose_ms]
        self.note(f"open: {opened}; dark: {dark}; blocked: {blocked}; hazards: {self.plant.hazards}")

    def said(self, *switches):
        logs = [it for it in sorted(self.dir.glob("*.log")) if not switches or it.name.split(".")[0] in switches]
        return "\n".join(f"  {it.stem}: {text}" for it in logs for text in dict.fromkeys(it.read_text().splitlines()))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.lock:
            self.running = False
            self.down()
        if os.environ.get("VERBOSE"):
            print(self.said())
        if self.plant.story:
            print("plant:", "; ".join(f"{t - self.began:.1f} {who} {what}" for t, who, what in self.plant.story))
        shutil.rmtree(self.dir, ignore_errors=True)


def report_of_an_outage(f, switch, meanwhile=lambda: None):
    """Opens and closes the switch, and returns the exit status and the totals of a report on that time."""
    time.sleep(1)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    f.must(f"open {switch}")
    time.sleep(3)
    f.must(f"close {switch}")
    time.sleep(2)
    meanwhile()
    f.ask(f"report --momentary-s 1 --from {since}")
    status = f.ask(f"report --momentary-s 1 --from {since} --json", quiet=True)
    return status, json.loads(f.stdout)["total"]
