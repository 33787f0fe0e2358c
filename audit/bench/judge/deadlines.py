"""Locate, Isolate and Restore, wherever nothing else was going on, and that a dispatcher can put all back."""

from ...timeline import INSTANT
from ...verdicts import Verdicts
from .displays import is_true_bypass
from .events import logged_events
from .guards import Guards
from .switching import flow_kw, stirs
from .truth import Truth

LOCATE_S, RESTORE_S, REFUSE_S = 1, 5, 6


def ways_in(truth: Truth, guards: Guards, section: str, start: float, end: float, t: float) -> list[str]:
    """The switches that could surely have fed this section in the layout of `t`, from a live one beside it."""
    grid, layout = truth.grid, truth.layout.at(t)
    parts = truth.parts(section, start, end)
    island = [section]
    for node in island:
        beyond = {grid.switches[switch].other(node) for switch in grid.boundary[node]}
        island += sorted(beyond.intersection(grid.load_kw) - {*island, *layout.paths})
    # A hold or a tag anywhere in the dark line may bind it.
    bars = [("verdict", section), *(("tag", it) for it in island), *(("hold", it) for it in truth.around(island))]
    if section in layout.paths or any(guards.may_stand(kind, at, start, end) for kind, at in bars):
        return []
    ways = []
    for switch in sorted(truth.around(parts)):
        feeders = {feeder for it in truth.around(parts) for feeder in grid.feeders(it)}
        is_free = not any(guards.may_stand(kind, it, start, end) for kind in ("off", "advise") for it in feeders)
        for supply in set(grid.switches[switch].ends).intersection(layout.paths):
            if guards.may_stand("tag", supply, start, end):
                continue
            breaker = (*layout.paths[supply], switch)[0]
            room_kw = min(guards.ratings_kw(breaker, start, end)) - flow_kw(truth, layout, breaker)
            ways += [switch] * (is_free and sum(grid.load_kw[part] for part in parts) <= room_kw)
    return ways


def _needed(truth: Truth, section: str, since: float, end: float) -> set[str]:
    """The controllers that have the evidence of this outage, and those on the way to each supply beside it."""
    outage = set(truth.layout.at(since - INSTANT).paths) - set(truth.layout.at(since).paths)
    beside = {
        it for switch in truth.around(truth.parts(section, since, end)) for it in truth.grid.switches[switch].ends
    }
    return truth.around(outage | beside).union(*(truth.way_to(supply, end) for supply in beside))


def judge_restore(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    times = [t for t in stirs(truth, guards) if t > truth.commissioned]
    for start, following in zip(times, [*times[1:], truth.end], strict=False):
        end = start + RESTORE_S
        if following < end or any(order.sent < end and order.answered > start for order in guards.orders):
            continue
        for section in sorted(set(truth.grid.load_kw) - set(truth.layout.at(start).paths)):
            ways = ways_in(truth, guards, section, start, end, end)
            if ways or section in truth.layout.at(end).paths:
                since = truth.dark_since(section, start)
                excuse = truth.excuse(_needed(truth, section, since, end), since, end)
                verdicts.case("Restore", not ways, end, f"{section} is dark, and {ways} could feed it", excuse)


def judge_faults(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    located = [event for event in logged_events(truth) if event["event"] == "located"]
    for trip in (move for move in truth.moves if move.cause == "trip"):
        start, end = trip.t, trip.t + RESTORE_S
        following = next((move for move in truth.moves if move.switch == trip.switch and move.t > start), None)
        if following and following.cause == "reclose":
            continue
        for section in sorted(truth.drawing(start - 0.01) & trip.darkened & truth.faults.at(end)):
            parts, since = truth.parts(section, start, end), truth.dark_since(section, start)
            excuse = truth.excuse(truth.around(parts) | truth.way_to(section, start - INSTANT), since, end)
            is_found = any(it["section"] in parts and since - 1 < it["t"] < start + LOCATE_S for it in located)
            unlogged = "the log may be lost" if truth.is_troubled(truth.around(parts), since, end + 90) else None
            verdicts.case("Locate", is_found, start, f"{section} was not located", excuse or unlogged)
            boundary = {it for it in truth.around(parts) if not parts.issuperset(truth.grid.switches[it].ends)}
            left = sorted(it for it in boundary if False not in truth.was_closed(it, start, end))
            if any(
                guards.may_stand("advise", feeder, start, end) for it in boundary for feeder in truth.grid.feeders(it)
            ):
                excuse = "advise only"
            verdicts.case("Isolate", not left, end, f"{left} stayed closed beside {section}", excuse)


def judge_recovery(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for line in truth.of_kind["put_back"]:
        rows = [it for it in line["left"] if not is_true_bypass(truth, it, line["t"], line["t"])]
        left = [f"{it['kind']} {it['id']}: {it['detail']}" for it in rows]
        left += sorted(truth.layout.at(line["t"]).closed ^ truth.normal)
        verdicts.case("Back to normal", not left, line["t"], f"with all repaired, lifted and normalized: {left}")
