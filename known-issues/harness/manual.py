"""Works by the manual alone. `Case.bench` follows docs/developers/bench.md."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .case import HERE, REPO, right_if
from .grids import for_bench
from .ports import free_port


class Case:
    def __init__(self, here, binaries, control, scratch):
        self.here, self.binaries, self.control, self.scratch = here, binaries, control, scratch
        self.repo = REPO
        self.running = {}

    def larkspur(self, *words):
        """Its exit status and its output. `self.errors` has the rest."""
        command = [self.binaries / "larkspur", *map(str, words)]
        ran = subprocess.run(
            command, check=False, cwd=self.scratch, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=60
        )
        self.errors = ran.stderr
        shown = "" if "--json" in words else ran.stdout
        print(f"$ larkspur {' '.join(map(str, words))} -> {ran.returncode}\n{shown}{ran.stderr}".rstrip(), flush=True)
        return ran.returncode, ran.stdout

    def must(self, *words):
        status, text = self.larkspur(*words)
        assert status == 0, text + self.errors
        return text

    def ask(self, line, *more):
        return self.larkspur("ask", "fleet", *line.split(), *more)

    def asked(self, line):
        return json.loads(self.ask(line, "--json")[1])

    def example(self, name="two-feeders.grid.json"):
        return json.loads((self.repo / "examples" / name).read_text())

    def write(self, name, value):
        (self.scratch / name).write_text(value if isinstance(value, str) else json.dumps(value))
        return name

    def start(self, name, *command, **pipes):
        log = (self.scratch / f"{name}.log").open("a")
        pipes = {"stdin": subprocess.DEVNULL, "stdout": log, **pipes}
        env = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1"}
        self.running[name] = subprocess.Popen(
            command, cwd=self.scratch, stderr=log, text=True, start_new_session=True, env=env, **pipes
        )
        return self.running[name]

    def stop(self, *names):
        for process in map(self.running.pop, names):
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def bench(self, grid, protocol="dnp3", options=(), accept=(), on=True):
        """Relays, drivers and controllers for a grid, provisioned in `fleet`."""
        self.protocol, self.map = protocol, self.repo / f"examples/recloser.{protocol}.json"
        script = self.repo / "crates/driver/tests/bench/bench.py"
        command = sys.executable, script, protocol, self.write("grid.json", for_bench(grid)), "--out", "."
        relays = self.start("relays", *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert "relays are up" in relays.stdout.readline(), (self.scratch / "relays.log").read_text()
        self.ids = [it["id"] for it in grid["switches"] if not it.get("manual")]
        rows = [f"{name},127.0.0.1:{free_port()}\n" for name in self.ids]
        self.must(
            "provision",
            "grid.json",
            self.write("addresses.csv", "switch,address\n" + "".join(rows)),
            "--out",
            "fleet",
            *accept,
        )
        for name in self.ids:
            self.must(protocol, "commission", self.folder(name), "--state", f"{name}.state")
            self.driver(name, *options)
            self.controller(name)
        time.sleep(6)
        for switch in grid["switches"]:
            if on and switch["kind"] == "breaker":
                self.must("ask", "fleet", "automation", "on", switch["id"])

    def lab(self, grid):
        """A lab cluster in `fleet`."""
        self.start(
            "lab",
            self.binaries / "larkspur",
            "cluster",
            "up",
            self.write("grid.json", grid),
            "fleet",
            "--no-web",
            "--foreground",
        )
        for _ in range(40):
            time.sleep(0.5)
            if self.larkspur("cluster", "status", "fleet", "--json")[0] == 0:
                return time.sleep(3)
        raise AssertionError("the cluster did not start")

    def event(self, **fields):
        self.must("cluster", "event", "fleet", json.dumps(fields))

    def folder(self, name):
        return next(
            it.relative_to(self.scratch)
            for it in (self.scratch / "fleet/controllers").iterdir()
            if it.name.split("+")[0] == name
        )

    def reach(self, name):
        return [
            self.folder(name),
            "--state",
            f"{name}.state",
            "--map",
            self.map,
            *(self.scratch / f"{name}.options").read_text().splitlines(),
        ]

    def driver(self, name, *options):
        self.start(
            f"{name}.driver",
            self.binaries / "larkspur",
            self.protocol,
            "run",
            *self.reach(name),
            "--switchgear",
            f"{name}.page",
            *options,
        )

    def controller(self, name):
        loop = 'while :; do "$@"; sleep 0.5; done'
        self.start(
            name,
            "sh",
            "-c",
            loop,
            "sh",
            self.binaries / "larkspur-node",
            self.folder(name),
            "--switchgear",
            f"{name}.page",
        )

    def relays(self, order, wait_s=0):
        """Gives the bench an order, waits, and returns its lists: open, dark, faults and unsafe moves."""
        relays = self.running["relays"]
        for line, pause in (order, wait_s), ("show", 0):
            print(line, file=relays.stdin, flush=True)
            answer = relays.stdout.readline().strip()
            assert answer.startswith("open:"), answer
            time.sleep(pause)
        print(f"bench> {order}\n{answer}", flush=True)
        parts = (part.split(": ", 1) for part in answer.split("; "))
        return {title: [] if names == "none" else names.split(", ") for title, names in parts}


def by_the_manual(test):
    """`test` takes a Case, and returns whether the product is right, and what it saw."""

    def play(binaries, control):
        with tempfile.TemporaryDirectory() as scratch:
            case = Case(HERE, Path(binaries), control, Path(scratch))
            try:
                return test(case)
            finally:
                if "lab" in case.running:
                    case.larkspur("cluster", "down", "fleet")
                case.stop(*list(case.running))

    right_if(play)
