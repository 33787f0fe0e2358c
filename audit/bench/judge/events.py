"""The logs and the streams of events, against the moves that the relays made."""

import calendar
import time
from collections import Counter

from ...timeline import Json
from ...verdicts import Verdicts
from .guards import Guards
from .truth import FAILS_TO_SAVE, LOSES_DISK, OWN_SWITCH_S, Move, Truth

# A move reaches a log within this, and a SCADA master within the other.
LOGGED_S, TOLD_S = 2, 10
# docs/scada.md: a freeze of under this may go unnoticed, and a move is then dated at its end.
UNNOTICED_S = 1.25


def seconds(stamp: str) -> float:
    return calendar.timegm(time.strptime(stamp[:19], "%Y-%m-%dT%H:%M:%S")) + float("0" + stamp[19:-1])


def logged_events(truth: Truth) -> list[Json]:
    return [it | {"t": seconds(it["at"])} for line in truth.answers("events") for it in line["reply"]["events"]]


def _unmatched(moves: list[Move], told: list[tuple[float, bool]]) -> list[Move]:
    """The moves of one switch that are left when each later word of a position has been given to the last like it."""
    left = list(moves)
    for t, closed in sorted(told):
        like = [move for move in left if move.closed == closed and move.t < t + 0.1]
        if like:
            left.remove(like[-1])
    return left


def _is_dated_truly(truth: Truth, switch: str, closed: bool, t: float, error_s: float) -> bool:
    late_s = OWN_SWITCH_S + UNNOTICED_S * truth.is_troubled([switch], t - 2, t)
    moves = (move for move in truth.moves if (move.switch, move.closed) == (switch, closed))
    return any(-error_s <= t - move.t <= late_s + error_s for move in moves)


def judge_sequence(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for line in truth.answers("events"):
        reply, start = line["reply"], seconds(line["reply"]["from"])
        gaps = {gap["switch"] for gap in reply["gaps"]}
        verdicts.case("Events", line["status"] == bool(gaps), line["t"], "the exit status hides a gap")
        events = [it for it in reply["events"] if it["event"] in ("opened", "closed", "tripped", "reclosed")]
        for switch in truth.grid.switches:
            moves = [it for it in truth.moves if it.switch == switch and start < it.t < line["t"]]
            own = [it for it in events if it["switch"] == switch]
            lost = _unmatched(
                moves, [(seconds(it["at"]) + it["error_ms"] / 1000, it["position"] == "closed") for it in own]
            )
            for move in (move for move in moves if move.t < line["sent"] - LOGGED_S):
                sentence = f"`events` lacks a {move.cause} of {switch}, and names no gap there"
                verdicts.case("Events", move not in lost or switch in gaps, move.t, sentence)
        for event in (event for event in events if event["timed"]):
            t, switch = seconds(event["at"]), event["switch"]
            is_true = _is_dated_truly(truth, switch, event["position"] == "closed", t, event["error_ms"] / 1000)
            verdicts.case(
                "Event times", is_true, t, f"`events` has {switch} {event['event']} at a time when it was not"
            )
        acts = Counter((it["switch"], it["order"], it["position"]) for it in events if it["order"])
        for (switch, order, _), count in acts.items():
            may_forget = truth.befell([switch], LOSES_DISK + FAILS_TO_SAVE, start, line["t"])
            excuse = "a protection is set again after a lost disk" if may_forget else None
            verdicts.case("Orders act once", count == 1, line["t"], f"order {order} moved {switch} twice", excuse)


def judge_logs(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    """A version that a client has been told must be in every later log."""
    told: dict[tuple[str, int], float] = {}
    for line in truth.answers("switch"):
        if line["reply"]["version"] is not None:
            told.setdefault((line["reply"]["switch"], line["reply"]["version"]), line["t"])
    for line in truth.answers("log"):
        versions = {operation["version"] for operation in line["reply"]["operations"]}
        for (switch, version), t in told.items():
            if switch == line["reply"]["switch"] and line["sent"] - 120 < t < line["sent"]:
                excuse = "a disk was lost" if truth.befell([switch], LOSES_DISK, t - 2, line["t"]) else None
                verdicts.case("Durable", version in versions, t, f"the log of {switch} lacks version {version}", excuse)


def judge_scada_events(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    streams: dict[tuple[str, str], list[Json]] = {}
    for line in truth.of_kind["point"]:
        if line["point"] in ("position", "closed", "open"):
            streams.setdefault((line["via"], line["at"]), []).append(line)
    meanings = {("position", 1): False, ("position", 2): True, ("open", 1): False, ("closed", 1): True}
    for (via, switch), points in streams.items():
        events = [
            (it, meanings[key]) for it in points if it["event"] and (key := (it["point"], it["value"])) in meanings
        ]
        # An event may be repeated, with the same time tag.
        told = {(line["stamp"] or line["t"], closed) for line, closed in events}
        warnings = [line["t"] for line in points if line["value"] is None]
        warnings += [line["t"] for line in truth.of_kind["told_of_loss"] if line["via"] == via]
        moves = [move for move in truth.moves if move.switch == switch and move.t > points[0]["t"]]
        lost = _unmatched(moves, list(told))
        for move in (move for move in moves if move.t < truth.end - TOLD_S):
            is_told = move not in lost or any(-2 * TOLD_S < t - move.t < 2 * TOLD_S for t in warnings)
            verdicts.case("SCADA events", is_told, move.t, f"{via} lost a {move.cause} of {switch} in silence")
        last = switch in truth.layout.at(points[0]["t"]).closed
        for line in points:
            closed = meanings.get((line["point"], line["value"]), last)
            if closed != last and line["stamp"]:
                is_true = _is_dated_truly(truth, switch, closed, line["stamp"], 0.06)
                verdicts.case(
                    "Event times", is_true, line["stamp"], f"{via} dated a move of {switch} when it made none"
                )
            last = closed
