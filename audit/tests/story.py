"""A small honest record, and the means to doctor it."""

import copy
import json
import tempfile
from pathlib import Path

from audit.grid import Grid
from audit.judge import judge
from audit.orders import KIND_OF_CALL
from audit.program import check
from audit.record import Record, write_lines

# North -BN- n1 -N1- n2 -T- s1 -BS- South, and a spur s1 -S1- s2 -S2- s3 with a tie U from s3 back to s1.
GRID = {
    "format": 1,
    "sources": [{"id": "North"}, {"id": "South"}],
    "sections": [{"id": name, "load_kw": 500} for name in ("n1", "n2", "s1", "s2", "s3")],
    "switches": [
        {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
        {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 2000},
        {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
        {"id": "T", "ends": ["n2", "s1"], "kind": "recloser", "normal": "open"},
        {"id": "S1", "ends": ["s1", "s2"], "kind": "switch", "normal": "closed"},
        {"id": "S2", "ends": ["s2", "s3"], "kind": "switch", "normal": "closed"},
        {"id": "U", "ends": ["s3", "s1"], "kind": "switch", "normal": "open"},
    ],
}
NAMES = [switch["id"] for switch in GRID["switches"]]
END = 30_000


class Story:
    """A fault on n1 at 1 s, which is isolated, and n2 restored through T."""

    def __init__(self):
        self.grid, self.trace, self.calls, self.sightings = copy.deepcopy(GRID), [], [], []
        self.entries = {switch["id"]: [(-1, switch["normal"], 1)] for switch in GRID["switches"]}
        for name in NAMES:
            self.add(-1, "synced", by=name, version=1)
        self.event(1000, "fault", section="n1")
        self.move(1080, "BN", "open", "trip")
        self.add(1100, "located", by="BN", section="n1")
        self.move(1500, "N1", "open")
        self.move(1700, "T", "closed")

    def add(self, t, ev, **fields):
        self.trace.append({"t": t, "ev": ev, **fields})

    def event(self, t, do, **fields):
        self.add(t, "event", at_ms=t, do=do, **fields)
        if "for_ms" in fields:
            self.add(t + fields["for_ms"], "end", at_ms=t, do=do, **fields)

    def switch(self, name):
        return next(switch for switch in self.grid["switches"] if switch["id"] == name)

    def move(self, t, name, to, cause="command"):
        if cause == "command":
            self.add(t - (400 if self.switch(name)["kind"] == "switch" else 60), "command", switch=name, to=to)
        self.add(t, "position", switch=name, to=to, cause=cause)
        self.entries[name].append((t, to, t))
        self.add(t + 1, "synced", by=name, version=t)
        self.add(t + 2, "ack", by=name, position=to, version=t)
        for viewer in NAMES:
            self.add(t + 3, "view", by=viewer, switch=name, position=to, version=t)

    def restart(self, t, name, disk):
        self.event(t, "kill", switch=name, for_ms=500, disk=disk)
        self.add(t + 550, "synced", by=name, version=self.row(t, name)["version"])
        for other in NAMES:
            self.add(t + 600, "view", by=name, **self.row(t + 600, other))
        self.add(t + 700, "ready", by=name)

    def row(self, t, name):
        _, position, version = max(entry for entry in self.entries[name] if entry[0] <= t)
        return {"switch": name, "position": position, "version": version}

    def call(self, t, ask, switch, reply, took=5, section="", id=0):
        call = {"ask": ask, "switch": switch, "section": section, "id": id or t}
        self.calls.append({"sent": t, "got": t + took, "call": call, "reply": reply})

    def view(self, t, viewer, **doctored):
        self.call(t, "view", viewer, {"switches": [self.row(t, name) | doctored.get(name, {}) for name in NAMES]})

    def order(self, t, kind, switch, outcome="done", took=450, reason="unsafe", detail=None, **more):
        reply = {"orders": [{"outcome": outcome, "reason": reason, "detail": detail}]}
        self.call(t, kind, switch, outcome and reply, took, **more)

    def refuse(self, t, sections, reason, detail=""):
        self.add(t, "refused", by="T", sections=sections, reason=reason, detail=detail)

    def hold_the_spur(self):
        self.order(5000, "open", "S1")
        self.move(5410, "S1", "open")
        self.refuse(6000, ["s2", "s3"], "held_open", "S1 is held open.")

    def drop(self, **fields):
        self.trace = [line for line in self.trace if not fields.items() <= line.items()]

    def never_restore(self):
        self.drop(switch="T")
        self.drop(by="T", version=1700)

    def overheard(self):
        """The records that the harness makes of the clients' orders. A repeat makes none."""
        orders = {one["call"]["id"]: one for one in reversed(self.calls) if one["call"]["ask"] in KIND_OF_CALL}
        for number, one in enumerate(orders.values(), 1):
            call, answer = one["call"], one["reply"] and one["reply"]["orders"][0]
            order = {"do": KIND_OF_CALL[call["ask"]], "order": number}
            order |= {"section": call["section"]} if call["section"] else {}
            yield {"t": one["sent"], "ev": "event", "at_ms": max(0, one["sent"]), "switch": call["switch"], **order}
            if answer and answer["outcome"] == "done":
                yield {"t": one["got"], "ev": "served", "by": call["switch"], **order}
            elif answer and answer["outcome"] == "refused":
                words = {"reason": answer["reason"], "detail": answer["detail"] or ""}
                yield {"t": one["got"], "ev": "refused", "by": call["switch"], **words, **order}

    def report(self, trace):
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "grid.json").write_text(json.dumps(self.grid), encoding="utf-8")
            (folder / "scenario.json").write_text(json.dumps({"duration_ms": END}), encoding="utf-8")
            write_lines(folder / "trace.jsonl", sorted([*self.overheard(), *trace], key=lambda line: line["t"]))
            return check(folder)

    def verdicts(self):
        trace = [*sorted(self.trace, key=lambda line: line["t"]), {"t": END, "ev": "done"}]
        return judge(Record(Grid(self.grid), {}, trace, self.calls + self.sightings), self.report(trace), self.report)

    def broken(self):
        return self.verdicts().failures()
