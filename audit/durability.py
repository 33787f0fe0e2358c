"""An operation is on the disk before anyone hears of it, and stays there."""

from collections import defaultdict
from math import inf

from .orders import ENDS_UP
from .record import Record


def judge_durability(record: Record) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    synced: dict[tuple[str, int], list[float]] = defaultdict(list)
    for line in record.of_kind["synced"]:
        synced[line["by"], line["version"]].append(line["t"])
    told = [(line["by"], line["version"], line["t"], line["t"]) for line in record.of_kind["ack"]]
    for one in record.answers("switch"):
        if one["reply"]["version"] is not None:
            told.append((one["call"]["switch"], one["reply"]["version"], one["sent"], one["got"]))
    logs = defaultdict(list)
    for one in record.answers("log"):
        versions = {row["version"] for row in one["reply"]["operations"]}
        logs[one["call"]["switch"]].append((one["sent"], one["got"], versions))
    for name, version, asked, heard in told:
        kept = any(t <= heard and not fleet.disk_lost.touches(name, t, asked) for t in synced[name, version])
        verdicts.case("Durable", kept, heard, f"{name} told of version {version} before it was synced")
        for sent, got, versions in logs[name]:
            if sent > heard and not fleet.disk_lost.touches(name, asked, got):
                verdicts.case("Durable", version in versions, got, f"{name}'s log lacks version {version}")
    logged: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for (name, version), times in synced.items():
        logged[name] += [(t, version) for t in times]
    for line in record.of_kind["recovered"]:
        name, t = line["by"], line["t"]
        owed = [version for when, version in logged[name] if when < t and not fleet.disk_lost.touches(name, when, t)]
        if owed:
            verdicts.case("Durable", line["version"] >= max(owed), t, f"{name} restarted without version {max(owed)}")
    syncs = record.times("synced", "by")
    for order in record.orders:
        if order.kind in ENDS_UP and order.outcome == "done":
            moves = (move for move in record.plant.moves_of[order.switch] if move.to == ENDS_UP[order.kind])
            moved = min((move.t for move in moves if order.asked <= move.t <= order.ended), default=-inf)
            kept = any(moved <= t <= order.ended for t in syncs[order.switch])
            verdicts.case("Durable", kept, order.ended, f"{order.switch} called an {order.kind} done before a sync")
