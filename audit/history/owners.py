#!/usr/bin/env python3
"""owners.py FOLDER_OF_BINARIES OUT FIRST_SEED ROUNDS [SECONDS]

Real processes, with trouble about every second. Each tag, hold and mode has one owner, who gives one order at a time
and reads back after each, so every answer is known exactly. An old disk is a copy from any earlier moment of the round.
"""

import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

TROUBLES = ["kill", "empty", "corrupt", "copy", "copy", "pause", "cut", "slow", "full", "source", "fault"]
TROUBLES += ["kill", "twice", "twice", "late"]
ROWS = [("BA", "N", "a1"), ("A1", "a1", "a2"), ("A2", "a2", "a3"), ("X", "a2", "x"), ("T", "a3", "b2")]
ROWS += [("B1", "b1", "b2"), ("BB", "S", "b1")]
FEEDERS = {"BA": ["BA", "A1", "A2", "X"], "BB": ["BB", "B1"]}


def make_grid(dice):
    switches = []
    for id, *ends in ROWS:
        kind = "breaker" if id in FEEDERS else dice.choice(["switch", "recloser"])
        more = {"rating_kw": 5000} if kind == "breaker" else {}
        more |= {"reclose_ms": [500]} if kind != "switch" and dice.random() < 0.6 else {}
        switches.append({"id": id, "ends": ends, "kind": kind, "normal": "open" if id == "T" else "closed", **more})
    sections = [{"id": it, "load_kw": 100} for it in sorted({row[2] for row in ROWS})]
    return {"format": 1, "sources": [{"id": "N"}, {"id": "S"}], "sections": sections, "switches": switches}


class Round:
    def __init__(self, program, folder, seconds):
        self.program, self.folder, self.lab = program, folder, str(folder / "lab")
        self.seconds, self.counts, self.wrong, self.history = seconds, Counter(), [], []

    def cluster(self, *words):
        return subprocess.run([self.program, "cluster", *map(str, words)], check=False, capture_output=True, text=True)

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def note(self, **line):
        self.history.append({"t": self.now(), **line})

    def event(self, do, **more):
        self.note(do=do, **more)
        self.cluster("event", self.lab, json.dumps({"do": do, **more}))

    def ask(self, words):
        sent, command = self.now(), [self.program, "ask", self.lab, *words.split(), "--json"]
        ended = subprocess.run(command, check=False, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        reply, error = json.loads(ended.stdout or "{}"), " ".join(ended.stderr.replace("│", " ").split())
        self.note(sent=sent, ask=words, reply=reply, error=error)
        return reply, error

    def order(self, words, dice):
        """Repeats it as the error says. Returns done, refused or unknown."""
        reply, error = self.ask(words + dice.choice(["", "", " --wait-ms 700"]))
        was_lost = not reply
        while not reply and (again := re.search(r"repeat it with (--id \d+( --at \w+)?)", error)):
            reply, error = self.ask(f"{words.split(' --at ')[0] if again[2] else words} {again[1]}")
        outcomes = {it["outcome"] for it in reply.get("orders", [])}
        is_refused = "refused" in outcomes and "interrupted" not in outcomes and "--all" not in words
        outcome = "done" if reply.get("done") else "refused" if is_refused else "unknown"
        self.counts[f"{outcome} after a repeat" if was_lost else outcome] += 1
        return outcome

    def change(self, may_be, to, words, dice):
        outcome = self.order(words, dice)
        return {"done": {to}, "refused": may_be, "unknown": may_be | {to}}[outcome]

    def expect(self, what, shown, may_be):
        self.counts["reads"] += 1
        if shown not in may_be:
            self.wrong.append(f"{self.now()} {what} is {shown}, and should be {may_be}")

    def crews(self, dice, section):
        around, may_be = [row[0] for row in ROWS if section in row], {it: {False} for it in ("p", "q", "r")}
        while self.now() < self.seconds:

            def turn(holder, dice):
                hang = dice.random() < (0.2 if may_be[holder] == {True} else 0.6)
                at = f" --at {dice.choice(around)}" * (hang and dice.random() < 0.6)
                words = f"{'tag' if hang else 'untag'} {section} --holder {holder}{at}"
                may_be[holder] = self.change(may_be[holder], hang, words, dice)

            together((turn, it, random.Random(dice.random())) for it in dice.sample("pqr", dice.choice([1, 1, 2, 3])))
            time.sleep(dice.choice([0, 0, 0.5, 2]))
            reply = self.ask(f"why {section} --wait-ms 500")[0]
            if not reply or reply["silent"]:
                continue
            holders, has_unknown = {it["holder"] for it in reply["tags"]}, "unknown" in str(reply["tags"])
            for holder, states in may_be.items():
                if not has_unknown:
                    self.expect(f"{holder}'s tag on {section}", holder in holders, states)
                elif holder in holders:
                    # An old disk brings lifted tags back, which is a known issue.
                    states.add(True)
            if has_unknown:
                # Names may be lost again at any time, so this can lift anybody's.
                self.order(f"untag {section} --unknown-holders", dice)
                may_be.update({holder: states | {False} for holder, states in may_be.items()})

    def dispatcher(self, dice, breaker):
        may_be = {"on"}
        while self.now() < self.seconds:
            to = dice.choice(["on", "off", "advise"])
            may_be = self.change(may_be, to, f"automation {to} {breaker}", dice)
            for id in dice.choices(FEEDERS[breaker], k=3):
                time.sleep(dice.choice([0, 0, 0.5, 1.5]))
                reply = self.ask(f"switch {id} --wait-ms 300")[0]
                if reply.get("ready"):
                    shown = "advise" if reply["advise_only"] else "off" if reply["automation_off"] else "on"
                    self.expect(f"{id}'s mode", shown, may_be)

    def switcher(self, dice, id):
        may_be = {False}
        while self.now() < self.seconds:
            verb = dice.choice(["open", "close", "release"])
            may_be = self.change(may_be, verb == "open", f"{verb} {id}", dice)
            for _ in range(2):
                time.sleep(dice.choice([0, 0.5, 1.5]))
                reply = self.ask(f"switch {id} --wait-ms 300")[0]
                if reply.get("ready"):
                    self.expect(f"{id}'s hold", reply["held"], may_be)
                    if may_be == {True}:
                        self.expect(f"{id}'s position", reply["position"], {"open", "unknown", None})

    def trouble(self, dice, troubles):
        copies, free = {}, {}
        while self.now() < self.seconds:
            time.sleep(dice.choice([0.05, 0.5, 1, 2]))
            place = dice.choice([1, 1, 2, dice.randrange(len(ROWS))])
            kind, id, spell = dice.choice(troubles), ROWS[place][0], dice.choice([1, 300, 1200, 3000, 6000])
            disk = Path(self.lab, "controllers", str(place), "disk")
            near = [row[0] for row in ROWS if row[0] != id and set(row[1:]) & set(ROWS[place][1:])]
            if kind in ("kill", "empty", "corrupt"):
                self.event("kill", switch=id, for_ms=spell, disk=kind.replace("kill", "kept"))
            elif kind == "copy" and self.now() > free.get(id, 0):
                self.event("kill", switch=id, for_ms=1200)
                time.sleep(0.15)
                if id in copies and dice.random() < 0.6:
                    copy = dice.choice(copies[id])
                    shutil.rmtree(disk, ignore_errors=True)
                    shutil.copytree(copy, disk, dirs_exist_ok=True)
                    self.note(restored=copy.name)
                elif disk.exists():
                    copies.setdefault(id, []).append(shutil.copytree(disk, self.folder / f"{id}-{self.now()}"))
                free[id] = self.now() + 1.5
            elif kind == "twice":
                for victim in (id, dice.choice([id, *near]), id):
                    self.event("kill", switch=victim, for_ms=1)
                    time.sleep(dice.random() * 0.3)
            elif kind == "late":
                self.event(
                    "slow", between=[id, dice.choice(near)], for_ms=spell + 2000, delay_ms=dice.choice([100, 700])
                )
            elif kind == "pause":
                self.event(kind, switch=id, for_ms=spell + 100)
            elif kind == "cut":
                self.event(kind, between=[id, dice.choice(near)], for_ms=spell + 300, one_way=dice.random() < 0.4)
            elif kind in ("slow", "full"):
                delay = {"delay_ms": dice.choice([200, 1500, 5000])} if kind == "slow" else {}
                self.event("disk", switch=id, state=kind, for_ms=spell + 1000, **delay)
            elif kind == "source":
                self.event("source_off", source=dice.choice("NS"), for_ms=spell + 100)
            elif kind == "fault":
                self.event(kind, section=ROWS[place][2])
                time.sleep(1.5)
                self.event("repair", section=ROWS[place][2])

    def play(self, dice):
        (self.folder / "grid.json").write_text(json.dumps(make_grid(dice)))
        self.cluster("up", self.folder / "grid.json", self.lab, "--no-web").check_returncode()
        self.began, troubles = time.monotonic(), dice.sample(TROUBLES, dice.randint(1, 4))
        jobs = [(self.crews, it) for it in dice.sample(["a1", "a2", "a2", "a3", "x"], 1) + ["b2"] * dice.randint(0, 1)]
        jobs += [(self.dispatcher, it) for it in FEEDERS] + [(self.trouble, troubles)]
        jobs += [(self.switcher, it[0]) for it in [ROWS[1], dice.choice(ROWS[2:])]]
        try:
            together((job, random.Random(dice.random()), it) for job, it in jobs)
        finally:
            self.cluster("down", self.lab)
        (self.folder / "history.jsonl").write_text("".join(json.dumps(it) + "\n" for it in self.history))
        (self.folder / "scenario.json").write_text(json.dumps({"format": 1, "duration_ms": 1000}))
        command = [self.program, "check", self.folder / "grid.json", self.folder / "scenario.json", self.lab]
        said = subprocess.run(command, check=False, capture_output=True, text=True).stdout
        # The lab doesn't know of a copied disk, and so much trouble leaves no deadline.
        is_broken = re.compile(r" *[\d.]+ ms  (?!Refuse|Agree|Harness|Durable|Operator|Restart)").match
        self.wrong += [it.strip() for it in said.splitlines() if is_broken(it)]
        return troubles


def together(jobs):
    threads = [threading.Thread(target=job[0], args=job[1:]) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def main(binaries, out, first_seed, rounds, seconds=60):
    for seed in range(int(first_seed), int(first_seed) + int(rounds)):
        folder = Path(out, str(seed)).resolve()
        folder.mkdir(parents=True)
        played = Round(str(Path(binaries).resolve() / "larkspur"), folder, float(seconds))
        troubles = played.play(random.Random(seed))
        print(f"round {seed}: {' '.join(troubles)}: {dict(played.counts)}", *played.wrong[:6], sep="\n  ", flush=True)
        if not played.wrong:
            shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
