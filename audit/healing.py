"""The deadlines to locate, isolate, restore, refuse and restart."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from math import inf

from .fleet import READY_MS
from .record import Record
from .timeline import Json, without

LOCATE_MS, ISOLATE_MS, RESTORE_MS, REFUSE_MS = 1000, 5000, 5000, 6000
LONGEST_PATH_MS = 4000
STEP_MS = 100


@dataclass(frozen=True)
class Path:
    """From a dark section up to a source. Each switch would feed the node of the same place."""

    nodes: list[str]
    switches: list[str]


def judge_faults(record: Record) -> None:
    located = record.times("located", "section")
    for fault in (fault for fault in record.plant.faults if fault.first_current < inf):
        t, section, boundary = fault.first_current, fault.section, record.grid.boundary[fault.section]
        found = min((when for when in located[section] if when >= fault.struck), default=inf)
        positions = [record.plant.position[name] for name in boundary]
        moments = [t + ISOLATE_MS, *(when for one in positions for when in one.changes(t + ISOLATE_MS, inf))]
        isolated = min((when for when in moments if all(one.at(when) == "open" for one in positions)), default=inf)
        for promise, done, due in (("Locate", found, t + LOCATE_MS), ("Isolate", isolated, t + ISOLATE_MS)):
            excuse = record.fleet.apart([section], t, due)
            if min(fault.repaired, record.end) < due:
                excuse = "repaired, or the run ended"
            elif promise == "Isolate" and record.fleet.jammed.touches_any(boundary, t, due):
                excuse = "jammed"
            sentence, late = f"{section} drew current at {t:.0f} ms", min(done, fault.repaired) < inf
            record.verdicts.case(promise, done <= due, due, sentence, excuse, late)


def judge_restarts(record: Record) -> None:
    fleet = record.fleet
    for name, restart in ((name, end) for name, spans in fleet.dead.spans.items() for _, end in spans if end < inf):
        due, domain = restart + READY_MS, record.grid.domain(name)
        disturbed = (
            due > record.end
            or fleet.down.touches_any(domain - {name}, restart, due)
            or fleet.paused.touches(name, restart, due)
            or fleet.dead.touches(name, restart, due)
            or fleet.cut.touches_any((link for link in fleet.cut.spans if link & domain), restart, due)
        )
        ready, excuse = fleet.next_ready(name, restart), "domain disturbed" if disturbed else None
        record.verdicts.case("Restart", ready <= due, due, f"{name} is not ready", excuse, late=ready < inf)


def judge_dark_sections(record: Record) -> None:
    refusals: dict[str, list[Json]] = defaultdict(list)
    for line in record.of_kind["refused"]:
        for section in line["sections"]:
            refusals[section].append(line)
    for section, live in record.plant.live.items():
        for went_dark, relit, _ in (piece for piece in live.pieces() if not piece[2] and piece[1] > -inf):
            for start, end in without((went_dark, min(relit, record.end)), record.plant.faulted.of(section)):
                if end - start > RESTORE_MS:
                    _judge_restore(record, section, start, end)
                elif end == relit:
                    record.verdicts.hold("Restore")
                if end - start > REFUSE_MS:
                    given = [line for line in refusals[section] if line["t"] >= went_dark]
                    _judge_refusal(record, section, start, end, given)


def _instants(start: float, end: float) -> list[float]:
    return [start + step * STEP_MS for step in range(int((end - start) / STEP_MS) + 1)]


def _paths(record: Record, nodes: list[str], switches: list[str], t: float) -> Iterator[Path]:
    """Every way to a source at t, over dark sections and then as the live ones are fed, that crosses no known fault."""
    plant = record.plant
    for name in record.grid.boundary[nodes[-1]]:
        far = record.grid.switches[name].other(nodes[-1])
        if plant.is_live(far, t):
            above, feeding = plant.supply(far, t)
            yield Path(nodes + above, [*switches, name, *feeding])
        elif far not in nodes and not _has_known_fault(record, far, t):
            yield from _paths(record, [*nodes, far], [*switches, name], t)


def _has_known_fault(record: Record, section: str, t: float) -> bool:
    faults = record.plant.faults if record.plant.faulted.of(section) else []
    return any(fault.section == section and fault.first_current <= t < fault.repaired for fault in faults)


def _fits(record: Record, path: Path, t: float) -> bool:
    load_kw = 0.0
    for place, node in enumerate(path.nodes):
        if record.plant.is_live(node, t):
            same_way = record.plant.supply(node, t)[1] == path.switches[place:]
            return same_way and record.plant.has_room(node, load_kw, t)
        load_kw += record.grid.load_kw[node]
        if load_kw > record.grid.switches[path.switches[place]].rating_kw:
            break
    return False


def _is_barred(record: Record, path: Path, start: float, end: float) -> bool:
    held, barred = record.restrictions.may_be_held, record.restrictions.may_be_barred
    dark = (node for node in path.nodes[:-1] if False in record.plant.live[node].during(start, end))
    return held.touches_any(path.switches, start, end) or barred.touches_any(dark, start, end)


def _is_jammed(record: Record, nodes: list[str], start: float, end: float) -> bool:
    return any(record.fleet.jammed.touches_any(record.grid.boundary[node], start, end) for node in nodes)


def _obstacle(record: Record, path: Path, start: float, end: float) -> str | None:
    plant, switches = record.plant, [record.grid.switches[name] for name in path.switches]
    if plant.faulted.touches_any(path.nodes, start, end):
        return "no path"
    if _is_barred(record, path, start, end):
        return "held"
    layouts = {start, *plant.source_kw[path.nodes[-1]].changes(start, end)}
    layouts.update(*(plant.fed_by[node].changes(start, end) for node in path.nodes[:-1]))
    if not all(_fits(record, path, t) for t in layouts):
        return "no capacity"
    if _is_jammed(record, [node for node in path.nodes if not plant.is_live(node, start)], start, end):
        return "jammed"
    one_way_ms = sum(record.fleet.hop_ms(*pair) for pair in pairwise(path.switches))
    if 2 * one_way_ms + 2 * max(switch.operate_ms for switch in switches) > LONGEST_PATH_MS:
        return "too far"
    return record.fleet.apart(path.nodes, start, end)


def _judge_restore(record: Record, section: str, start: float, end: float) -> None:
    nearest_miss = ["no path", "held", "no capacity", "jammed", "too far", "not together", "slow or losing link"]
    excuse = "no path"
    for t in _instants(start, end - RESTORE_MS - 1):
        for path in _paths(record, [section], [], t):
            obstacle = _obstacle(record, path, t, t + RESTORE_MS)
            if not obstacle:
                sentence = f"{section}, dark from {start:.0f} to {end:.0f} ms, had a path: {' '.join(path.switches)}"
                never = end == record.end and _has_lasting_path(record, section)
                return record.verdicts.fail("Restore", t + RESTORE_MS, sentence, late=not never)
            excuse = max(excuse, obstacle, key=nearest_miss.index)
    record.verdicts.excuse("Restore", excuse)


def _has_lasting_path(record: Record, section: str) -> bool:
    since = record.end - RESTORE_MS
    return any(not _obstacle(record, path, since, record.end) for path in _paths(record, [section], [], since))


def _judge_refusal(record: Record, section: str, start: float, end: float, refusals: list[Json]) -> None:
    up = (span for name in record.grid.boundary[section] for span in without((start, end), record.fleet.down.of(name)))
    due = min((first + REFUSE_MS for first, last in up if last - first > REFUSE_MS), default=None)
    if due is None:
        return record.verdicts.excuse("Refuse", "no controller up for 6 s")
    given = {line["reason"] for line in refusals if line["t"] <= due}
    kept = any(reason_holds(record, section, reason, start, due) for reason in given)
    sentence = f"{section} has been dark since {start:.0f} ms; no true reason among {sorted(given)}"
    ever = {line["reason"] for line in refusals if line["t"] <= end}
    late = not kept and (end < record.end or any(reason_holds(record, section, one, start, end) for one in ever))
    record.verdicts.case("Refuse", kept, due, sentence, late=late)


def reason_holds(record: Record, section: str, reason: str, start: float, end: float) -> bool:
    return any(_is_true(record, section, reason, t) for t in reversed(_instants(start, end)))


def _is_true(record: Record, section: str, reason: str, t: float) -> bool:
    plant, paths, area = record.plant, list(_paths(record, [section], [], t)), record.plant.dark_area(section, t)
    since, near = t - STEP_MS, set(area).union(*(path.nodes for path in paths))
    match reason:
        case "no_path":
            return all(
                plant.faulted.touches_any(path.nodes, t, t)
                or _is_barred(record, path, t, t)
                or record.fleet.jammed.touches_any(path.switches, t, t)
                for path in paths
            )
        case "no_capacity":
            return any(not _fits(record, path, t) for path in paths)
        case "unreachable":
            return record.fleet.apart(near, since, t) is not None
        case "switch_failed":
            return _is_jammed(record, area, since, t)
        case "held_open":
            around = (name for node in area for name in record.grid.boundary[node])
            restrictions = record.restrictions
            return restrictions.may_be_held.touches_any(around, since, t) or restrictions.may_be_barred.touches_any(
                area, since, t
            )
        case "unsafe":
            return plant.faulted.touches_any(plant.dark_area(section, t, closed_only=True), t, t)
    return False
