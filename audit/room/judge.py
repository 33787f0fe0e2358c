"""Pushes last, bypasses are told truly, and the console and SCADA show what is so."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ..orders import KIND_OF_CALL, is_unsent
from ..record import Record
from ..timeline import Span, Timeline, without

# A watcher may go on showing an old value for one poll, and until it gives the next one up.
GATEWAY_MS, CONSOLE_MS = 1000 + 2000 + 500, 6000 + 2000 + 500


def judge_pushes(record: Record) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    # Each bypass is a revision. A second push of the same loads changes no slice.
    revision = len(record.of_kind["manual"]) + 1
    for push in record.answers("push"):
        sent, got, behind = push["sent"], push["got"], {one["switch"]: one for one in push["reply"]["behind"]}
        is_whole = push["reply"]["in_force"] + len(behind) == len(record.grid.switches) - len(record.bypassed)
        verdicts.case("Pushes", is_whole, got, "a push did not account for every controller")
        for name, one in behind.items():
            has_failed = fleet.down.touches(name, sent, got) or fleet.disk_bad.touches(name, sent, got)
            excuse = "controller not up" if has_failed else "not at rest" if one["cause"] == "waiting" else None
            verdicts.case("Pushes", False, got, f"{name} was left behind: {one['detail']}", excuse, late=True)
        for one in (one for one in record.answers("switch") if one["sent"] > got):
            name, has = one["call"]["switch"], one["reply"]["revision"]
            if name not in behind:
                verdicts.case("Pushes", has == revision, one["got"], f"{name} confirmed a push, and has revision {has}")
        for line in (line for line in record.of_kind["recovered"] if sent <= line["t"] <= got):
            was_killed = fleet.dead.touches(line["by"], sent, line["t"])
            verdicts.case("Pushes", was_killed, line["t"], f"{line['by']} started afresh for new loads")


def judge_bypasses(record: Record) -> None:
    for one in record.answers("bypass"):
        name, reply = one["call"]["switch"], one["reply"]
        is_true = reply["done"] == (name in record.bypassed)
        record.verdicts.case("True answers", is_true, one["got"], f"the bypass of {name} was told wrongly")
        record.verdicts.case("Operator", reply["done"], one["got"], f"the bypass of {name}: {reply['detail']}")


def judge_unsent(record: Record) -> None:
    for one in filter(is_unsent, record.calls):
        name, kind, sent, got = one["call"]["switch"], KIND_OF_CALL[one["call"]["ask"]], one["sent"], one["got"]
        arrived = any((it.switch, it.kind) == (name, kind) and sent <= it.asked <= got for it in record.traced_orders)
        others = (it for it in record.restrictions.orders_of[name] if it.kind == kind and it.by_client)
        kept = not arrived or any(it.asked <= got and sent <= it.ended for it in others)
        record.verdicts.case("True answers", kept, got, f"{kind} at {name} was called not sent, and arrived")


def judge_sightings(record: Record) -> None:
    shown: dict[tuple[str, str, str], Timeline[object]] = defaultdict(lambda: Timeline[object](None))
    for line in record.sightings:
        shown[line["via"], line["id"], line["point"]].set(line["got"], line["value"])
    for (via, name, point), values in [item for item in shown.items() if item[0][1]]:
        blank = [(start, end) for start, end, is_live in shown[via, "", "picture"].pieces() if is_live is False]
        promise, most_ms = ("Console", CONSOLE_MS) if via == "console" else ("SCADA", GATEWAY_MS)
        for start, end, value in (piece for piece in values.pieces() if piece[2] is not None):
            right = list(_spans_of(record, name, point, value))
            wrong = list(without((start, min(end, record.end)), right + blank))
            was_so = any(first <= start and start - most_ms <= last for first, last in right)
            stale = [span for span in wrong if span[1] - span[0] > most_ms or (span[0] == start and not was_so)]
            first, last = stale[0] if stale else (start, end)
            late = end < inf and any(began <= first for began, _ in right)
            sentence = f"{via} showed {name}'s {point} as {value} until {last:.0f} ms"
            record.verdicts.case(promise, not stale, first, sentence, late=late)


def _spans_of(record: Record, name: str, point: str, value: object) -> Iterator[Span]:
    """When the point may have had this value."""
    if point != "tagged":
        truth = record.plant.position[name] if point == "position" else record.plant.live[name]
        yield from ((start, end) for start, end, true in truth.pieces() if true == value and start < end)
    elif not value:
        yield from without((-inf, inf), record.restrictions.binding["tag"].of(name))
    else:
        for switch in record.grid.boundary[name]:
            yield from record.restrictions.may_hang.of((switch, name))
