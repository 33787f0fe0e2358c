"""screens.py FOLDER_OF_BINARIES SEED

Plays acts on a lab cluster, each with restarts, freezes and cuts round it, while `watch`, the console and an
IEC 104 master follow. Their whole record, and `events` and `report` for random periods, are judged against the
plant and the orders given.
"""

import json
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness.console import Console
from harness.gateway import Gateway, Master, select, step
from harness.grids import from_rows
from harness.lab import Trace
from harness.room import Room, Watch, conditions, record, seconds, utc

SEED = int(sys.argv[2])
dice = random.Random(SEED)
shots = {"reclose_ms": [500, 1500]} if dice.random() < 0.5 else {}
GRID = from_rows(
    ("BA", "North", "a1", shots),
    ("A1", "a1", "a2"),
    ("A2", "a2", "a3", {"kind": "recloser", **shots}),
    ("A3", "a2", "a4"),
    ("T", "a3", "b2"),
    ("BB", "North", "b1"),
    ("B1", "b1", "b2"),
    ("T2", "a4", "c1"),
    ("BC", "South", "c1"),
)
ENDS = {it["id"]: it["ends"] for it in GRID["switches"]}
SWITCHES, SECTIONS = [it for it in ENDS if it != "BC"], ["a1", "a2", "a3", "a4", "b1", "b2"]
TROUBLES = dice.choice([[], ["kill"], ["kill", "cut"], ["pause"], ["kill", "cut", "pause", "disk"], ["sensor", "cut"]])
LIFTS = {"faulted": "repair", "tagged": "untag", "held": "release", "automation_off": "automation on"}
checked = 0


def check(holds, *words):
    global checked
    checked += 1
    if not holds:
        print("BROKEN", SEED, *words, flush=True)


class Walk:
    def __init__(self, c):
        self.c, self.spans, self.standing = c, [], {}
        self.epoch = min(-c.status()["t_ms"] / 1e3 + time.time() for _ in range(8))
        self.watch, self.console, self.master = Watch(c), Console(c), Master(Gateway(c, "North"))
        self.master.interrogate()

    def now(self):
        return time.time() - self.epoch

    def event(self, do, **fields):
        print(f"{self.now():6.2f} {do} {fields}")
        self.c.event(do, **fields)

    def order(self, words, id):
        controls = {"open": ("command", 0), "close": ("command", 1), "automation off": ("automation", 0)}
        began = self.now()
        if words in controls and dice.random() < 0.5:
            try:
                select(self.master, id, *controls[words])
            except AssertionError:
                return False
            is_done, said = step(self.master, id, *controls[words]), "by SCADA"
        else:
            status, said = self.c.ask(*words.split(), id)
            is_done = status == 0
        print(f"{began:6.2f} {words} {id}: {is_done} at {self.now():.2f}, {said[:150]}")
        return is_done

    def trouble(self, near):
        for _ in range(dice.randint(0, 3) if TROUBLES else 0):
            id = dice.choice([it for it in ENDS if set(ENDS[it]) & set(ENDS.get(near, [near]))])
            do, for_ms = dice.choice(TROUBLES), dice.choice([1, 400, 1500, 3000, 6000])
            if do == "cut":
                other = dice.choice([it for it in ENDS if it != id and set(ENDS[it]) & set(ENDS[id]) - {"North"}])
                self.event(do, between=[id, other], for_ms=for_ms + 2000)
            elif do == "disk":
                self.event("kill", switch=id, for_ms=for_ms, disk=dice.choice(["old", "empty"]))
            elif do == "sensor":
                section, known = ENDS[id][1], dice.random() < 0.5
                self.event("dead_voltage_sensor", switch=id, section=section, known=known, for_ms=for_ms + 200)
            else:
                self.event(do, switch=id, for_ms=for_ms)
            self.quiet_at = max(self.quiet_at, self.now() + for_ms / 1e3 + 2)
            time.sleep(dice.choice([0, 0.1, 0.6]))

    def act(self):
        self.quiet_at = 0
        if self.standing and dice.random() < 0.6:
            kind, id = dice.choice(sorted(self.standing))
            self.trouble(id)
            if dice.random() < 0.6:
                self.standing.pop((kind, id))[3] = self.now()
                self.event("repair", section=id) if kind == "faulted" else self.order(LIFTS[kind], id)
        else:
            kind = dice.choice([*LIFTS, "faulted", "faulted", "source_off", "normalize"])
            id = dice.choice({"faulted": SECTIONS, "tagged": SECTIONS, "held": SWITCHES}.get(kind, ["BA", "BB"]))
            self.trouble(id)
            if kind == "source_off":
                self.event(kind, source="North", for_ms=dice.choice([100, 700, 3000]))
                time.sleep(2)
            elif kind == "normalize":
                self.order(kind, id)
            elif (kind, id) not in self.standing:
                words = {"tagged": "tag", "held": "open", "automation_off": "automation off"}.get(kind)
                if self.order(words, id) if words else not self.event("fault", section=id):
                    self.standing[kind, id] = [kind, id, self.now(), 1e9]
                    self.spans.append(self.standing[kind, id])
        self.trouble(id)
        time.sleep(max(0, self.quiet_at - self.now()) + 5)

    def compare(self):
        """At rest, all the screens agree with each other, and with the plant."""
        first, dark = conditions(self.c), set(self.c.status()["dark"])
        time.sleep(1.3)
        watched, told, drawn = dict(self.watch.now), dict(self.master.now), self.console.picture()[1]
        asked = self.master.interrogate()
        if first != conditions(self.c) or dark != set(self.c.status()["dark"]):
            return
        t = f"{self.now():.1f}"
        for key in first.keys() | watched.keys():
            details = [it.get(key, {}).get("detail") for it in (first, watched)]
            check(details[0] == details[1], t, "status and watch", key, details, watched.get(key, {}).get("known"))
        for (id, point), (value, quality) in asked.items():
            check(point == "current" or told.get((id, point)) == (value, quality), t, "SCADA's events", id, point)
            if point in ("faulted", "suspect", "tagged", "held", "not_ready", "sensor_failed", "source_off"):
                check(not quality and bool(value) == ((point, id) in first), t, "SCADA", id, point, value, quality)
        for id in SECTIONS:
            shown = [("dark", id) in first, "dark" in drawn[id], not asked[id, "live"][0]]
            check(shown == [id in dark] * 3, t, "dark", id, shown)
        for key in self.standing:
            check(key[0] not in ("held", "tagged") or key in first, t, "status lacks", key)
        for kind, id in first:
            is_false = kind in ("line_open", "parallel", "loop", "switch_stuck", "reclose_blocked", "silent", "unknown")
            is_false |= kind == "sensor_failed" and "sensor" not in TROUBLES
            check(not is_false, t, "false alarm", kind, id, first[kind, id]["detail"])

    def stands(self, kind, id, t):
        return any(it[:2] == [kind, id] and it[2] + 0.5 < t < it[3] for it in self.spans)

    def judge(self):
        trace = Trace(GRID, "/dev/null")
        trace.records = [it for it in self.c.trace() if it["ev"] in ("position", "event", "end") and it["t"] >= 0]
        turns = {(id, "live"): [(0, 1)] for id in [*SECTIONS, "c1"]}
        turns |= {(id, "position"): [(0, 1 if id[0] == "T" else 2)] for id in ENDS}
        for it in trace.records:
            dark, closed = trace.dark(it["t"]), trace.closed(it["t"])
            for (id, point), some in turns.items():
                value = int(id not in dark) if point == "live" else 1 + (id in closed)
                some += [(it["t"] / 1e3, value)] * (value != some[-1][1])
        for it in self.watch.lines:
            t = seconds(it["at"]) - self.epoch
            if it["event"] == "ended":
                check(not self.stands(it["kind"], it["id"], t), f"{t:.2f} watch ended", it["kind"], it["id"])
            if it.get("kind") == "dark" and it["event"] in ("raised", "ended"):
                some = turns[it["id"], "live"]
                lately = {v for at, v in some if t - 2.5 < at < t} | {
                    [v for at, v in some if at <= max(0, t - 2.5)][-1]
                }
                check((it["event"] == "ended") in lately, f"{t:.2f} watch", it["event"], "dark", it["id"])
        for id in ENDS:
            moves = sum(it["event"] == "moved" and it["id"] == id for it in self.watch.lines)
            true = len(turns[id, "position"]) - 1
            check(moves == true or (moves < true and {"kill", "pause"} & set(TROUBLES)), "moves of", id, moves, true)
        last, told = {}, {}
        for _, _, _, point, value, quality, stamp, came in self.master.seen:
            if not isinstance(point, tuple) or quality or isinstance(value, str):
                continue
            before, last[point], t = last.get(point), value, came - self.epoch
            if before == 1 and value == 0:
                check(not self.stands(point[1], point[0], t), f"{t:.2f} SCADA ended", point)
            if point in turns and stamp and before not in (None, value) and (value or point[1] == "live"):
                told.setdefault(point, []).append(value)
                at = stamp[0] - self.epoch
                is_true = any(v == value and abs(at - true) < 0.15 for true, v in turns[point])
                check(is_true or not stamp[1] or "pause" in TROUBLES, f"{at:.2f} SCADA", point, value, turns[point])
        for point, some in turns.items():
            count = len(told.get(point, []))
            may_miss = {"kill", "pause"} & set(TROUBLES) or point[0] in ("c1", "BC")
            check(count == len(some) - 1 or (count < len(some) and may_miss), "SCADA told", point, count, some)
        for _ in range(25):
            self.judge_period(turns, *sorted(dice.uniform(0, self.now()) for _ in range(2)))

    def judge_period(self, turns, since, until):
        period = ["--from", utc(self.epoch + since), "--to", utc(self.epoch + until)]
        status, report = record(self.c, "report", *period)
        if status or any(abs(at - end) < 0.1 for some in turns.values() for at, _ in some for end in (since, until)):
            return
        steps = [(outage["began"], it) for outage in report["outages"] for it in outage["steps"]]
        for id in SECTIONS:
            some = [*turns[id, "live"], (self.now(), None)]
            true = [(at, some[n + 1][0] - at) for n, (at, v) in enumerate(some) if v == 0 and since < at < until]
            said = [(seconds(b["at"]) - self.epoch, it["minutes"] * 60) for b, it in steps if id in it["sections"]]
            slack = 2.1 if "pause" in TROUBLES else 0.3
            is_same = len(true) == len(said) and all(abs(a[1] - b[1]) < slack for a, b in zip(true, said))
            check(is_same, f"report {since:.2f} to {until:.2f}", id, json.dumps([true, said]))
            was_dark = not [v for at, v in some if at <= since][-1]
            check(was_dark == (id in report["dark_at_start"]), f"report {since:.2f}: dark at start", id, was_dark)


with Room(sys.argv[1], GRID) as room:
    print(SEED, TROUBLES, shots)
    walk = Walk(room)
    while walk.now() < 90:
        walk.act()
        walk.compare()
    walk.judge()
    print("checked", checked)
