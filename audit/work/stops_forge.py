"""Falsifies a true record of stops, once for each promise. The judge must find one more break of that promise."""

from collections.abc import Iterator

from ..grid import Grid
from ..timeline import Json
from .forge import Forgery, position
from .stops_judge import StopsJudge


def latch(t: float, switch: str, name: str, is_set: bool) -> list[Json]:
    return [{"t": t, "ev": "latch", "switch": switch, "latch": name, "set": is_set}]


def listing(t: float, rows: list[Json]) -> Json:
    reply = {"stops": rows, "unknown": []}
    return {"who": "forger", "sent": t, "got": t + 1, "words": ["stops"], "exit": 0, "reply": reply, "error": ""}


def forgeries(judge: StopsJudge, calls: list[Json]) -> Iterator[Forgery]:
    yield "one source", position(-2, "T1", "closed"), calls
    yield "all ends", latch(judge.listings[-1].sent - 1, "T2", "reclose_block", True), calls
    for n, call in enumerate(judge.calls):
        if not (call.is_done and call.option("--holder")):
            continue
        (mode, breaker), soon = call.names, call.got + 500
        row = {"breaker": breaker, "holder": call.option("--holder"), "no_reclose": True, "block_confirmed": True}
        yield "exit status", [], [*calls[:n], calls[n] | {"exit": 1}, *calls[n + 1 :]]
        if mode == "on":
            yield "lifted", [], [listing(soon, [row | {"whose": "named"}]), *calls]
            continue
        far = max(judge.reclosers(breaker))
        kill = {"t": soon - 1, "ev": "event", "do": "kill", "switch": far, "for_ms": 100}
        yield "stays off", latch(soon, far, "automation_off", False), calls
        yield "no close", position(soon, breaker, "closed"), calls
        yield "stays blocked", latch(soon, far, "reclose_block", False), calls
        yield "locks out", [position(soon, breaker, "closed")[1] | {"cause": "reclose"}], calls
        yield "listed", [], [listing(soon, []), *calls]
        yield "confirmed", [], [listing(-1, [row]), *calls]
        yield "silent relay", [kill], [listing(soon, [row | {"whose": "named"}]), *calls]


def caught(grid: Grid, trace: list[Json], calls: list[Json], known: set[str]) -> set[str]:
    """The promises, other than those known, of which a forgery was caught."""
    true, found = StopsJudge(grid, trace, calls), set[str]()
    for promise, lines, forged in forgeries(true, calls):
        if promise not in known | found:
            judge = StopsJudge(grid, sorted(trace + lines, key=lambda line: line["t"]), forged)
            if judge.counts[promise]["broken"] > true.counts[promise]["broken"]:
                found.add(promise)
    return found
