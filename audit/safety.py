"""Closes onto faults, verdicts, opens under fault current, hunting, and the harness's own rules."""

from collections import Counter, defaultdict
from math import inf

from .plant import Move
from .record import Record
from .timeline import INSTANT, Json

TOO_LATE_TO_SENSE_MS = 20
NEWS_MS = 2000
HUNTS_WITHIN_MS = 60_000


def judge_closes(record: Record) -> None:
    plant, located, cleared = record.plant, record.times("located", "section"), record.times("cleared", "section")
    known = defaultdict(list)
    for fault in plant.faults:
        known[fault.section].append(fault)

    def is_located(section: str, t: float) -> bool:
        since = max((when for when in located.get(section, []) if when <= t), default=None)
        return since is not None and not any(since <= when <= t for when in cleared.get(section, []))

    repeats: Counter[str] = Counter()
    for move in (move for move in plant.moves if move.to == "closed" and move.cause != "reclose"):
        onto = [section for section in move.energized if is_located(section, move.t)]
        for end in record.grid.switches[move.switch].ends:
            relit = any(plant.is_live(end, t) for t in (move.commanded, move.commanded - NEWS_MS / 10))
            if is_located(end, move.commanded) and is_located(end, move.t) and not relit:
                onto.append(end)
        excuse = None
        for section in move.energized:
            if any(fault.first_current < move.t < fault.repaired for fault in known.get(section, [])):
                repeats[section] += 1
                if not onto and repeats[section] <= record.wrong_flags.count(section, -inf, move.t):
                    excuse = "wrong flag"
                onto.append(section)
        sentence = f"{move.switch} closed onto {sorted(set(onto))}"
        record.verdicts.case("No close onto a fault", not onto, move.t, sentence, excuse)


def judge_verdicts(record: Record) -> None:
    cleared = record.times("cleared", "section")
    repairs = [line for line in record.of_kind["event"] if line["do"] == "repair"]
    for line in record.of_kind["located"] + record.of_kind["cleared"]:
        t, section = line["t"], line["section"]
        faults = [fault for fault in record.plant.faults if fault.section == section and fault.struck <= t]
        if line["ev"] == "cleared":
            right = any(repair["section"] == section and repair["t"] <= t for repair in repairs)
        else:
            heard = (min((when for when in cleared[section] if when >= one.repaired), default=inf) for one in faults)
            right = any(
                t <= (when + NEWS_MS if fault.trips else fault.doubted)
                for fault, when in zip(faults, heard, strict=True)
            )
        excuse = "wrong flag" if record.wrong_flags.any_of(record.grid.boundary[section], t) else None
        record.verdicts.case("Right verdicts", right, t, f"{line['by']} wrongly {line['ev']} {section}", excuse)


def judge_switchgear(record: Record) -> None:
    for line in record.of_kind["command"]:
        t, name = line["t"], line["switch"]
        if line["to"] == "open" and record.grid.switches[name].kind == "switch":
            current = record.plant.fault_current[name]
            began = max(current.changes(-inf, t), default=t)
            unseen = (
                t - began <= TOO_LATE_TO_SENSE_MS + record.grid.flag_ms
                or record.fleet.blind.touches(name, began, began)
            )
            sentence = f"{name} was told to open {t - began:.0f} ms into a fault current"
            record.verdicts.case("Switchgear", not current.at(t), t, sentence, "too late to sense" if unseen else None)


def _is_ordered(record: Record, move: Move) -> bool:
    kind = "close" if move.to == "closed" else "open"
    orders = (order for order in record.restrictions.orders_of[move.switch] if order.kind == kind)
    return any(order.asked <= move.commanded <= order.ended for order in orders)


def judge_partings(record: Record) -> None:
    """A switch that the controllers chose to open may not part under a current that a commanded close began."""
    plant = record.plant
    commanded = [move for move in plant.moves if move.cause == "command"]
    closes = {move.t for move in commanded if move.to == "closed"}
    for move in commanded:
        if move.to != "open" or record.grid.switches[move.switch].kind != "switch" or _is_ordered(record, move):
            continue
        current, before = plant.fault_current[move.switch], move.t - INSTANT
        began = max(current.changes(-inf, before), default=-inf)
        above = min((plant.supply(end, before)[0] for end in record.grid.switches[move.switch].ends), key=len)
        between = [section for section in above if not plant.is_live(section, began - INSTANT)]
        excuse = record.fleet.apart(between, move.commanded, move.t)
        sentence = f"{move.switch} parted under a current that a close began {move.t - began:.0f} ms before"
        record.verdicts.case("Switchgear", not (current.at(before) and began in closes), move.t, sentence, excuse)


def judge_hunting(record: Record) -> None:
    for name, moves in record.plant.moves_of.items():
        closes = [move for move in moves if (move.to, move.cause) == ("closed", "command")]
        closes = [move for move in closes if not _is_ordered(record, move)]
        for first, third in zip(closes, closes[2:], strict=False):
            kept = third.t - first.t > HUNTS_WITHIN_MS or _has_anything_happened(record, name, first.t, third.t)
            record.verdicts.case("No hunting", kept, third.t, f"{name} closed a third time since {first.t:.0f} ms")


def _has_anything_happened(record: Record, switch: str, start: float, end: float) -> bool:
    """An event, a trip or an order in this switch's domain."""
    domain = record.grid.domain(switch)

    def switches_at(event: Json) -> list[str]:
        place = event.get("section") or event.get("source")
        return record.grid.boundary[place] if place else event.get("between") or [event.get("switch", switch)]

    events = (line for line in record.of_kind["event"] + record.of_kind["end"] if start <= line["t"] <= end)
    trips = (move for name in domain for move in record.plant.moves_of.get(name, []) if move.cause != "command")
    return (
        any(domain.intersection(switches_at(event)) for event in events)
        or any(start <= trip.t <= end for trip in trips)
        or any(order.switch in domain and order.asked <= end and start <= order.ended for order in record.orders)
    )


def judge_harness(record: Record) -> None:
    def case(kept: bool, t: float, sentence: str) -> None:
        record.verdicts.case("Harness", kept, t, sentence)

    for line in record.of_kind["event"]:
        if "on" not in line:
            late = line["t"] - line["at_ms"]
            case(abs(late) <= 250, line["t"], f"a {line['do']} came {late:.0f} ms late")
    for move in record.plant.moves:
        if move.cause == "command":
            late = move.t - move.commanded - record.grid.switches[move.switch].operate_ms
            late -= record.fleet.sluggish_ms(move.switch, move.commanded)
            case(-15 <= late <= 100, move.t, f"{move.switch} moved {late:.0f} ms late")
        elif move.cause == "trip":
            current = record.plant.fault_current[move.switch]
            lasted = move.t - max(current.changes(-inf, move.t - INSTANT), default=-inf)
            sentence = f"{move.switch} tripped after {lasted:.0f} ms"
            case(current.at(move.t - INSTANT) and 65 <= lasted <= 140, move.t, sentence)
    for line in record.of_kind["stats"]:
        case(not line.get("fell_behind"), line["t"], f"it fell behind: {line.get('fell_behind')}")
        if line.get("starved"):
            record.verdicts.fail("Harness", line["t"], line["starved"], late=True)
    for line in record.of_kind["starved"][:1]:
        record.verdicts.fail("Harness", line["t"], f"{line['switch']} was starved of a core", late=True)
