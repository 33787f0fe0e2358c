"""Real controllers and drivers on plant.py, with the administrator's pushes, bypasses and keys."""

import copy
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .case import need
from .grids import TWO, for_bench, ring
from .plant import MAP, Plant
from .ports import free_port

ACCEPT = ("--accept", "assumed-ratings,unstated-flag-ms")  # For `provision`.


class Bench:
    """Provisions the grid, and runs a driver and a controller for each switch, restarted after 500 ms as the shipped units do."""

    def __init__(self, bins, grid=TWO, echo=False):
        self.bins, self.grid, self.dir = os.path.abspath(bins), copy.deepcopy(grid), tempfile.mkdtemp(prefix="bench")
        self.plant = Plant(self.grid)
        self.plant.echo = echo
        self.relay = self.plant.relays
        self.maps = {i: copy.deepcopy(MAP) for i in self.relay}
        self.source_side = {i: r.ends[0] for i, r in self.relay.items()}
        self.extra, self.procs, self.held, self.exits, self.running, self.lock = (
            {},
            {},
            set(),
            [],
            True,
            threading.Lock(),
        )
        Path(self.path("grid.json")).write_text(json.dumps(for_bench(self.grid)))
        ports = [free_port() for _ in self.relay]
        with open(self.path("addresses.csv"), "w") as f:
            f.write("switch,address\n" + "".join('"{}",127.0.0.1:{:.0f}\n'.format(*x) for x in zip(self.relay, ports)))
        self.provision()

    def path(self, *p):
        return os.path.join(self.dir, *p)

    def cli(self, *a):
        p = subprocess.run(
            [self.bins + "/larkspur", *a], check=False, capture_output=True, text=True, stdin=subprocess.DEVNULL
        )
        return p.returncode, (p.stdout + p.stderr).strip()

    def provision(self):
        rc, out = self.cli(
            "provision", self.path("grid.json"), self.path("addresses.csv"), "--out", self.path("fleet"), *ACCEPT
        )
        assert rc == 0, out
        return out

    def ask(self, *a):
        return self.cli("ask", self.path("fleet"), *a)

    def json(self, *a):
        try:
            return json.loads(self.ask(*a, "--json")[1])
        except ValueError:
            return {}

    def folder(self, i):
        return self.path("fleet", "controllers", i)

    def spawn(self, what, i, stderr=None, env=None):
        page = self.path(i + ".page")
        cmd = (
            [self.bins + "/larkspur-node", self.folder(i), "--switchgear", page]
            if what == "node"
            else [
                self.bins + "/larkspur",
                "modbus",
                "run",
                self.folder(i),
                "--state",
                self.path(i + ".state"),
                "--map",
                self.path(i + ".map.json"),
                "--relay",
                f"127.0.0.1:{int(self.relay[i].port)}",
                "--source-side",
                self.source_side[i],
                "--switchgear",
                page,
                *self.extra.get(i, []),
            ]
        )
        with open(self.path(f"{i}.{what}.log"), "a") as log:
            self.procs[what, i] = subprocess.Popen(
                cmd, stdout=log, stderr=stderr or log, stdin=subprocess.DEVNULL, env=env
            )

    def start(self, wait=15):
        for i in self.relay:
            Path(self.path(i + ".map.json")).write_text(json.dumps(self.maps[i]))
            os.makedirs(self.path(i + ".state"), exist_ok=True)
            os.makedirs(self.folder(i) + "/disk", exist_ok=True)
            rc, out = self.cli("modbus", "commission", self.folder(i), "--state", self.path(i + ".state"))
            assert rc == 0, out
            self.spawn("driver", i)
        time.sleep(0.3)
        for i in self.relay:
            self.spawn("node", i)
        threading.Thread(target=self.supervise, daemon=True).start()
        return self.ready(wait, then=self.put_in_service)

    def insist(self, *order):
        """An order of the set-up. If it is not done, the case would prove nothing."""
        for _ in range(5):
            rc, out = self.ask(*order)
            if rc == 0:
                return
            time.sleep(0.3)
        raise AssertionError("{}: {}".format(" ".join(order), out))

    def lift_unknown_tags(self, sections):
        for section in sections:
            if self.json("why", section).get("tagged_at"):
                self.insist("untag", section, "--unknown-holders")

    def put_in_service(self):
        """A new feeder only advises, and a section whose only controller is a breaker starts with a tag."""
        switches = self.grid["switches"]
        ends = [end for w in switches for end in w["ends"]]
        self.lift_unknown_tags(x["id"] for x in self.grid["sections"] if ends.count(x["id"]) == 1)
        for w in switches:
            if w["kind"] == "breaker":
                self.insist("automation", "on", w["id"])

    def ready(self, wait=15, then=lambda: None):
        end = time.monotonic() + wait
        for i in self.relay:
            while not self.json("switch", i, "--wait-ms", "500").get("ready"):
                if time.monotonic() > end:
                    return False
                time.sleep(0.1)
        then()
        time.sleep(1.5)
        return True

    def supervise(self):
        died = {}
        while self.running:
            with self.lock:
                for k, p in list(self.procs.items()):
                    if not self.running or p.poll() is None:
                        continue
                    if k not in died:
                        died[k] = time.monotonic()
                        self.exits.append((round(self.plant.now(), 2), *k, p.returncode))
                    if time.monotonic() - died[k] > 0.5 and k not in self.held:
                        del died[k]
                        self.spawn(*k)
            time.sleep(0.02)

    def kill(self, what, i, stay=False):
        if stay:
            self.held.add((what, i))
        self.procs[what, i].kill()

    def revive(self, what, i):
        self.held.discard((what, i))

    def said(self, what, i):
        return Path(self.path(f"{i}.{what}.log")).read_text()

    def until(self, test, seconds):
        """The seconds that it took, or None."""
        t = time.monotonic()
        while time.monotonic() - t < seconds:
            if test():
                return round(time.monotonic() - t, 2)
            time.sleep(0.005)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.lock:
            self.running = False
            for p in self.procs.values():
                p.kill()
                p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def commands(bench, since=0):
    return [
        (round(t - since, 2), who, what) for t, who, what in bench.plant.log if t >= since and what.startswith("do_")
    ]


def replace_computer(bench, switch):
    """A new computer at this switch, set up as docs/install.md and docs/relays.md say."""
    for what in ("driver", "node"):
        bench.kill(what, switch, stay=True)
    time.sleep(1)
    for folder in (bench.path(switch + ".state"), bench.folder(switch) + "/disk"):
        shutil.rmtree(folder)
        os.mkdir(folder)
    bench.cli("modbus", "commission", bench.folder(switch), "--state", bench.path(switch + ".state"))
    for what in ("driver", "node"):
        bench.revive(what, switch)
    time.sleep(1)
    return bench.ready()


def write_inputs(folder, grid, addresses):
    """Writes grid.json and addresses.csv."""
    paths = [os.path.join(folder, name) for name in ("grid.json", "addresses.csv")]
    with open(paths[0], "w") as f:
        json.dump(for_bench(grid), f)
    with open(paths[1], "w") as f:
        f.write("switch,address\n")
        f.writelines('"{}",{}\n'.format(switch["id"], addresses[switch["id"]]) for switch in grid["switches"])
    return paths


class Field(Bench):
    """`plant` is the real network, and `grid` what is provisioned first. A switch that `grid` lacks has no controller yet.
    Each controller runs from a copy of its folder, so provisioning changes nothing until its step is taken."""

    def __init__(self, bins, plant, grid=None, echo=False):
        super().__init__(bins, plant, echo)
        self.addresses = {i: f"127.0.0.1:{free_port()}" for i in self.relay}
        shutil.rmtree(self.path("fleet"))
        self.change(grid or plant)

    def folder(self, i):
        return self.path("poles", i)

    def change(self, grid):
        """Provisions, and returns the steps. `s.printed` is all that the command said."""
        self.grid = grid
        write_inputs(self.dir, grid, self.addresses)
        self.printed = self.provision().replace(self.dir, "")
        words = [line.split() for line in self.printed.split("\n")]
        return [
            (w[1], w[2])
            for w in words
            if len(w) > 2 and w[0].rstrip(".").isdigit() and w[1] in ("stop", "start", "restart")
        ]

    def ends(self, i):
        return next(w["ends"] for w in self.grid["switches"] if w["id"] == i)

    def copy_files(self, i):
        os.makedirs(self.folder(i) + "/disk", exist_ok=True)
        for name in ("slice.bin", "links.json"):
            shutil.copy(self.path("fleet", "controllers", i, name), self.folder(i))
        # The true name of whatever is now at the relay's source terminal.
        ends, (source, load) = self.ends(i), self.relay[i].ends
        self.source_side[i] = source if source in ends else ends[1] if ends[0] == load else ends[0]

    def install(self, i):
        self.copy_files(i)
        os.makedirs(self.path(i + ".state"), exist_ok=True)
        with open(self.path(i + ".map.json"), "w") as f:
            json.dump(self.maps[i], f)
        rc, out = self.cli("modbus", "commission", self.folder(i), "--state", self.path(i + ".state"))
        need(rc == 0, out)
        with self.lock:
            self.spawn("driver", i)

    def halt(self, what, i):
        with self.lock:
            p = self.procs.pop((what, i))
            p.kill()
            p.wait()

    def launch(self, what, i):
        with self.lock:
            self.spawn(what, i)

    def wait_ready(self, i, seconds=12):
        need(
            self.until(lambda: self.json("switch", i, "--wait-ms", "300").get("ready"), seconds) is not None,
            i + " never became ready",
        )

    def start(self):
        ids = [w["id"] for w in self.grid["switches"]]
        for i in ids:
            self.install(i)
        time.sleep(0.4)
        for i in ids:
            self.launch("node", i)
        threading.Thread(target=self.supervise, daemon=True).start()
        for i in ids:
            self.wait_ready(i)
        self.put_in_service()
        time.sleep(1.5)

    def take(self, action, i, driver=True):
        """One step of a rolling change. The driver is restarted too, with the right --source-side, unless told not to."""
        if action != "start":
            self.halt("node", i)
        if action == "stop" or (action == "restart" and driver):
            self.halt("driver", i)
        if action == "stop":
            return
        if action == "start":
            self.install(i)
        else:
            self.copy_files(i)
            if driver:
                self.launch("driver", i)
        if driver or action == "start":
            time.sleep(0.4)
        self.launch("node", i)
        self.wait_ready(i)

    def roll(self, grid, **options):
        steps = self.change(grid)
        print("steps:", ", ".join(" ".join(step) for step in steps))
        for step in steps:
            self.take(*step, **options)
        time.sleep(1)

    def tell(self, *words):
        rc, out = self.ask(*words)
        print("ask {} -> {} {}".format(" ".join(words), int(rc), out.replace("\n", " / ")))
        return rc

    def moves(self, since=0):
        return [
            (round(t - since, 2), who, what)
            for t, who, what in self.plant.log
            if t >= since and not what.startswith("do_")
        ]


class Fleet(Field):
    def feed_from_the_tie(self):
        """On LONG: n0 faults and is repaired, which leaves N0 open and n1 to n3 on the tie."""
        self.plant.fault("n0")
        time.sleep(1)
        need(self.until(lambda: self.live("n1"), 8) is not None, "n1 was not restored")
        time.sleep(2)
        self.plant.repair("n0")
        self.must("repaired", "n0", "--yes")
        need(self.until(lambda: self.live("n0"), 5) is not None, "n0 is dark")
        time.sleep(2.5)
        need(self.relay["T"].contacts, "T is open")

    def say(self, *words):
        rc, out = self.cli(*words)
        self.out = out
        print(
            (
                "{:6.1f} {} -> {} {}".format(
                    self.plant.now(), " ".join(words), int(rc), " / ".join(x.strip() for x in out.split("\n"))
                )
            ).replace(self.dir + "/", ""),
            flush=True,
        )
        return rc

    def tell(self, *words, key="fleet"):
        rc = self.say("ask", self.path(key), *words)
        # On an idle link a neighbour may not yet have missed a stopped controller.
        is_early = words[0] == "bypass" and "not silent" in self.out and ("node", words[1]) not in self.procs
        return self.say("ask", self.path(key), *words) if rc and is_early else rc

    def must(self, *words, **options):
        need(self.tell(*words, **options) == 0, "not done: " + " ".join(words))

    def keys(self, *words):
        return self.say("keys", self.path("fleet"), *words)

    def issue(self, name, role="operator"):
        """Issues a key, and hands out a copy. Returns that, for `key=`."""
        need(self.keys("issue", name, "--role", role) == 0, "no key")
        shutil.copytree(self.path("fleet", "operators", name), self.path(name))
        return name

    def push(self, grid, *options, push=True):
        self.grid = grid
        files = write_inputs(self.dir, grid, self.addresses)
        return self.say(
            "provision", *files, "--out", self.path("fleet"), *ACCEPT, *(["--push"] if push else []), *options
        )

    def steps(self):
        words = [x.split() for x in self.out.split("\n")]
        return [
            (w[1], w[2])
            for w in words
            if len(w) > 2 and w[0].rstrip(".").isdigit() and w[1] in ("stop", "start", "restart")
        ]

    def down(self, i):
        self.halt("node", i)
        self.halt("driver", i)

    def up(self, i, ready=True):
        self.launch("driver", i)
        time.sleep(0.4)
        self.launch("node", i)
        if ready:
            self.wait_ready(i)

    def settle(self, seconds=2):
        time.sleep(1)
        for what, i in list(self.procs):
            if what == "node":
                self.until(lambda i=i: self.json("switch", i, "--wait-ms", "300").get("ready"), 5)
        time.sleep(seconds)

    def tagged(self, section):
        return bool(self.json("why", section).get("tagged_at"))

    def live(self, section):
        return section in self.plant.live

    def set(self, i, point, value):
        self.plant.do(lambda: self.relay[i].v.__setitem__(point, value))

    def __exit__(self, *a):
        print("plant:", self.moves())
        if os.environ.get("VERBOSE"):
            for name in sorted(os.listdir(self.dir)):
                if name.endswith(".log"):
                    print("--", name, "\n" + Path(self.path(name)).read_text()[-1500:])
        super().__exit__(*a)


class Transferred(Fleet):
    """The control is commissioned in the later layout."""

    def __init__(self, bins, control):
        super().__init__(bins, ring("M1" if control else "M2"))
        self.control = control

    def start(self, opens_first=False):
        merged = {} if self.control else {"p": "n0"}
        self.grid = dict(
            self.grid,
            switches=[
                dict(w, ends=[merged.get(x, x) for x in w["ends"]])
                for w in self.grid["switches"]
                if not w.get("manual")
            ],
        )
        super().start()
        moves = [] if self.control else [("M2", True, "closed by hand"), ("M1", False, "opened by hand")]
        for i, *move in moves[::-1] if opens_first else moves:
            self.plant.do(self.relay[i].set, *move)
            time.sleep(1)
        code = self.push(ring("M1"))
        need((self.push(ring("M1")) if code == 2 else code) == 0, "not pushed")
        self.settle(3)
        self.lift_unknown_tags(["n0", "p", "q", "r", "s0"])
        self.tell("status")
        self.relay["BS"].shot = 0  # This bench relay doesn't get its shots back after the block of its first start.


def count(bench, words):
    return len({(round(t, 1), who) for t, who, what in bench.plant.log if words in what})


def restarts(bench):
    return sum(e[1] == "node" for e in bench.exits)


def driver_refused(bench, word):
    """Some driver exited with status 2, and named this."""
    return any(what == "driver" and rc == 2 and word in bench.said("driver", i) for _, what, i, rc in bench.exits)
