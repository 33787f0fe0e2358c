"""Takes the verdicts on deadlines and reasons from `larkspur check`, and tells the late from what never came."""

from math import inf

from .orders import TIMED_OUT
from .record import Record
from .timeline import Json
from .words import Checker, falsely_refused, names_in, refusal

TITLES = {name.lower(): name for name in ("Locate", "Isolate", "Restore", "Refuse", "Operator", "Restart")}


def take_verdicts(record: Record, report: Json, check: Checker) -> None:
    explained = _explained_at_last(record, report, check)
    for verdict in (verdict for verdict in report["verdicts"] if verdict["promise"] in TITLES):
        promise = TITLES[verdict["promise"]]
        record.verdicts.hold(promise, verdict["held"])
        record.verdicts.excused[promise].update(verdict["excused"])
        listed = [one for one in report["violations"] if one["promise"] == verdict["promise"]]
        for one in listed:
            record.verdicts.fail(promise, one["t_ms"], one["sentence"], _was_only_late(record, promise, one, explained))
        # The report spells out only the first few.
        unlisted_late = verdict["late"] - sum(one["late"] for one in listed)
        for place in range(verdict["broken"] - len(listed)):
            record.verdicts.fail(promise, record.end, "the checker counted one more", late=place < unlisted_late)


def _explained_at_last(record: Record, report: Json, check: Checker) -> set[str]:
    """Of the sections that broke Refuse, those whose last reason is true when the run ends."""
    blamed = {name for one in report["violations"] if one["promise"] == "refuse" for name in names_in(one["sentence"])}
    last = {name: line for line in record.of_kind["refused"] for name in line["sections"] if name in blamed}
    last = {name: line for name, line in last.items() if line["reason"] != "busy"}
    again = [refusal(record.end, name, line) for name, line in last.items()]
    return last.keys() - falsely_refused(record, check, again).keys()


def _was_only_late(record: Record, promise: str, violation: Json, explained: set[str]) -> bool:
    plant, grid, t, sentence = record.plant, record.grid, violation["t_ms"], violation["sentence"]
    names = names_in(sentence)
    if promise == "Operator":
        # An answer that never came is the audit's own to judge, since it saw what the client got.
        return bool(violation["late"]) or f"refused as {TIMED_OUT}" in sentence
    if promise == "Restart":
        return record.fleet.next_ready(names[0], t) < inf
    section = next((name for name in names if name in plant.live), None)
    if section is None:
        return False
    is_repaired = any(fault.section == section and t < fault.repaired < inf for fault in plant.faults)
    named = (line["t"] for line in record.of_kind["refused"] if section in line["sections"])
    match promise:
        case "Locate":
            return is_repaired or any(when >= t for when in record.times("located", "section")[section])
        case "Isolate":
            return is_repaired or all("open" in plant.position[one].during(t, inf) for one in grid.boundary[section])
        case "Refuse" if section in explained and any(when > t for when in named):
            return True
    return bool(plant.live[section].changes(t, inf))
