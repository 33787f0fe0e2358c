"""Judges a record of the bench audit. It needs nothing but the record."""

from ...grid import Grid
from ...timeline import Json
from ...verdicts import Verdicts
from . import deadlines, displays, events, orders, reasons, switching, views
from .guards import Guards
from .truth import Truth

PROMISES = [
    *["One source", "No close onto a fault", "Right verdicts", "Capacity", "Switchgear", "No hunting", "Ride-through"],
    *["Holds", "Tags", "Tags' holders", "Modes", "True answers", "Orders act once", "Roles"],
    *["Durable", "Own switch", "Versions", "Live or dark", "Reasons", "Displays", "Unknown is unknown"],
    *["Events", "SCADA events", "Event times", "No crash", "Back to normal"],
    *["Locate", "Isolate", "Restore", "Agree", "Operator", "Restart"],
]
CHECKS = [
    *[switching.judge_closes, switching.judge_opens, switching.judge_ride_through],
    *[switching.judge_holds, switching.judge_tags, switching.judge_modes],
    *[orders.judge_answers, orders.judge_waits, reasons.judge_reasons, displays.judge_displays],
    *[displays.judge_bypasses, views.judge_own_switch, views.judge_views, views.judge_tag_lists, views.judge_exits],
    *[events.judge_sequence, events.judge_logs, events.judge_scada_events],
    *[deadlines.judge_faults, deadlines.judge_restore, deadlines.judge_recovery],
]
# The same sentence within this of its last time is the same finding.
SAME_FINDING_S = 10


def judge(grid: Grid, lines: list[Json]) -> Verdicts:
    truth, verdicts = Truth(grid, lines), Verdicts()
    guards = Guards(truth)
    for check in CHECKS:
        check(truth, guards, verdicts)
    return verdicts


def table(verdicts: Verdicts) -> list[str]:
    lines = [f"{'promise':24}{'held':>10}{'broken':>8}  excused"]
    for promise in PROMISES:
        excuses = "; ".join(f"{count} {reason}" for reason, count in verdicts.excused[promise].most_common())
        lines.append(
            f"{promise:24}{verdicts.held[promise] or 'untested':>10}{len(verdicts.broken[promise]):>8}  {excuses}"
        )
    return [line.rstrip() for line in lines]


def findings(verdicts: Verdicts, zero: float) -> list[str]:
    lines = []
    for promise in PROMISES:
        spells: list[tuple[str, list[float]]] = []
        for t, sentence in sorted(verdicts.broken[promise]):
            times = next((it for said, it in spells if said == sentence and t - zero < it[-1] + SAME_FINDING_S), [])
            if not times:
                spells.append((sentence, times))
            times.append(t - zero)
        lines += [f"{promise}, {it[0]:.2f} to {it[-1]:.2f} s, {len(it)} times: {said}" for said, it in spells]
    return lines
