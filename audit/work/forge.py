"""Falsifies a true record, once for each promise. The judge must find one more break of that promise."""

from collections.abc import Iterator
from copy import deepcopy

from ..grid import Grid
from ..timeline import Json
from .judge import Judge

Forgery = tuple[str, list[Json], list[Json]]


def position(t: float, switch: str, to: str) -> list[Json]:
    command = {"t": t, "ev": "command", "switch": switch, "to": to}
    return [command, command | {"t": t + 1e-3, "ev": "position", "cause": "command"}]


def hold_ends(t: float, switch: str) -> list[Json]:
    return [{"t": t, "ev": "latch", "switch": switch, "latch": "hold", "set": False}]


def forgeries(judge: Judge, calls: list[Json]) -> Iterator[Forgery]:
    """Each is a promise, lines to add to the trace, and the calls."""
    grid = judge.grid
    ties = [name for name, switch in grid.switches.items() if switch.normal == "open"]
    yield "one source", position(-2, ties[0], "closed"), calls
    opens = [line for name in grid.breakers[1:] for line in position(-3, name, "open")]
    yield "ratings", opens + position(-2, "T1", "closed") + position(-1, "T2", "closed"), calls
    for n, call in enumerate(judge.calls):

        def told(n: int = n, **fields: object) -> list[Json]:
            return [*calls[:n], calls[n] | fields, *calls[n + 1 :]]

        if call.is_done:
            yield "exit status", [], told(exit=1)
        if call.is_done and call.verb == "isolate":
            switch = grid.boundary[call.names[0]][0]
            yield "isolated", [], told(got=call.sent)
            yield "stays dark", position(call.got + 500, switch, "closed"), calls
            yield "stays held", hold_ends(call.got + 500, switch), calls
            yield "others' load", [], told(words=["isolate", "--holder", "nobody"])
            yield "refused job", [], told(reply=call.reply | {"done": False, "outcome": "refused", "results": []})
        if call.is_done and call.verb in ("unload", "open"):
            yield "unloaded", [], told(got=call.sent)
            yield "others' holds", hold_ends(call.got + 500, call.names[0]), calls
            yield "others' line", position(call.got + 500, call.names[0], "closed"), calls
        if call.is_done and call.verb == "return":
            yield "returned", [], told(got=call.sent)
            forged = deepcopy(calls)
            for listing in (one for one in forged if one["words"][0] == "tags"):
                listing["reply"]["tags"].append({"holder": call.option("--holder")})
            yield "tags end", [], forged
        if call.is_done and call.verb == "transfer":
            yield "transferred", [], told(got=call.sent)
            yield "refused transfer", [], told(reply={"done": False, "orders": [{"outcome": "refused"}]}, exit=1)
            yield "acts once", position(call.sent + 1, call.names[0], "open"), calls


def caught(grid: Grid, trace: list[Json], calls: list[Json], known: set[str]) -> set[str]:
    """The promises, other than those known, of which a forgery was caught. Some fall where the judge has an excuse."""
    true, found = Judge(grid, trace, calls), set[str]()
    for promise, lines, forged in forgeries(true, calls):
        if promise not in known | found:
            judge = Judge(grid, sorted(trace + lines, key=lambda line: line["t"]), forged)
            if judge.counts[promise]["broken"] > true.counts[promise]["broken"]:
                found.add(promise)
    return found
