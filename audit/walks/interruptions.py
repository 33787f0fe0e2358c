"""Kills each of the administrator's commands at a random sync, gives it again, and checks the fleet.

Usage: interruptions.py FOLDER_OF_BINARIES SEED [SECONDS]
"""

import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness.case import need, right_if
from harness.fleet import ACCEPT, Fleet, write_inputs
from harness.grids import LONG, edited

KILLER = """
#include <signal.h>
#include <stdlib.h>
static int syncs;
int fsync(int fd) { if (__sync_add_and_fetch(&syncs, 1) == atoi(getenv("KILL_AT"))) raise(SIGKILL); return 0; }
"""


class Walk(Fleet):
    def __init__(self, bins, seed):
        super().__init__(bins, LONG)
        self.dice, self.kills, self.wrong = random.Random(seed), 0, []
        words = ["cc", "-shared", "-fPIC", "-xc", "-o", self.path("killer.so"), "-"]
        subprocess.run(words, input=KILLER, text=True, check=True)

    def expect(self, condition, what):
        if not condition:
            print("WRONG:", what, flush=True)
            self.wrong.append(what)

    def twice(self, syncs, *words):
        for _ in range(self.dice.choice([1, 1, 2])):
            at = self.dice.randint(1, syncs)
            env = dict(os.environ, LD_PRELOAD=self.path("killer.so"), KILL_AT=str(at))
            ran = subprocess.run([self.bins + "/larkspur", *words], env=env, capture_output=True, check=False)
            print(f"at sync {at}: {ran.returncode}")
            self.kills += ran.returncode < 0
        self.expect(self.say(*words) == 0, f"the repeat of {words} failed: {self.out}")

    def answers(self, key):
        return [i for i in self.relay if self.cli("ask", self.path(key), "switch", i, "--wait-ms", "200")[0] == 0]

    def check(self):
        self.settle(1.5)
        kinds = {(it["kind"], it["id"]) for it in self.json("status")["conditions"]}
        self.expect({kind for kind, _ in kinds} <= {"tagged", "not_ready"}, f"status has {kinds}")
        self.expect(self.tagged("n1"), "n1 has lost its tag")
        self.expect(self.ask("agree", "T")[0] == 0, "the views differ")

    def bypass(self):
        self.down("N1")
        time.sleep(3)
        self.twice(50, "ask", self.path("fleet"), "bypass", "N1", "--yes")
        self.check()
        if self.dice.random() < 0.5:
            self.rotate()
        self.up("N1", ready=False)
        time.sleep(2)
        self.twice(60, "ask", self.path("fleet"), "unbypass", "N1", "--yes")
        self.check()
        self.expect(self.tagged("n2"), "n2 has no tag")
        self.lift_unknown_tags(["n2"])
        self.expect(not os.path.exists(self.path("old")) or not self.answers("old"), "an old secret works")

    def rotate(self):
        shutil.rmtree(self.path("old"), ignore_errors=True)
        shutil.copytree(self.path("fleet"), self.path("old"))
        self.twice(70, "keys", self.path("fleet"), "rotate")
        self.twice(40, "keys", self.path("fleet"), "rotate", "--finish")
        self.expect(not self.answers("old"), "an old secret works")

    def revoke(self):
        self.twice(12, "keys", self.path("fleet"), "issue", "Bo", "--role", "operator")
        shutil.rmtree(self.path("Bo"), ignore_errors=True)
        shutil.copytree(self.path("fleet", "operators", "Bo"), self.path("Bo"))
        self.expect(len(self.answers("Bo")) == len(self.relay), "a new key fails")
        self.twice(32, "keys", self.path("fleet"), "revoke", "Bo")
        self.expect(not self.answers("Bo"), "a revoked key works")

    def replace(self):
        self.twice(40, "keys", self.path("fleet"), "revoke-controller", "N2")
        self.take("restart", "N2")

    def rate(self):
        self.grid = edited(LONG, BS={"rating_kw": self.dice.randint(4000, 9000)})
        files = write_inputs(self.dir, self.grid, self.addresses)
        self.twice(42, "provision", *files, "--out", self.path("fleet"), *ACCEPT, "--push")


def case(bins, _):
    with Walk(bins, int(sys.argv[2])) as b:
        b.start()
        b.must("tag", "n1", "--holder", "Ada")
        while b.plant.now() < float(sys.argv[3] if sys.argv[3:] else 120) and not b.wrong:
            b.dice.choice([b.bypass, b.rotate, b.revoke, b.replace, b.rate])()
            b.check()
        need(b.kills, "nothing was killed")
        return not b.wrong and not b.moves(), f"{b.kills} kills: {b.wrong or 'nothing wrong'}"


right_if(case)
