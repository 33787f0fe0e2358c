"""Lines of a made-up record, on North -BN- n1 -N1- n2 -T- s1 -BS- South."""

import json
import time

from ...grid import Grid
from ...program import ROOT
from ...timeline import Json


def two_feeders() -> Grid:
    grid = json.loads((ROOT / "examples" / "two-feeders.grid.json").read_text())
    grid["switches"][0]["reclose_ms"] = [1000]
    return Grid(grid)


def line(t: float, ev: str, **fields: object) -> Json:
    return {"t": t, "ev": ev, **fields}


def move(t: float, switch: str, to: str, cause: str = "command") -> Json:
    return line(t, "position", switch=switch, closed=to == "closed", cause=cause)


def order(t: float, words: str, outcome: str = "done", **fields: object) -> Json:
    """It is answered at `t`, a second after it was given."""
    verb, at, holder, *_ = *words.split(), ""
    given = {"via": "ask", "sent": t - 1, "verb": verb, "at": at, "holder": holder, "id": "", "outcome": outcome}
    return line(t, "order", **given | fields)


def answer(t: float, question: str, status: int = 0, **reply: object) -> Json:
    return line(t, "answer", question=question, sent=t - 0.1, status=status, reply=reply)


def why(t: float, section: str, state: str, reason: str = "", detail: str = "", *holders: str) -> Json:
    rows = tags(t, section, *holders)["reply"]["tags"]
    return answer(t, "why", section=section, state=state, reason=reason, detail=detail, tags=rows, silent=[])


def tags(t: float, section: str, *holders: str | None) -> Json:
    rows = [{"section": section, "holder": it, "whose": "named" if it else "unknown"} for it in holders]
    return answer(t, "tags", tags=rows, unknown=[])


def own(t: float, switch: str, position: str, **fields: object) -> Json:
    reply = {"switch": switch, "position": position, "version": 7, "ready": True, "held": False, "advise_only": False}
    return answer(t, "switch", 0, **reply | fields)


def view(t: float, switch: str, position: str, version: int) -> Json:
    return answer(t, "view", by="T", switches=[{"switch": switch, "position": position, "version": version}])


def stamp(t: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def logged(t: int, switch: str, event: str, **fields: object) -> Json:
    usual = {"at": stamp(t), "position": "open", "timed": True, "error_ms": 1, "order": None, "section": None}
    return usual | {"switch": switch, "event": event} | fields


def events(*rows: Json, gap: str = "") -> Json:
    reply = {"from": stamp(0), "events": rows, "gaps": [{"switch": gap}] * bool(gap)}
    return answer(50, "events", bool(gap), **reply)


def position_point(t: float, switch: str, value: int | None, dated: float | None = None) -> Json:
    return line(t, "point", via="iec104 North", at=switch, point="position", value=value, event=t > 2, stamp=dated)


def picture(t: float, point: str, at: str, value: bool | None) -> Json:
    return line(t, "picture", via="console", sent=t, shows={point: {at: value}})
